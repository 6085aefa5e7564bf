# A drain left mailboxes behind

**Found by** a model tester.

**How it showed.** Three peers were drained and switched off. A recovery code whose mailbox they kept then brought back nothing.

**Cause.** `drain` counted only spaces, and a draining peer stayed a home peer.

**Fix.** A draining peer ranks last as a home, and offers its mail to peers that stay. `drain` waits for their answers (`mesh/leaving.go`). An earlier answer does not count, nor does that of a peer which is leaving: the first attempt let three peers that left together rely on each other.

**Test.** `TestMailOutlivesAllItsHomePeersIfTheyWaitUntilNoneIsLeft` and `TestTheLastPeerIsNotSafeToSwitchOffWhileItHasSomeonesMail`.

**Cost.** The mesh protocol is version 2. A drain sends each mailbox to up to six peers.
