# Access outlasted its last day on a lone host with a slow clock

**Found by** a model, in the project's journal. It was then shown on a copy of the program whose clock was an hour slow.

**How it showed.** With the owner offline, a colleague wrote after a guest's last day, and the guest was sent it.

**Cause.** Only an owner's device and another together could overrule the host's clock. That is right for a revocation, which is for good, but the host also went on serving.

**Fix.** If any member says that a date has come, the host sends nothing to those whose time would be up, until a member with nothing at stake denies it. It stores that word, since the writer may leave before the guest comes.
Whatever is written after the date comes from a device that says so first.

**Test.** `TestALoneHostWithASlowClockHeedsAWriterWhoSaysThatTheDateHasCome` and `TestOneFastClockHoldsAGuestUpOnlyUntilAColleagueDeniesIt`.

**Cost.** With one host or none, one fast clock holds up a guest until another colleague is online. The guest's `status` says only that too few hosts are in reach.

**What the fix missed.** A model found this in the simulation. A colleague who dropped off just before the date still seemed to deny it, and the host did not look again when it gave that connection up. It went on serving the guest.
It now looks again (`TestADenialOfADateEndsWithItsConnection`).

**Two more leaks.** The stale denial still held for up to 45 s. A denial now counts only if its peer has answered since the date was raised (`TestAColleagueWhoLeftJustBeforeADateDoesNotDenyIt`).
And a host that had met no right clock since the date sent what was written before it. A device now tells the time to a host that is behind, and the host counts on from that (`TestALoneHostWithASlowClockKeepsADateThatComesWhileNobodyIsOnline`).
That need not be stored, since a lone host hears from every admin's device after each start. An alias never tells the time, so the error of its clock links it to nobody.
A host that its operator released, or whose clock was set back after the last member left, still has no right clock to go by.
