# `device renew` often left a source's space off

**Found by** a model tester.

**How it showed.** In half of the tries the space never arrived.

**Cause.** The excluded key of the alias issued the new one, which was then excluded with it. Recovery mended that only if the alias had already changed to the new key.

**Fix.** An excluded key issues none, and recovery gives a device its own key whenever it runs an alias with its earlier self's.

**Test.** `TestRenewingBringsBackASourcesSpace`.

**Cost.** None.
