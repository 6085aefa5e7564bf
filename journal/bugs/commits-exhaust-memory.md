# Many large requests at once exhausted the peer's memory

**Found by** a tester (a model). 24 commits of 64 MB at once killed a peer that had 1 GiB. So did commits that announced that size and sent nothing.

**Cause.** Each request had a cap, and nothing counted them together. The guard, which holds a file whole to examine it, and imports of records had the same fault.

**Fix.** Requests take shares from `memshare`, wait their turn, and are refused after a minute. A write gives its share back before it waits for other peers.
Streams and content that is held whole have separate bounds. With one bound by the length of the body, a large upload that only streams would have stopped all others.
Requests with a body of up to 64 KiB take nothing, so `status`, a removal and typing never wait.

A list counts as a fixed amount. So the number of lists that are made at once is bounded, and the size of one is not.

**Tests.** `TestEachLargeRequestTakesItsShareOfMemory` and `TestAWriteThatWaitsForOtherPeersHoldsNoMemory`.

A second model tester found that one slow upload then held up publishing, and 32 paused downloads every list. What comes from the store now has bounds of its own: `TestSlowCallersHoldUpNothingThatComesFromTheStore`. Slow transfers still hold up other large ones.
