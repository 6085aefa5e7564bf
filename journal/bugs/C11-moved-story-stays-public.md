# C11: a story that had moved to another space stayed public when erased

- **Found by** a model, which noted it in [the entry on publishing](../publishing.md#when-nobody-is-in-both-spaces).
- **How it showed.** Once everyone who was in both spaces had left, nobody could tell the copy's admins that the original had ended.
- **Cause.** The copy was allowed to depend on a space that its admins might stop reading.
- **Fix.** A move to another space withdraws the copy, and says so.
- **Test.** `TestAMoveToAnotherSpaceWithdrawsThePublicCopy`.
- **Cost.** Archiving a story in another space ends its link. A story that an earlier release moved stays up as before: taking those down at the upgrade would end links with nobody told.
- **Left.** For such a story no fix was found that keeps its link. The admins who remain cannot tell a move to another space from one to a group that they may not read, and neither from an original that has ended.
