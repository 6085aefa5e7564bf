# Replacing an owner lost a group without a warning

- **Found by** a model tester.
- **How it showed.** Trustees replaced the only reader of a group. Nothing warned, and the group then looked empty.
- **Cause.** The proposal named only groups that its reader is shown. The missing key was later taken for no documents.
- **Fix.** The proposal says that there is such a group, without naming it. The group's listing fails with `no_key`. If no other device reads it, the status names it as a problem, and no longer says that it is catching up.
- **Test.** `TestAProposalSaysThatAGroupWhichIsNotShownWouldBeLost`, `TestAMissingKeyIsNeverTakenForAnEmptyScope`.
- **Cost.** Whoever proposes the change learns that such a group exists.
