# An open move hides a waiting publication

**Found by** a model tester.

**How it showed.** Offline, a reporter published a story and moved it. She could then neither withdraw it nor publish it anew, and the first text went public. If she deleted it, it was public for a moment. A story that she moved first, and then published, undid a colleague's withdrawal, and could outrun a colleague's cut.

**Cause.** A waiting publication found its story by the trail, which shows a move only once its original has ended. Offline, none ends.

**Fix.** One function gives a story's places, open moves included. A publication waits until they are one, and remembers the recalls of each place behind it.

**Test.** `TestAPublicationThatWaitsIsFoundWhereItsStoryWasMovedOffline`, `TestAnOfflineMoveHidesNoWithdrawalFromAPublication`.
