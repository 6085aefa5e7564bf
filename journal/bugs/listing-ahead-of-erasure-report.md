# A listing drops an erased version before the device knows that it is erased

**Found by** seed 1646 of `TestFaultSchedules`, with previews.

**How it shows.** A writer erased a document's latest version while cut off. The order reached the hosts while a new reader was catching up.
For a moment the reader called its listing up to date, showed the version before, and did not yet count the missing one as erased.

**Cause.** A host describes a document's new heads as soon as an erasure is in force there. It reports the erasure only once its store has destroyed the targets.
A device acts on an order only when it has such a report. The reader had the order and the new heads, but no report.

Both hosts had erased the version, so the listing matched theirs. `checkListing` excused a missing version only if the device itself had acted on the erasure.
With that failure logged instead of fatal, it came once, and the rest of the schedule passed.

**Fix.** The listing is true, so the check was wrong. It now accepts a missing version if the device is taking its listing from a preview, holds the order, and a host has acted on it. Neither of these was built:

| Option | Why it lost |
|---|---|
| The host describes the document only after its report | It goes on naming an erased head meanwhile. It also changes when frames are sent, in schedules that do not fail |
| The device doubts its listing while it holds an undecided order | It withholds right answers, for as long as the hosts leave an order undecided. That too changes other schedules |

**Test.** At commit `8848e050` that seed fails with the old check and passes with the new one. Later changes have moved its timing, so that it passes with either.
