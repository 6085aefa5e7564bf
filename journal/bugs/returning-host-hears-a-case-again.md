# A host that came back disputed an edit that had been found late

**Found by** a model tester's run of `episode_check.py` with seed 91619, and traced in a second run.

**Cause.** A cut-off host took a removed writer's edit, was dismissed, and restarted. It then showed its date without its own reading, as it must, and the hosts found the edit late.
A verdict names a date by its readings. So when that host was appointed again, it took its whole date for unheard. It lacked the other hosts' votes for the cut, and signed a dispute, which outweighs any other verdict.

**Fix.** A verdict on the date as it was shown counts for the whole date.

**Test.** `TestAHostThatIsBackDoesNotHearAgainWhatItShowedWhileDismissed`, which fails without the fix.

## Why it lacked the votes

A host asks once on each connection, and the request stands. But between its grant and the roster, a returning host is a mere member. The others answered it once, as they would a device, and forgot the request.
It never asked again, so it got no more votes on those connections. Two of 128 simulated returns lost both ways, and others lost one.

Now a request is never forgotten, and counts whenever its maker is a host. A peer also asks anew when it becomes one. The sender keeps apart the latest vote that the other end has, and the one up to which it lacks none.
`TestAHostGetsEveryVoteHoweverItsAppointmentReachesIt` fails without that.

## Two more ways to dispute a late edit

A later run of that seed disputed an edit from 3 s after a removal. Two hosts had just restarted, which I took for the cause. But the allowance for drift was only 1 s, and 300 simulated runs with those restarts disputed nothing.
With a host replaced during the partition, as the driver brings about, 107 of 300 did.

| Runs | Cause | Fix | Test |
|---|---|---|---|
| 104 | The saver got its lease from the new host, and ruled before it had reached a voter | It waits its 5 s for every voter that is still a host, in reach or not | `TestASaverThatFirstReachesANewHostWaitsForOneThatVoted` |
| 3 | The saver was dismissed, and had handed over through a device and erased its copy before it reached a host. It showed its word with no date, and took its date for needless | A hand-over shows the dates of what it hands over | `TestADismissedSaverShowsItsDateAfterHandingOverToDevices` |

None of 700 runs disputes the edit now. The real run's logs do not show which it was, if either. The first fix delays a dispute by 5 s while a voter is down.
