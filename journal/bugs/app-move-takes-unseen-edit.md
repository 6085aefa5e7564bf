# Agreeing to a move in the app carried a later edit along

- **Found by** a model tester of the clients.
- **How it showed.** While the app asked whether to show a document to more people, a colleague added a name. The answer moved that version.
- **Cause.** The command line repeats a held move for the version that was examined. The app did not.
- **Fix.** The app names that version too, so the move is refused if the document has changed.
- **Test.** `TestAgreeingToAMoveCarriesNoEditThatCameMeanwhile`, in Chromium.
- **Cost.** None.
