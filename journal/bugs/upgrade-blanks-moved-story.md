# An upgrade blanked words of a finished story

- **Found by** a model tester of upgrades.
- **How it showed.** Under release 0.6.0 a move left an edit behind, and its author went on writing in the moved story. After the upgrade, the word that the edit had replaced became `[...]` there.
- **Cause.** The cuts of such an edit were carried whatever had happened since.
- **Fix.** They are not, if the move was made by that release and the edit's author has since saved the moved text. Other cuts that it failed to carry still are, since any may be a name.
- **Test.** `TestAnOldEditThatAMoveLeftBehindBlanksNothingOnceItsAuthorHasWrittenOn`.
