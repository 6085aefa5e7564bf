# Recovery waited for a source's space that an heir had

- **Found by** a tester, which is a model.
- **How it showed.** `recover` and `device retire` exited 3 for good.
- **Cause.** Hosts said that someone was out only if they had once had a grant, and an owner has none. Recovery also took an alias with no space for one whose space had yet to arrive.
- **Fix.** Hosts say so of a former owner too. Recovery leaves such a space out, and `status` stops asking to finish the retirement there.
- **What remains.** A lost space stays pending once most of the hosts that the person knew have gone, since nobody is left to ask.
- **Test.** `TestRecoveryDoesNotWaitForASourcesSpaceThatAnHeirHas`.
