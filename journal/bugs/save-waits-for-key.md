# L4: after a removal, a save to the device's own disk took 22 s

- **Found by** a model tester of the limits. The release before took 5 s.
- **How it showed.** A space had 110 readers, and the remover went offline before her new key had left. A writer with a long backlog on a slow line then could not save.
- **Cause.** A writer who is catching up cannot tell that there is no key, so [it waited](../lateness.md#keys-once-more) until it had caught up, or for 20 s. But it can tell: a host sends keys ahead of a backlog.
- **Fix.** It waits its usual time. The next version that comes after that shows that no key is ahead of it, and the writer makes one. While nothing comes, it waits as before.
- **Not chosen.** Going back to a cap of 5 s would let a returning crowd make keys again while its hosts are too busy to compare. Dropping only the wait for the backlog would have left 4 s of allowance for lateness, which here was the backlog's own doing.
- **Test.** `TestASaveAfterARemovalWaitsForNoBacklog`: 0.7 s with the key lost, and no second key if it is there. In the case, the slowest save went from 22 s (two runs) to 3.0 s (two runs), which is also what it takes with no removal.
- **Cost.** Each arriving version reads the clock once more, in a scope that has seen a removal since the start. A backlog of over 16,384 items that has no preview goes in the order of its writing, so that writer may make a key though one exists. It did so before too, after 20 s. The wide space was not run again under load.
