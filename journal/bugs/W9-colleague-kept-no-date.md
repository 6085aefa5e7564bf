# A write that a colleague's device saved was set aside, if it had come through a host

**Found by** seed 2822 of the fault schedules, with light devices.

**How it showed.** A host with a full disk passed a write on, and a colleague's device gave the receipt. The host was dismissed, and the author lost her disk and left 53 s later. The write was set aside.

**Cause.** A device dated and vouched only for what another device had given it. It assumed that a host has whatever came through it, and stays to say so.

**Fix.** A writer's device dates every version, and vouches for any that a lease has followed. So that a hundred writers do not repeat the hosts' work, it first compares with a host,
and shows its dates only for what is still set aside then.

**Test.** `TestAWriteThatAFullHostPassedOnToAColleagueOutlivesThatHostAndItsAuthor`.

**Cost.** With three hosts, a writer's device stores 86 bytes more for each version, and makes one comparison after a cut.

**What the fix broke.** Its tester, a model, found that in a space with no lease, a writer who was let back in vouched for her own late edit. Where there are hosts, a device's store no longer dates its own items (`TestAWriterWhoIsLetBackInIsNoWitnessForHerOwnLateEdit`).
