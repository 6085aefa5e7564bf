# M5: two possible losses while hosts are replaced

## `turnover.json` failed `nothing-lost` on separate machines

[That run](../repair.md#on-separate-machines) was short of CPU. Two smaller ones were played on four shared cores, with a round trip of 40 ms and 24 blobs a second. Both destroyed a host every 15 s.

| | Seed 71301 | Seed 71305 |
|---|---|---|
| Community peers, and those destroyed | 60, 30 | 36, 16 |
| Devices, and spaces | 128, 20 | 64, 10 |
| Cores that the run got | About 1 | About 1.3 |
| Spaces that lost their majority | 2, and then all their hosts | 1, which kept 2 of 6 |
| Saved writes | 744 are on a host and a second disk. The 151 of those two spaces are only on devices: 103 whole on two or more, 45 on one, and 3 only on their removed authors' | All 26 failed reads were late. Reads still failed five minutes later |

The first run was too starved to finish its checks, so its column was worked out from the recorded histories.

**No saved write was gone from every disk. But some never arrive by themselves.** A repair took 14 s at the median in the second run, so the workload can destroy most of a space's hosts before they are replaced.
The space then stops, as it must. If the learner is destroyed too, the hosts wait a minute for it, in which four more can go. The run on separate machines probably met the same, but nothing here proves that.

A reading of the hand-over found no way in which a dismissed host drops a last copy. It erases only once two live holders and most hosts have confirmed each latest version, and it starts again if one that confirmed is removed.

The second run also found that [`who` hid a leaving host](who-hides-a-leaving-host.md). It failed `permitted-sends` 2,201 times and `removal-ends-news` 597 times too. The first notes of both name one community peer, which the checker took for a relay, and for removed. That has not been traced.
The checker is a suspect: its `Relay` overlooks a host that only the roster keeps, and it dates a host's removal from the cut, where the product goes by the next roster.

## A light device was "in sync" without a saved document

Only the seed of that run of `churn_check.py` is known, 54280, and a seed does not fix the timing. **It was not reproduced, and its cause is not known.**
The seed passed with one light device and with four, and so did seed 71304 with four. The three runs read back 1,702 saved writes.

By reading, a device can say "in sync" without a version in three ways. None was shown to be the cause, and none deletes content.

| Way | How long |
|---|---|
| The version waited in vain for one that it builds on, and a new comparison brought neither | Until a peer supplies that one. `status` names the document as damaged |
| Its author seems cut by a late record whose votes have not come, so it is turned away | Until the votes come. It is compared again meanwhile |
| The device had it without its blobs, and forgot it because a current host had lacked it for 20 s | Until a host has it, and compares |

## What one machine cannot show

Its peers share one clock, one disk and one kernel, and the tool imposes their links. It cannot show whether repair keeps up at the peak rate on machines that have enough CPU.
