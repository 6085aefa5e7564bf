# An edit that crossed a deletion locked a newcomer out of the space

- **Found by** a model tester.
- **How it showed.** The newcomer's `ls`, `export` and folder failed with `no_key` until someone reviewed the edit.
- **Cause.** The edit was under a key that the newcomer is never given. Her device waited for that key in case the edit was current, though no edit wins over a final deletion.
- **Fix.** `showBeside` waits for no key beside a deletion that is final, as it already did not beside a move.
- **Test.** `TestAnEditThatCrossesADeletionLocksNoNewcomerOut`.
