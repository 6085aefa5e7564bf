# After a partition, two spaces on one link waited for each other

**Found by** `TestSmoke`, under the race detector on four cores, where it failed 2 of 9 runs. It was never in a release.

**How it showed.** After the heal, a device said that too few hosts were in reach, and lacked saved writes for over 60 s. Its link to its host was sound, and the host said that it was lagging.

**Cause.** A link carries one half-sent item in each lane, and other spaces wait for that lane. That was safe while each space sent its lanes in order. Then [what was asked for began to take turns with late live writes](L3-burst-collapses.md).
One space could now have a live write half sent and wait for the lane of asked-for items, while a second had that lane and waited for the first. Neither sent an item or a comparison again, nor did any space that needed those lanes. Pings passed, so the link was kept.

A build that printed the queues showed this in 1 of 8 runs of `TestSmoke`. That run passed all the same, and the runs that failed had no such printout, so the link to them rests on the symptoms.

**Fix.** A space that would have to wait for such a turn gives it up, and goes on with its live writes.
Letting it replace the other space's half-sent item was rejected: the two could undo each other's work for as long as writes were late.

**Test.** `TestTwoSpacesWithLateWritesAndMissedParentsDoNotWaitForEachOtherOnOneLink`, which fails every time without the fix.

**Still so.** With about one core, where it needs two and a half, `TestSmoke` fails for want of CPU: writes time out, and queues move but are over a minute old.
