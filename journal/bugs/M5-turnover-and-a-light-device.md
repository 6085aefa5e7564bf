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
The space then stops, as it must. If the learner was destroyed too, the hosts waited a minute for it, in which four more could go. A learner that the network finds down now gets only as long as a host (`TestALearnerThatIsDownHasNoLongerThanAHost`). The run on separate machines probably met the same, but nothing here proves that.

With that change, a run of the second one's size and seed passed every check. A repair took 9.3 s at the median and 12.7 s at most, of which 5 s are the set wait.
Where all hosts are lost, an owner must name new ones. The writes that only devices have then reach those by themselves: `TestAWriteThatOnlyOneDeviceHasReachesTheNextHosts`.

A reading of the hand-over found no way in which a dismissed host drops a last copy. It erases only once two live holders and most hosts have confirmed each latest version, and it starts again if one that confirmed is removed.

The second run also found that [`who` hid a leaving host](who-hides-a-leaving-host.md). It failed `permitted-sends` 2,201 times and `removal-ends-news` 597 times too. The first notes of both name one community peer, which the checker took for a relay, and for removed.

**That was the checker's fault, and no leak.** By rule 19 a dismissed host is a host until the next roster, and is then sent that roster. The checker took a member with no live grant for a relay, and dated a host's removal from the cut.
The same workload and seed failed both checks again. That one history was then judged by both checkers:

| Violations | Before | With rule 19 in both places |
|---|---|---|
| `permitted-sends` | 136 | 0 |
| `removal-ends-news`, of 1,259 examined | 657 | 0 |
| `saved-means-two`, where such a host had the second copy | 1 | 0 |

Two shorter runs that paused hosts, where this one destroys them, failed neither check. `load/check/roster_test.go` has the history written out, and shows that a digest, a grant or a roster from after that roster still fails.

## A light device was "in sync" without a saved document

Only the seed of that run of `churn_check.py` is known, 54280, and a seed does not fix the timing. Reruns did not show it.
The seed passed with one light device and with four, and so did seed 71304 with four. The three runs read back 1,702 saved writes.

So we listed each way in which a listing is left out, refused or dropped, and played them in `sim/lightlisting_test.go`. **Two gave that wrong answer, and both are fixed.** Nothing is left of the run to show whether it met either.

| Way | Result |
|---|---|
| The device forgets a listing that a current host has lacked for 20 s. A light device holds most versions so | **Wrong,** if the host got the version just after it answered: the comparison ended as settled. In the test the host's next comparison mended it a second later. Forgetting now sets every comparison aside |
| The parking is full and drops an item, which the host takes to be still on its way, and so leaves out of the comparison | **Wrong,** until the next routine comparison. Only a full disk had been mended. Now the sender forgets what is on its way whenever the other end's count of doubts has risen |
| An import is left to a comparison, which stalls | Right: the device stops saying "in sync" within 10 s |
| The same, while its budget is lifted, it runs out of room, it is previewed, or its host restarts, is dismissed or gains a fellow | Right |
| The author seems cut by a record that the hosts know to be void | Right. A host sends its votes ahead of any item |
| The version waited in vain for one that no peer has | The document is named as damaged, and as not the latest. `TestAVersionThatIsDamagedEverywhereHidesNoLaterOne` plays it |
| The budget evicts | By reading, it drops only blobs |
| A hint is dropped from a full table | By reading, the device has by then stopped saying "in sync", which takes one overdue hint |

Both wrong answers hid from the first form of their tests. Pausing the device made it compare again as it woke, and a small version is never counted as on its way.

## What one machine cannot show

Its peers share one clock, one disk and one kernel, and the tool imposes their links. It cannot show whether repair keeps up at the peak rate on machines that have enough CPU.
