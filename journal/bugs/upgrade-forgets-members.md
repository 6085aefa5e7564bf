# An upgrade, or damage, dropped the network's members

**Found by** a tester, a model. A peer that had been admitted was turned away.

**Cause.** The file held a type that gained a field, and an unreadable file counted as an empty cache.

**Fix.** The file has its own type, which reads both forms. A damaged file is refused.

**Cost.** A community peer with a damaged `network/members` does not start.

**Tests.** `TestEveryReleasesRosterOpensAndADamagedOneIsRefused`.
