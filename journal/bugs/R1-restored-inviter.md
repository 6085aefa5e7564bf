# A restored laptop spent an invitation again

**Found by** two model testers.

**How it showed.** After the inviter's laptop was put back from a backup, a removed person was let in again with no command typed. A used source's link admitted a second person, and a withdrawn link worked.

**Cause.** Only a file in the home said that an invitation was spent or withdrawn, and home peers deliver an acceptance again to a device that has forgotten it.

**Fix.** The grant carries a nonce that stands for its invitation, so the records say that it is spent. Any grant to a source spends every link of that space. A withdrawal goes into the person's list, which home peers deliver before any notice. The device signs only once its records are current.

**Test.** `TestARestoredInviterAdmitsNobodyAgain`.

**Cost.** A grant may have a field that the last release refuses. An invitation admits nobody while its device cannot reach most of the hosts. A withdrawal that was made offline, on a device that was then restored before it went online, is lost.
