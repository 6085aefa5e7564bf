# A hanging community peer held up a space without hosts for 10 s

**Found by** a tester, who is a model. It came with [the wait for suspensions](suspension-misses-what-no-peer-speaks-for.md).

**Cause.** Two devices that meet first wait for word from a home peer, or for a search that began after the meeting to fail. Where peers hang, that is up to four timeouts of 3 s in a row: the search under way, and then a new one, each with its look for a directory.

**Fix.** If no word has come in 400 ms, the device calls its possible home peers and its seeds all at once. If none answers, it goes on. If one does, it waits as before.

Going by a search from before the meeting would cost no wait at all. But a laptop that has just come online has only such searches, and it is the one that must wait.

**Test.** `TestHangingHomePeersHoldUpASpaceWithoutHostsForOneCall`. The first delivery takes 3.4 to 4.1 s.

**Cost.** A home peer that takes over 400 ms to answer causes a dozen or so handshakes, under throwaway keys.
