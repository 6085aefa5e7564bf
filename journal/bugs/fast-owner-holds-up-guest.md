# A fast clock holds up a guest who has no other colleague

**No design removes it.** `TestOneFastClockHoldsUpAGuestWhoHasNoOtherColleague` requires the refusal. So does the fault schedule with a wrong date, when it ends in this state. Both then set the clock right, and require the guest to get everything.

**Found by** the simulation, in schedules 20775, 21380 and 40007 with a wrong date.

**How it showed.** Removals left a space with one host, its owner, and a guest whose grant had a month to run. The owner's clock was then set a year ahead. The guest got nothing that was written afterwards.

**Cause.** It is the cost of [the fix for a slow lone host](R10-slow-lone-host.md). The owner's device says that the date has come, so the host sends the guest nothing until a member with nothing at stake denies it (`expiries.allege`). Here there is no such member. Nothing is revoked.

**Two histories.** In both, all three clocks agree at first, and the owner's device then restarts.

| | The owner's clock is wrong | The host's clock is wrong |
|---|---|---|
| What happened | It was set a year ahead | The host's virtual machine was frozen for a year, with all its clocks |
| The host's clocks say | The date has not come | The same |
| The owner's device says | It has | The same |
| The guest says | It has not, which is true | The same, which is a lie |
| Sending the guest a new write is | Right | A leak, eleven months after the last day |

Each has one wrong clock, and the host gets the same messages at the same readings of its clocks. So any rule that serves the guest in the first leaks in the second. The owner's device cannot tell either, since it may have been off for that year.
Without hosts, a colleague's device is in the host's place. The refusal is the error that can be undone.

**What was considered.**

| Idea | Why it fails |
|---|---|
| Count the grant's length on the monotonic clock | That stands still in a frozen machine, and starts afresh at a boot |
| Disbelieve a device whose clock has jumped since its last visit | It makes the same jump in both histories |
| Believe the guest | The guest gains by lying |
| Ask a community peer outside the space | A network need not have one. Where it does, the guest can run it, and a stranger would decide when access ends |
