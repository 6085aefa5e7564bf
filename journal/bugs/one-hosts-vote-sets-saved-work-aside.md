# One host's early vote set aside what the others had saved (W4)

**Found by** a model tester.

**How it showed.** The remover and one of three hosts were cut off. The writer saved 30 notes on the other two. After the heal, those of the last seconds were set aside as late, though the removal had been pending when they were saved.

**Cause.** What no lease has followed is ordered by clocks, and there one earlier vote outweighs the others.

**What failed.** Dropping that rule. Three tests of `clocks` then took a late write for an early one: a host's clock that is set ahead for its vote alone shows only in another host's earlier vote.

**Fix.** The majority's order needs no clock. A host that has forgotten nothing knows that it had a write before its own vote, and its date says so. One such witness was already enough in a space of one or two hosts. Now they add up.
A host that finds only a minority's votes ahead of its own date shows that date to the other hosts. Every judge waits 5 s for those before it calls such a write late.

**Test.** `TestWhatMostHostsSavedCountsThoughOneHadTheRemovalFirst`, with three and five hosts, and with the author gone. `TestWitnessesAddUp` has the cases in which they must not.

**Cost.** Nothing on the path of a write, or in a removal that all hosts hear together. After such a split, each witness sends each other host one signed date for each write that no lease had followed.

## A witness that restarts

**How it showed.** One of the two hosts crashed as the partition healed, and the notes stayed late for good.

**Causes.** A host that had restarted left its own clock's reading out of the date that it showed, and with it the mark of a witness. A witness showed its word only to the hosts that were connected when it ruled. And a word that had a verdict was never counted again.

**Fix.** Being a witness takes no clock, so the whole date is shown, with no claim of its age. `history/fellows.go` counts each witness's word once in each run of a judge, apart from the verdicts, and a witness shows its word on each new connection to a host until the write counts. The second count uses no clock and signs no verdict, so a restart cannot turn late work into a dispute.

**Test.** `TestWhatMostHostsSavedCountsThoughWitnessesRestart` has four orders of restarts, and all failed before. `TestAWitnessThatRestartsDoesNotMakeLateWorkCount` passes with and without the fix.

**Cost.** A host that holds its own date for a late write has one more hearing after each start.

**What is left.** While the second witness is down the write is shown as late. Nobody else can know that that host had not voted.

The model tester "tacc" then found that it stays late if both witnesses restart before the partition heals. That is open.
