# A yes covered what had never been shown

**Found by** a tester, a model. A yes to `publish` put up a name that was cut while the question was open. A yes to `share` covered a later version and its metadata.

**Cause.** An answer was a flag, tied to no question.

**Fix.** Each question carries a digest of the versions, name, warnings and readers. [The door](../one-door.md) works it out again, and refuses an answer to another.

**Tests.** `TestNoWayOutPassesADoubt`, with a change during the question.
