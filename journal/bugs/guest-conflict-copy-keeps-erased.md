# An erased name stayed in a guest's conflict copy

- **Found by** a model tester.
- **How it showed.** A clash had made a conflict copy in the guest's group, which the team is not shown. Every version with the name was erased, and the guest still read it there.
- **Cause.** An erasure was carried only into the copy itself.
- **Fix.** A conflict copy's ID follows from the version that it was made of. Each round erases those of the copy's erased versions, whenever they arrive. One that the guest has edited has work that is nowhere else, so it stays and `erase` names it.
- **Test.** `TestAnErasedVersionLeavesTheGuestsConflictCopyToo`.
- **Cost.** None.
