# One host's early vote set aside what the others had saved (W4)

**Found by** a model tester.

**How it showed.** The remover and one of three hosts were cut off. The writer saved 30 notes on the other two. After the heal, those of the last seconds were set aside as late, though the removal had been pending when they were saved.

**Cause.** What no lease has followed is ordered by clocks, and there one earlier vote outweighs the others.

**What failed.** Dropping that rule. Three tests of `clocks` then took a late write for an early one: a host's clock that is set ahead for its vote alone shows only in another host's earlier vote.

**Fix.** The majority's order needs no clock. A host that has forgotten nothing knows that it had a write before its own vote, and its date says so. One such witness was already enough in a space of one or two hosts. Now they add up.
A host that finds only a minority's votes ahead of its own date shows that date to the other hosts. Every judge waits 5 s for those before it calls such a write late.

**Test.** `TestWhatMostHostsSavedCountsThoughOneHadTheRemovalFirst`, with three and five hosts, and with the author gone. `TestWitnessesAddUp` has the cases in which they must not.

**Cost.** Nothing on the path of a write, or in a removal that all hosts hear together. After such a split, each witness sends each other host one signed date for each write that no lease had followed.

**What is left.** A witness that restarts before it hears of the removal no longer tells the others so. The write is then late unless its author brings that host's receipt.
