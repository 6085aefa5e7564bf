# A move to more readers kept a name that a colleague had changed

- **Found by** a model tester.
- **How it showed.** Ben renamed `marabel.md` offline, while Ann moved it to more readers. They kept the old name until someone reviewed the rename.
- **Cause.** An edit that may not follow a move gave the copy only its cuts in the text.
- **Fix.** The name is blanked too, unless the rename only added to it. Accepting the rename gives the new name, and declining it the old one.
- **Test.** `TestANameThatWasChangedBeforeAMoveToMoreReadersIsBlankedThere`.
