# Deleting and restoring a story brought an erased name back

- **Found by** a model tester of the record of requests.
- **How it showed.** Offline, someone edited a story, deleted it and restored it, while a colleague erased the version with a name. The name was current again.
- **Cause.** A version counted as having crossed an erasure only if all its parents had, and a deletion never did.
- **Fix.** Not knowing of an erasure is now passed on apart from having its words, so a restore is judged by the version that it restores. A restore that does know of it follows what the eraser left. A new file in place of such a deletion waits for review.
- **Test.** `TestWhatTakesWordsAwayReachesAStoryThatMovedOrCameBackMeanwhile`, the undeleted and the replaced edit, and `TestAnEditThatCrossedAnErasureCanBeRestoredKnowingly`.
