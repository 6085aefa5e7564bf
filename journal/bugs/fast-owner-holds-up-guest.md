# A fast clock holds up a guest who has no other colleague

**Open.** The README lists it, and `TestOneFastClockHoldsUpAGuestWhoHasNoOtherColleague` expects it.

**Found by** the simulation, in schedule 1069 with a wrong date. That now takes another course.

**How it showed.** Removals left a space with one host, its owner, and a guest whose grant had a month to run. The owner's clock was then set a year ahead. The guest got nothing that was written afterwards.

**Cause.** It is the cost of [the fix for a slow lone host](R10-slow-lone-host.md). The owner's device says that the date has come, so the host sends the guest nothing until a member with nothing at stake denies it (`expiries.allege`). Here there is no such member. Nothing is revoked.

**Why it is open.** The host hears the same when its own clock is slow and the guest lies about the date, and serving the guest then is a leak. In both histories the host's clock and the guest say that the date has not come, and the owner's device says that it has. So no rule within the space serves the guest in one and not in the other.
It takes another clock, such as that of a community peer outside the space, and a stranger would then have a say in when access ends. That was not built.

The host could also disbelieve a device whose clock has jumped since its last visit. But a device that was slow together with the host, and has been set right, makes the same jump. So the refusal stays, as the safe one of the two errors.
