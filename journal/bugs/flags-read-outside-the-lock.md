# An item's flags were read while a request changed them

**Found by** the race detector, once, in CI's tests of whole peers.

**How it showed.** Only as that report. Every test that was running in the process failed with it.

**Cause.** A link reads queued items from disk without the node's lock, and copied each one's flags there too. That was safe while flags never changed in a queue. But an urgent request for blobs moves an item to another lane, which marks it again.

**Fix.** The flags are copied once the lock is held again.

**Test.** None forces that order. The tests of newcomers and downloads in `internal/peer` play it by chance, under the race detector.

**Cost.** None.
