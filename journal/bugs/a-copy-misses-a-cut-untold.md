# A copy misses a cut, and nobody is told

**Found by** a model tester.

**How it showed.** Its maker was not told of a cut that crossed a copy or a publication if it was an erasure, if it had to follow a move, or if the copy was made beside the story and then published.

**Cause.** Only new versions counted, a cut that followed a move was dated when it arrived, and only copies for more readers were watched.

**Fix.** Every copy is watched. A colleague's erasure counts, and an edit that has waited has no date. The door asks before such a copy is published or shared, so one that was published offline stays private. A second tester got round that with an erasure, and with a move. It now follows moves and further copies, and knows the copy of an erased text by its size.

**Test.** `TestACutThatAWorkingCopyMissedKeepsItPrivate`, `TestACopysMakerIsToldOfAColleaguesErasure`, `TestAPublisherIsToldOfACutThatFollowsAMoveMuchLater`.
