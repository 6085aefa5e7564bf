# A host whose snapshot was rolled back serves a removed person

This is open. **Found by** the project's journal, and shown by e2e/known/rolled_back_host.py.

**How it shows.** Of hosts A, B and C, C is down while A and B confirm a removal. A is put back to a snapshot, B goes down and C returns. A and C are a majority, and serve the removed reader.

**Why no fix covers it.** Take a second history, in which A is simply switched off at the snapshot, C is down by then, and nobody is removed. When A and C start, their disks and all that they can hear are the same in both.
In the second they must serve, since two of three hosts are up. A lone host has nobody to ask at all.

| Option | What it gives |
|---|---|
| Ask the others at every start | A host does so now: it serves only once a majority has given it all their records, and takes the removal from any peer that has it |
| Count no host after a start until it has heard from one in every majority, as after a restore | Safe. But with one of three hosts down, any restart of another stops the space until the first is back, and a lone host waits for an admin after every start. When tried, `TestAllHostsRestartAtOnce` and two more of the simulation failed |
| Each host remembers how far the others' stores had got | It would catch a rollback if C had met A since the snapshot, and not otherwise. It needs a new message and a write on every host for every other. Not built |

The script is a milder case than that: its snapshot is made by setting the files aside, and C has to meet the copy that goes on in their place.

The operator can tell what the program cannot, so the manual has them delete `store/log/control`. The script's control shows that this holds.
