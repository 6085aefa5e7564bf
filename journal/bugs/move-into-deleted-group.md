# A move into a group that was deleted meanwhile ended the original

- **Found by** a model tester.
- **How it showed.** A writer moved a story into a group while offline, and the owner deleted the group. The story was then listed nowhere, and `restore` refused.
- **Cause.** A copy that went with its whole scope counted as erased, which ends the original, since the user wants it gone.
- **Fix.** Only an erasure that names the copy counts so. Otherwise the move is called off.
- **Test.** `TestAMoveIntoAGroupThatIsDeletedMeanwhileIsCalledOff`.
- **Cost.** None.
