# One clash undid a guest's or a typist's other edits

- **Found by** a model tester of the clients.
- **How it showed.** A guest cut a name, and then typed in the same sentence as a colleague. The name was back for everyone, and she was shown no copy. The same happened to a colleague whose last version was a rename or a merge.
- **Cause.** A loser's other changes were kept only if its very last version had the editor's state. A version that is passed on has none, and nor has a rename or a merge. Joining a guest's typing at a pause made it common, since her cut then waits for the clash.
- **Fix.** The loser is judged by the versions that its words come from. What came through a share, or was accepted, is always taken sentence by sentence.
- **Test.** `TestAClashTakesNothingElseFromAGuest`, `TestAClashTakesNothingElseFromTypingThatWasThenRenamedOrMerged`.
- **Cost.** A guest's file that loses a clash is blended as typed text is. Her whole file is still the conflict copy.
