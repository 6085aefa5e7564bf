# A restored laptop spent an invitation again

**Found by** two model testers.

**How it showed.** After the inviter's laptop was put back from a backup, a removed person was let in again with no command typed. A used source's link admitted a second person, and a withdrawn link worked.

**Cause.** Only a file in the home said that an invitation was spent or withdrawn, and home peers deliver an acceptance again to a device that has forgotten it.

**Fix.** The grant carries a nonce that stands for its invitation, so the records say that it is spent. Any grant to a source spends every link of that space. A withdrawal goes into the person's list, which home peers deliver before any notice. The device signs only once its records are current.

**Test.** `TestARestoredInviterAdmitsNobodyAgain`.

**Cost.** A grant may have a field that the last release refuses. An invitation admits nobody while its device cannot reach most of the hosts.

**What that missed.** A withdrawal that was made offline was lost if the device was restored before it went online. No copy of it is left, so only the person can say.
An invitation now names the store's incarnation, and is paused under any other until the person keeps it (`TestAnInvitationThatWasWithdrawnOfflineAdmitsNobodyAfterARestore`).
Ending such invitations would have been simpler, but a source who has a dead link has nobody to ask. An acceptance waits instead.
A snapshot of the whole disk [leaves no trace](offline-withdrawal-and-snapshot.md), so an offline withdrawal exits 3 and says that.
