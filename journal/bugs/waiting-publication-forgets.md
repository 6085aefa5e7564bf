# A waiting publication lost its name, or was dropped for its author's own edit

**Found by** a tester, a model. Offline, a second `publish` undid the first one's `--as`. An update that cut a name was dropped because its author had then added a line to her draft. Both came with [the door](../one-door.md).

**Cause.** A stored request was simply replaced by the next, and any new head counted as a change.

**Fix.** A request takes the name of the one that waits. It is tied to its version and the heads that it saw, and this device's own later work does not count. It follows a move of that version within the space.

**Tests.** `TestASecondOfflineUpdateKeepsTheNameThatTheFirstChose`, `TestAnOfflinePublicationOutlastsItsAuthorsOwnLaterWork`.
