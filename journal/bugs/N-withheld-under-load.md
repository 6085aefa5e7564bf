# A saved version is withheld from a member under load

This is open.

**Found by** timing the fixes against 0.4.0, with `harborline-load run workloads/peak.json --scale 0.3 --duration 15s` on a quiet 32-core machine.

**How it showed.** 0.4.0 passed three runs of three. Both runs of this version that were let finish failed `nothing-lost`, and three more were cut off after 130 s.
In the one that was read closely, 6 of 8,173 checks failed, each with "it is from before this device was let in". `exact-holdings` passed, so the versions were on the peers' disks.

**Cause.** Not traced. The workload grants and removes while it writes, so the first suspect is the new rule for who may open which version. It is not known whether the refusal is wrong, or the checker's expectation.
