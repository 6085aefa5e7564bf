# The guard asked nothing about a lock file, an old draft or a damaged target

**Found by** a tester, a model. `cp` gave a source a lock file with a reporter's name. A guest of two documents got a draft from before his share, when it was put over the other. A guest got a closed group's memo that was put over a damaged document.

**Cause.** Only `put` told the guard the file's name. A guest counted as a reader of every version. A failed look-up counted as a new document, which has no guests.

**Fix.** The door gives the guard both names. A guest has read only the shared version and those that knowingly build on it, unless one was held back. If the target or a share's terms cannot be read, all the guests in question count.

**Tests.** `TestEveryWayOutWarnsOfALockFile`, `TestTheGuardAsksBeforeAGuestGetsADraftFromBeforeHisShare`, `TestDamageHidesNoGuestFromTheGuard`.
