# A deletion missed a group that was made apart from it, and nothing said so

- **Found by** a model tester.
- **How it showed.** An offline admin made a group and wrote in it, while the owner deleted the space. The story reached the hosts and stayed. No listing showed it, and `erasures` said that every peer was done.
- **Cause.** A deletion is one order for each scope that the owner's device knows of.
- **Fix.** `status` and `erasures` name each group that has documents below a deleted scope, and `erasures` gives the command that deletes it.
- **What was not done.** An owner's device could delete such a group by itself. But under 0.4.0 it stayed writable, and may have been in use for months. An old order would then go off at the upgrade, and destroy work that its signer never saw.
- **Test.** `TestAGroupThatCrossedADeletionAboveItIsNamedUntilItIsDeleted`.
- **Cost.** The documents stay until an owner acts.
- **Closed.** New deletions carry a mark, and an owner's device deletes any group below one that has it (`TestAGroupThatCrossedADeletionAboveItIsDeletedToo`). Old ones only name the group, as above.
