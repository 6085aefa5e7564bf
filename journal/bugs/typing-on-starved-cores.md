# Typing together goes wrong on starved cores

- **Found by** a model that ran the browser tests on cores which other work kept busy.
- **How it showed.** `TestThreePeopleTypeAtOnePointThroughDelayAndOfflineSpells` failed twice, with one person's run of text inside another's, and with conflict copies. In one run with added lag, `TestAnOpenEditorFollowsALongRowOfPlainWrites` and `TestAPlainWriteEntersOnceWhileTwoPeopleTypeAtOnePoint` timed out.
- **Causes.** A peer took a stalled page for a closed one, and merged the texts. An editor also derived edits for every version of a long row of plain writes.
- **Fix.** [The peer joins typing as an editor does](../joining-in-the-peer.md), and an editor derives at most eight versions of a row.
- **Tests.** `TestRunsAtOnePointStayWholeWhenNoPageJoinsThem`, `TestTheTextIsThatOfYjs` and `TestAnEditorIsNeverManyPlainVersionsBehind`.
