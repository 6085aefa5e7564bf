# An old comment that came late counted as read (V4)

**Found by** the model that fixed [the floor](inbox-floor-covered-unread.md). After 750 things had been read, a mention that a colleague had written offline before them never showed.

**Cause.** The floor was one date for all authors, and so covered what had yet to arrive.

| Option | Result |
|---|---|
| The floor covers only what had come when it was raised | Not built. Each device has its own times of arrival, so a laptop that was off would show what was read elsewhere |
| Always mark runs of one author's work | Not built. Part of a catch-up can come out of order, and would be hidden in plain use |
| Fold the older marks into such runs only when there are over 750 | Chosen. Offline work is later than all of its author's that had come, so it lies outside each run |

The first build lost a read comment that had the same date as an unread one. It now keeps its own mark.

**Tests.** `TestAnOldCommentThatComesLateIsUnreadHoweverManyHaveBeenRead` and `TestJustWhatWasReadCountsAsReadHoweverLateItCame`.

**Cost.** One pass over the survey for each fold. A person's device of an earlier release does not know runs, and shows what they cover as unread. The floor remained for more than 500 runs, until [a later fix](inbox-floor-rose-past-many-runs.md).
