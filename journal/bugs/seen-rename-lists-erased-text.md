# A rename that the eraser had seen became a conflict copy of the erased text

**Found by** a model tester of the upgrade.

**How it showed.** Under 0.4.0 a writer renamed a story offline, and the rename lay hidden behind a colleague's redaction. She erased the old version. At the first start after the upgrade the rename became a conflict copy with the name, which a newcomer without history could read.
With an edit in place of the rename the same happened with no upgrade, at the next restart.

**Cause.** A rename stood in for its erased parent only if the eraser had not seen it. And an erasure did not make the background work look at the document again.

**Fix.** A rename also stands in if the other side was made from that very parent, since it then has exactly the base's text.

**An edit** of the erased version still has the erased words, and nothing can tell them from its own. It became a conflict copy at the next change or restart. The background work joins such heads so that the eraser's side is current.
So it now leaves them side by side, as they were, if the eraser had seen both and no hidden one is hers. `TestErasingTheBaseOfAHiddenPutLeavesItHiddenThroughARestart` was seen to fail before.

**Left.** If the colleague's edit is the current one when she erases, it stays so until the next change or restart. Then her text is current and his a conflict copy.
Never joining those would let his later saves bring the name back, since an erasure does not say which head its eraser saw as current.

**Tried and undone.** Making that copy at once. A second tester erased each version that had the name, oldest first, as the manual says, and the copy from the first erasure outlasted both.

**Test.** `TestARenameThatTheEraserHadSeenLeavesNoCopyOfTheirErasedBase`, seen to fail before. The tester's script passes for a rename.

**Closed.** The copy is now made at once, since it goes with the version that it shows: see [removed words](../removed-words.md).
