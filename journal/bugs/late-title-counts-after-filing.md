# A late title counted once a colleague had renamed its folder

- **Found by** a model tester.
- **Cause.** When the colleague's rename was made again, it took their whole path, with the removed writer's title in it.
- **Fix.** It takes only the part that they changed.
- **Test.** `TestARenameOnALateOneKeepsOnlyItsOwnPart`.
