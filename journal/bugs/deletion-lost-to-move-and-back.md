# A deletion was dropped when the story had been moved and moved back

- **Found by** a model tester of the record of requests.
- **How it showed.** Someone deleted a story offline while a colleague moved it to a group and back. It stayed, with nothing to review.
- **Cause.** A successor in the same scope was taken for a twin that the document had been folded into, which a deletion does not follow.
- **Fix.** The first step of the trail tells a fold from a move. Where a device has moved a deleted story twice, the later move ends first, so that the deletion reaches the last copy.
- **Test.** `TestWhatTakesWordsAwayReachesAStoryThatMovedOrCameBackMeanwhile`, the routes with a deletion.
