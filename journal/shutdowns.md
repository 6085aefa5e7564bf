# Working through an internet shutdown

## The problem

A tester, which was a model, cut two laptops off from their hosts. With the default lease an edit stopped arriving after a minute, the app said "Catching up", and it was too late to lengthen the lease.
With a long lease the two synced until they moved to a hotspot. A device's port and knock differ at each address, and are told only through the space, so they never met again.

## What was built

Nothing in `internal/sync` changed. A beacon or a code only gives `dial.Service` one more address to try, and the gate and the lease decide the rest.

| Part | What it gains by itself |
|---|---|
| `preparing` | A lease of 14 days, and a note in which each device says what it has. Enough while addresses stay the same |
| `beacon` and `nearby` | Devices meet again after every address has changed. Without the found addresses, the tests of both ways fail |
| `status.obstacleOf` | Tells no internet from full hosts and from an upgrade |

## Choices

None of the losing options was built, so they have no figures.

- **Nothing answers a beacon.** The first design had 64 short tags, and a sealed reply with the port and knock. Sealing those into the beacon leaves room for 24 colleagues, and removes the second message and any question of who gets it.
- **The time is inside the seal,** not in the tag. A receiver then computes one tag for each colleague instead of three, can say that a clock is wrong, and needs only the last time that it believed in place of a list of nonces.
- **A replay is not wholly silent.** For five minutes, from the sender's own IP address, on a network that the receiver has approved, it can draw a dial from a receiver that has heard no later beacon. A challenge would end that, but would itself be an answer.
- **A network is known by its router's hardware address,** since most networks have one of a few ranges. Only Linux tells that without running a program. At first the machine's own address stood in elsewhere, but every hotspot of one make gives out the same. Such an approval now lasts for one unbroken stay.
- **Devices report in notes.** The hosts know who has fetched the lease, but to ask them needs a new message. A note costs one write for each device and scope every quarter of a lease, and only in prepared spaces of up to 500 devices.

## The trial

`experiments/shutdown/trial.py` puts three laptops in network namespaces on one bridge. It prepares a space, stops the host, renumbers and restarts all three, and approves the new network. CI does not run it. On Linux:

    go build -o /tmp/harborline ./cmd/harborline
    unshare --map-root-user --net experiments/shutdown/trial.py /tmp/harborline         # beacons
    unshare --map-root-user --net experiments/shutdown/trial.py /tmp/harborline code    # the bridge drops broadcasts

These ran on a machine that was very busy with other work.

| | |
|---|---|
| From the restart until all have all three edits, by beacons | 13.5, 6.7 and 7.8 s |
| The same from the first code | 8.9 s |
| A write saved on a colleague's laptop, by the command | 48 to 197 ms |
| A bystander's capture | 103 beacons of 1,216 bytes in the four runs. Within a run, no 6 bytes of their content repeat |
| `offline prepare`, `offline check`, `nearby connect` | 175 to 419, 156 to 278 and 63 to 109 ms |
| Preparing, approving and entering a code in the web app | 53, 59 and 43 ms |

The capture covers beacons only. Their UDP port is the same for everybody, and the connections that follow have the usual hello of a knock. Nothing was tried on macOS, on Windows or on real Wi-Fi.

`TestTenDaysApartWithRemovalsOnBothSidesAndAClockSetBack` plays ten days in the simulation. Its first form let the laptops sleep through the nights, and did not end in 200 s, because the simulation polls a sleeping peer. It now switches every machine off, and takes 4 s.

## A text in a file, which was taken out

For a space that nobody prepared, we built a file that carries one text to a colleague as their own edit. It is in `experiments/unfinished/carry-a-text.patch`.
It names versions by ID, since a hash would let its holder guess a name that was cut. Edits went both ways and merged, and an import took 148 ms for 1 KB and 3.6 s for 420 KB.

A tester, which was a model, found that it undoes redactions. Ann adds a name and exports, and Ed imports the file and redacts the name. When the hosts return, Ann's own version merges as unrelated work, and a newcomer reads the name.
An older file that is imported after a newer one also brings back what was cut between them.
The wrong guess was that only the two devices need know that their versions are the same. Every device that merges or erases must, so the imported version has to say so itself.

## What is left

- Edits that cross in the room are kept side by side, and `get` shows one of them. The background merge waits until a scope is current, which takes the hosts.
- The node redials a colleague every 10 s, or every 30 s after 64 failures, and a beacon does not hurry it.
- A recording of any age lists its sender as nearby with a wrong clock, though it draws no packet.
- A laptop that is restored from a backup has no lease, and exchanges nothing.
- Beacons use IPv4 only, and not self-assigned addresses, and a code is over 100 characters to type.
- Someone who is in a space only through a group never reports, since that would show who is in the group.
