# W7: a saved write was set aside because a host had withheld its vote

**Found by** fault schedules of the simulation. W7's own three seeds no longer replay, since the protocol has changed. This is one cause of their first symptom, and [N4](N4-two-resets-hide-a-vote.md) is one of the second.
Neither has been shown on real processes.

**How it showed.** An admin removed a writer 1.3 s after her write was saved, and was then removed himself. The write stayed set aside.

**Cause.** A host that had the admin's removal first withholds its vote on his cut. The judge looked only at votes for the cut, so it had no date from that host, and waited for ever.

**Fix.** A cut is dated by each host's first vote that has it, withheld or not. A peer also looks again at what is set aside whenever a record is found void.

**Test.** `TestAVoteThatWithholdsACutStillDatesIt`.

**Cost.** None.
