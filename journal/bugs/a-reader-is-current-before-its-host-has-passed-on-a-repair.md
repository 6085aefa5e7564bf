# A reader is current before its host has passed on a repair

**Found by** the simulation: schedule 686, with previews from slow hosts.

**How it showed.** A host and its reader were cut off together. After the heal the reader called itself current, while it lacked a write that most hosts had held for 20 s.

**Cause.** The host had fetched the write, which then waited in its feed behind a large new one. A host that becomes current tells a reader that it lags until all that it had by then has been passed on. It did so only on leaving the state Trailing. On leaving any other, it relied on the reader's new comparison. But a comparison leaves to the feed what is in the feed, and a late feed waits for the comparison's end.

**Fix.** The host does so whichever state it leaves. A first try moved repairs out of the feed at the end of each comparison. That passed the schedule too, but was a second mechanism for the same purpose.

**Test.** `TestAReaderIsNotCurrentBeforeItsHostHasPassedOnWhatItCaughtUpOn` in sim. Without the fix, 6 of its 15 timings fail.
