# `device renew` failed offline, and yet replaced the key

**Found by** two model testers.

**How it showed.** It exited 1. The space that had been kept off then came back locked, and `status` said that only someone else could open it.

**Cause.** It takes a new key and then recovers, and reported only the second step. The space's keys are opened with the recovery code, which was gone by the time that they came.

**Fix.** It changes nothing unless a home peer answers. If the spaces still do not arrive it exits 3, names the old key and says to run `recover`. `status` says that too.

**Test.** `TestAKeyIsNotRenewedOffline`. `TestRenewingAwaitsNoHostlessSpaceThatIsHere` checks which spaces count for the exit 3.
A model tester found that a space without hosts did, though it was wholly on the device. Such a space still makes `renew` wait for a minute, and `recover` exit 3.

**Cost.** `replace-key` needs a connection. Taking a key in order to retire a device still works offline.
