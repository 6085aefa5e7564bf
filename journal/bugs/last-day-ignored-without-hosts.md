# A device sent new work to someone whose last day had passed

**Found by** a tester, a model, on the real programs.

**How it showed.** Under a long lease with no host in reach, a device said that the access had ended, and still sent new writes.

**Cause.** Where a space has hosts, only they went by end dates.

**Fix.** `expiries.bars` has every other peer go by its own clock. That only refuses, and revokes nothing.

**Test.** `TestADeviceHonoursALastDayWhileTheHostsAreGone`.

**Cost.** A device or relay with a fast clock stops sending to that person early. The hosts still serve them.
