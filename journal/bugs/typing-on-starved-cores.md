# Typing together goes wrong on starved cores

- **Found by** a model that ran the browser tests on cores which other work kept busy.
- **How it showed.** `TestThreePeopleTypeAtOnePointThroughDelayAndOfflineSpells` failed twice, with one person's run of text inside another's, and with conflict copies. In one run with added lag, `TestAnOpenEditorFollowsALongRowOfPlainWrites` and `TestAPlainWriteEntersOnceWhileTwoPeopleTypeAtOnePoint` timed out.
- **Cause.** Not traced. A peer takes a pause of a few seconds for the end of the typing, and then joins the texts and not the editors' states. A stalled browser may look like such a pause.
- **Fix.** None was tried.
- **Test.** Those three, which pass on cores of their own.
