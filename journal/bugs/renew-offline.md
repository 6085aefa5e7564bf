# `device renew` failed offline, and yet replaced the key

**Found by** two model testers.

**How it showed.** It exited 1. The space that had been kept off then came back locked, and `status` said that only someone else could open it.

**Cause.** It takes a new key and then recovers, and reported only the second step. The space's keys are opened with the recovery code, which was gone by the time that they came.

**Fix.** It changes nothing unless a home peer answers. If the spaces still do not arrive it exits 3, names the old key and says to run `recover`. `status` says that too.

**Test.** `TestAKeyIsNotRenewedOffline`.

**Cost.** `replace-key` needs a connection. Taking a key in order to retire a device still works offline.

## A space without hosts never arrived

**Found by** a model tester. `renew` and `recover` waited a minute for a space that was wholly on the device, and `recover` exited 3.

**Cause.** A space had arrived once it was current. Without hosts that takes another device, and the only other was the old key.

**Fix.** A space without hosts that the device had before the request counts once nothing is being fetched. The command's own exception for it is gone.

**Test.** `TestARecoveryDoesNotWaitForAHostlessSpaceThatIsHere`, `TestARecoveryStillWaitsForASpaceThatHasHostsOrWasKeptOff`.

## A full disk stopped them halfway, with exit 1

**Found by** a model, reading the code. A renewal had then listed a new key and might have ended the invitations.

**Fix.** Both refuse first if the disk is known to be full. A later error says what has been done, and exits 3.

**Test.** `TestARenewalOnAFullDiskChangesNothingOrSaysSo`. The same change to `recover` has no test of its own.
