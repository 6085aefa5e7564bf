# Reissuing a grant opened what was deleted meanwhile

- **Found by** a model tester.
- **How it showed.** After `reissue` or `late reject`, the person read a document that had been written and deleted while they were out.
- **Cause.** Those commands made grants without considering a horizon.
- **Fix.** They close the past for each grant, as `grant` does.
- **Test.** `TestAReissuedGrantOpensNothingThatWasDeleted`.
- **Cost.** They can cost a new key, and are refused while the device is catching up.
