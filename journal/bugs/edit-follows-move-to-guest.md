# An edit that crossed a move was shown to a guest at the new place

- **Found by** a model tester.
- **How it showed.** A name that was added offline followed the document into a group, where it had been shared meanwhile.
- **Cause.** Only the two scopes' readers were compared.
- **Fix.** The document's guests count too, and the edit then waits for review.
- **Test.** `TestAnEditThatCrossedAMoveIsNotShownToAGuestThere`.
- **Cost.** None.
