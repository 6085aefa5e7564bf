# C4: `publish withdraw` left a second copy up

- **Found by** a model tester of the clients.
- **How it showed.** Two admins published one document apart. Withdrawing it said "confirmed" and took one link down.
- **Cause.** Each command looked at the document's newest link alone.
- **Fix.** `Register.Copies` lists them all, for `publish`, `withdraw`, `rm`, `mv` and `erase`. A numbered recall beside the original also takes down a copy that arrives afterwards. A link names the version that was published, so erasing that version does too.
- **Tests.** `TestBothCopiesOfAStoryThatWasPublishedApartAreUpdatedAndWithdrawn`, `TestASecondCopyThatComesAfterTheWithdrawalIsWithdrawnToo`, `TestErasingAVersionTakesDownAPublicationOfItThatComesLater`.
- **Cost.** A link's note is 144 bytes, where it was 96. Hosts cannot tell what a late copy is a copy of, so it is [provisional](../publishing.md#a-publication-that-has-not-seen-its-story-end) until its device has caught up.
