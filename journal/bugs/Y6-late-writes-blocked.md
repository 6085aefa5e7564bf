# An erasure or a broken-off grant kept late writes from newcomers

- **Found by** a model tester.
- **How it showed.** After a deleted document was erased, or a grant was stopped with Ctrl-C, offline writes never opened for newcomers, and their `ls` failed.
- **Cause.** Nobody added to an inventory without every version that it withholds, and the whole inventory of the latest horizon.
- **Fix.** A mark names its document, so a missing version holds back only that one, and not if it was erased. A horizon that bars no reader is passed over. Any grant that would come to rest on one draws a new one. Its drawer finishes one that does, and nobody waits for a drawer who is out.
- **Test.** `TestNothingKeepsALateWriteFromANewcomer`, `TestNewTermsDoNotRestOnAGrantThatWasBrokenOff`.
- **Cost.** Earlier releases take the new marks for wrong keys.
