# A code with an empty list could use up any link

**Found by** a tester, a model, on the real programs, while trying to break the fix for [an old code that sent to the wrong reporter](old-code-sends-to-other-reporter.md).

**How it showed.** A code that was let in while its source was away, or whose source had been revoked, began a second conversation. Two reporters then had one key for the source, and the code alone sent files to the second. A code with two words swapped used up the link, and locked the right code out.

**Cause.** `Conversation` took a list without spaces to mean that the code was fresh.

**Fix.** A first visit puts its link on the code's list, where it stays. A code that comes back can accept only a link of that alias. With any other it is refused before anything is sent, so the other reporter never sees its key. A code with no list only asks whether it was let in. A closed conversation stays on the list.

**Test.** `TestACodeUsesUpOnlyALinkThatItWasMadeFor` in `internal/peer`.

**Cost.** A source who has not been let in must start afresh with the same link if their code is from an earlier release.
