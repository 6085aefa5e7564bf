# `rm -r` and `mv` of a folder said "replicated" of local writes

**Found by** the model tester "clients".

**How it showed.** After SIGTERM or on a full disk they exited 0.

**Cause.** The result began as replicated, and was returned as it stood when a wait failed.

**Fix.** Every write's state is looked at, whatever ends the wait, and the least is reported with its trouble.

**Test.** `TestAFolderWhoseWaitIsBrokenOffIsNotCalledSaved`.

**Cost.** None.
