# A host's restart brings back an edit that had been set aside

[Stored verdicts](../verdicts.md) closed this. **Found by** seed 2888 of `TestFaultSchedules`, with previews from slow hosts.

**How it shows.** An edit reached host A in the same millisecond in which its author's removal reached host B. The removal was confirmed a minute later. The edit was set aside, since B's vote seemed to come first.
B and the third host were then dismissed. When A restarted, it vouched for the edit and the one before it, and they became part of the document.

**Cause.** A verdict against an edit is not stored. A start makes evidence again of the dates in the store, and judges it by the clocks that can then be compared.
B's could not, and the date had no reading of it, so its vote no longer spoke against the edit. The third host's later vote, with A's own word, showed that the removal had not been confirmed.

That second verdict is true: the edit did come before the confirmation. The fault is that the text changes at a restart, possibly long after.

| Option | Why it lost |
|---|---|
| Leave the verdict open while a vote cannot be ordered | Tried. The seed passes, but saved writes go to review when a voter never returns or its clock is reset. `TestAWriteSavedBeforeItsAuthorsRemovalStaysTheDocument` and two more tests fail |
| Judge nothing again after a start | A host that restarts between a cut and its verdict would set saved writes aside |
| Store each verdict against an edit | Put off at first, since it changes every schedule that has such a verdict. It is now an item |

**Test.** That schedule, and `TestAVerdictIsNotHeardAgainAfterARestart`.
