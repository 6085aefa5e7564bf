# Former hosts proved a rolled-back host that was by then the only one

**Found by** the simulation, in seed 1535 with a host that is rolled back.

**How it showed.** A host called its records current without a cut that it had confirmed 74 s before. A directed test showed that it then sent the removed person new writes.

**Cause.** Its snapshot was from when the hosts were A, B and C. Since then a roster had left A alone, and A had confirmed the cut by itself. After the rollback it called B and C, who gave it that roster and had nothing later.
For one step the change was pending, so the voters were A, and perhaps B and C. The [proof](../proof.md) asked whether A was a majority in *every* possible set of hosts. It was not, so the records of B and C seemed enough.

**Fix.** A host counts as alone if it is so in *any* possible set. It then waits for the admins' devices.

Confirming the roster before that step would have mended this schedule too. It would have left the changes that stay pending for longer, from before a space's first roster.

**Test.** `TestFormerHostsDoNotProveARolledBackOnlyHost`.
