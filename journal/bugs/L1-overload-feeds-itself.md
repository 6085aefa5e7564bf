# L1: once CPU ran out, the network did not recover

**Found by** load runs. **Partly fixed.**

**How it showed.** `peak.json --scale 0.375 --duration 30s --seed 4401` on three cores, which can carry under half of that load. Holdings still changed 161 s after it ended. Nothing was lost.
Counters in a build overlay showed the devices making 500 to 900 dials a second for three minutes, of which most failed, and closing up to 200 links a second as dead.

**Cause.** Each wait was fixed, or learnt from one link's last echoes. So a late answer counted as none. The device left its host, dialled the others and then the members, and compared everything again on each new link.

**Fix.** A node keeps one measure of how late its answers and its own timer have been, in `slowness.go`. That lengthens the waits before it tests a link out, closes it, dials another peer, dials again, asks twice or starts a comparison again.
Only answers that come count, so a peer that is cut off grows no more patient. A link is still called stalled within 4.5 s, so no answer is called current for longer than it was.

**Test.** `TestDevicesWhoseAnswersAllComeLateKeepTheirLinks`, which counts 16 dials without the fix. The same run then passed every check, and converged in 34 s.
An earlier build with the same waits took 64 s, while the disk was busy with another run, and so failed. Each is one run, and the full 60 s of load was not played.

**Cost.** For some tens of seconds after very late answers, a host that really has failed is left later.

**Left.** Nothing caps the dials of one node. Writers are held back when most of one space's readers [fall behind](L3-burst-collapses.md), but this load is spread over many spaces and never sets that off.
In a later run on a busy machine, 760 devices made up to 340 dials a second, often turning from their hosts to other members. Items stopped arriving about 65 s after the load, and dials with them. Its checks were not run.

A cap was considered and not built. That rate is under one dial in 2 s for each device, so a cap low enough to bite would also keep a device that is really cut off from finding a colleague in time.
A device has at most one dial under way to each peer, tries eight members at a time for each scope, and retries peers that keep failing in turn.
