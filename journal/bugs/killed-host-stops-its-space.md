# A killed host stopped its space until a person acted

**Found by** testers, which are models, on the real programs.

**How it showed.** With one of three hosts gone, or two of five, a restart of another stopped delivery and repair until `host release`. So did two clean stops. A lone host stopped while any admin's laptop was off.

**Cause.** The proof that a host has forgotten nothing lived in its process, so each restart counted as a rolled-back disk.

**Fix.** The proof is [kept in the machine's memory](../proof.md#the-machines-memory), with how far the store was durable.

**Tests.** `TestMostHostsDeliverAgainAfterTheyAreKilled`, `TestTwoOfThreeHostsDeliverAgainAfterBothWereStopped`, `TestAHostWhoseDiskIsRolledBackInheritsNoProof`, and the fault schedule "with machines that stay up".

**Cost.** One write to memory with each commit. The systemd unit has lost `RemoveIPC`.

**What remains.** The wait is as before after a reboot, a sleep or a stop of over an hour, and on systems other than Linux.
