# A reader asked for a new write's content across a partition

**Found by** a model, when another change moved the timing of `TestAPartitionBetweenAHostAndItsCarriersDelaysNoReaderLong`. Its scenario then failed with 19 of 20 seeds, also without that change. Its own seed was the twentieth.

**How it showed.** A host and its readers were cut off from the other hosts and the relays. The first write took over 2 s to reach some readers. Release 0.4.0 does the same.

**Cause.** The host listed the write without its blobs. A reader asks its other hosts for blobs before its primary, to spare that one's uplink. They were out of reach, and had never had the write.

**Fix.** A primary that says that it has lost touch with the other hosts is asked first.

**Test.** The same test, which fails without the fix. The scenario now passes with 15 of those 20 seeds. In the one that was traced of the other five, the readers' own primary was on the far side, and so was their standby: two failovers in turn take over 2 s.
