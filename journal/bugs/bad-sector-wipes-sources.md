# One bad sector made the peer wipe every source's space

**Found by** a tester, a model. Unsent notes were gone after a restart.

**Cause.** A missing table of aliases counted as empty, and each home that it lacked was destroyed. So was a home that had lost its settings.

**Fix.** The table is written before any home, so homes without one mean damage. It is made again from the person's list. If that lacks a home, the peer does not start. Lost settings are written again beside the other files.

**Cost.** A home of an earlier release that crashed during its very first invitation of a source is refused too, until `aliases/` is moved away.

**Tests.** `TestUnsentWorkOfAnAliasOutlastsTheLossOfASmallFile`, `TestAnAliasThatNothingListsAnyMoreIsNotDestroyed`.

**Found again** by another tester. A sector with an alias's `device.key` closed its space for good. The key is now written again from the table, as the case "key lost" of `TestUnsentWorkOfAnAliasOutlastsTheLossOfASmallFile` shows.
