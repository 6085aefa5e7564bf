# Several admins each took in the same backlog of a guest

- **Found by** a model tester, in a run of `mixed.py` on shared cores.
- **How it showed.** Eight minutes after the last write, three admins' devices were each still repeating some 70 saves on a branch of their own. Other requests hung for up to 40 s.
- **Cause.** A round read the original once, and each of its writes compared every pair of heads.
- **Fix.** A round in the background stops once it sees a version that another device has taken in. The next goes on from there.
- **Not shown.** That run has no script that repeats it, so the gain under overload has not been measured.
- **Test.** `TestADeviceStopsTakingInABacklogThatAnotherIsTakingIn`.
