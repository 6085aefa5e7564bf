# A device that had missed a cut published the name

**Found by** a tester, a model. It showed with any offline update, and with a first publication just after the link died. It also did if the old version was erased, a guest had made the cut, the story had moved, or the file could not be parsed.

**Cause.** Only a first copy was held, and only if the device knew that it was behind. Its release compared words, and took unknown for no cut.

**Fix.** A publication passes [the door](../one-door.md). Without word from the hosts it stays private, and goes up only if its story still has the same versions.

**Tests.** `TestNoWayOutPassesADoubt`, `TestAnOfflinePublicationGoesUpOnlyIfItsStoryIsUntouched`, `TestAGroupsStoryThatIsPublishedOfflineIsKeptFromTheRestOfTheSpace`.
