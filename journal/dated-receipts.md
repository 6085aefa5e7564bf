# Did the write come before the removal?

## The problem

A removed writer can sign anything and call it old, so their versions need someone else's word. That word used to be "I got it while I held a lease".
It was wrong in both directions. A host keeps its lease for most of a minute after it is cut off, so an edit made after a confirmed removal became the current text.
And a write that was saved in good time was set aside if its host had no lease, lost its disk, or had no room for the vouch when the cut came.

No message connects a write on one side of a partition with a removal on the other. Only time can order them.

## What was chosen

The verdict is still a vouch, so which version is current is still a function of the items and the records, and stored vouches mean what they meant. What changed is when a peer signs one.

1. It held the item before a lease *began* that did not bring the cut. That needs no clock. It is one position in the log for each cut, in place of a flag on each item.
2. Otherwise, a date by a live host or writer is earlier than the hosts' votes for the cut.

Vouching is no longer done once, at the cut. It is done whenever something is in time and has no support, so a full disk or a crash only delays it.

## Options for the dates

| Option | Why not, or why |
|---|---|
| Call a write saved only under a lease | Nothing is saved while most hosts are down, and it does not stop the late edit |
| Compare wall clocks | A host whose clock is slow makes every late edit early |
| Pass the cut's age along with it | A frame can wait in a socket for the length of a partition, so the age is too small. It also dies with the host's disk |
| One agreed time for the space, such as the hosts' median | It jumps when the hosts change, and a side that is cut off does not hear of that |
| A fixed margin of 3%, as the lease has | After a minute apart that is 2 to 4 s. People write and are removed closer than that, and real clocks are 300 times better |
| The author's clock in each message | How wrong a clock is tells who the device is, and would tie a source's alias to its owner. Only a duration is sent |
| **A reading of each host's clock, set against that host's vote** | A clock that is steadily wrong cancels out. A second comparison after the cut shows a reset |

## What the model and the schedules found

The model is `clocks/judge_test.go`: three hosts and an author, of which one clock is off, drifts, is reset, or is reset and put right, or the author lies.

- I began with "most hosts voted after the write". A voter that restarts with a fast clock, and is put right before the partition heals, then makes a majority with the host that was cut off.
  No comparison can see that. So one earlier vote now outweighs the rest, and the rule became shorter. The price is the last seconds of work before a removal that had long sat on one host.
- Strict bounds, with a whole round trip on each side, sent to review a write that was saved 20 ms before its removal. The shortest round trip seen is now taken to be as long each way.
- A receipt that had been judged late came out early minutes afterwards, as drift spoiled the second comparison. That may now overrule the first only by more than drift explains.
- Hosts that were appointed after the cut vote late, and outvoted those that had confirmed it. They are left out, and a majority of the rest must then be strict.
- A vote that is a host's first *in this book* need not be its first: the latest can arrive ahead of the others, and a restored host votes again. A vote now names the one before it, and its store.
  Leaving out all such votes set saved writes aside where one host was new and another wiped. They count once every host has been heard.
- A wrong guess: that the author need keep nothing once every host has the write. With one host, that is the very disk that may be lost.

## What thousands of seeds found

The 329 seeds below were too few. In 1,000 seeds of every schedule, 11 set a saved write aside and 5 let a late edit count.

- **Late edits counted** mostly for one reason. The voters were the present hosts and any dismissed one whose vote was here. So when a host confirmed a cut and was then dismissed,
  the one that had been cut off was half of two, and no vote spoke against it. The voters now come from the records alone (`Graph.HostingAt`), and no verdict relies on a vote having arrived.
- An erasure vouched for the heads of its document, on a device that had not yet set a late edit aside.
- A vote was not on the disk when its cut was confirmed. After a crash the host voted again, and that looked like its first. Confirming a cut now costs each host a second fsync.
- A peer that had asked a host the time only once took its own drift to be nil. I assumed the worst drift, first for every date and then for most. On real processes with one clock, that sent to review
  a write saved a moment before its removal, which no schedule had caught. Dates keep the likely drift, and now count only if a second comparison or the claim agrees, which errs the other way.
  An author who lies about the claim can still gain the drift that the saver had not seen.
- A wiped host's new vote counted although another vote could not be ordered. A host that was dismissed and appointed again was believed about the time between.
- **Saved writes were set aside** by a rule that later votes must outnumber those that cannot be ordered. With three hosts it never applied, so the model had never tested it, and it protected nothing that three hosts do not lack too.
- I tried letting a dismissed host's vote, which seems earlier only by its face, be ignored. A seed with a wrong date then let a late edit count. It still holds a verdict up.
- I tried excusing a second comparison that disagrees by no more than drift. The model at once found a late write that it let through.
- A dismissed host's clock cannot be compared again, so its vote could never be ordered, and that kept a new host's vote from counting (seeds 1150 and 1241).
  For a while it did not if the date's own reading put it clearly later. That let a late edit count if one voter had lost its disk, and the other's clock had gained unseen.
  The two histories look the same, so the write goes to review again. The check had been wrong to call a new host's first vote sure.
- The rest cannot be known, and the check had not said so: most voters gone, a clock set and set back, the date lost at both ends. `sim/knowable_test.go` now works that out from what really happened.

- The only host's clock, set ahead for one run and then put back, made a late edit early, and no comparison could see it. Votes and readings now name their run, for 4 bytes each.
- The check asked only about a write's first saver, so it excused a write that every host had held for minutes. It now asks each host that had it, and the remover, and knows that a lease needs no clock.
  On 150 seeds with removals and a wrong clock it excused 416 of 697 saved writes before, and 186 of 702 after. It at once found a receipt that was dropped because its signer's appointment was still pending.
  Few excused writes are really set aside: 57 of 5,255 saved writes, in 200 seeds of most schedules. In a smaller sample, most had a saver that was dismissed or removed.

Two excuses have since gone: the check asks every writer that had a write, and a host that was replaced before it had heard of the cut. The others stay, and were not all tried.

The remover does not date the cut. [W6](bugs/W6-saved-write-outlives-its-hosts.md) says what replaced that plan, and [W10](bugs/W10-crossing-removals.md) how its word is used where cuts cross.

## Results

From the schedules "with removals and a wrong clock" of `TestFaultSchedules`. The check leaves out the cases that [the lease's page](../docs/reference/lease.md#a-removed-writers-work) lists as unknowable.

| | Seeds | Saved before the removal | Of those, set aside | Signed after the confirmation | Of those, current |
|---|---|---|---|---|---|
| 0.3.0, under an earlier check whose margin had no term for drift | 200 | 909 | 63 | 267 | 25 |
| Now | 329 | 1,089 | 0 | 430 | 0 |

A batch of receipts costs one signature, about 35 µs on a busy shared core, and one frame of 153 bytes with three hosts (`BenchmarkSignDated`). It adds no round trip and no fsync.
A host stores 67 bytes more with each version, and the author one entry until the write is replicated.
With `harborline-bench --parts load` at 100 writes a second on loopback, twice each on a busy machine, a write was saved after 4.33 and 4.42 ms at the median before, and 4.42 and 4.50 ms now.
At 500 a second that machine's noise hid everything.

## Left open

A colleague who builds on a late edit while both are cut off makes it part of their own version. So does an admin who removes its author a second time while it is on their screen.
That is also so if the colleague's device only merged it, unattended. Two remedies were weighed and not built. Merging only under a later lease stops folders from converging while the hosts are out of reach.
Marking a merge so that it lends its parents no support would be right, but changes how every peer, the archive and previews work out the current version.
A host that has been dismissed is believed only in the case that W6 gives, though it is probably honest: it could sign any date.

## The rules in full

Vouches and verdicts are items, so peers agree, and a restart changes none of them. In a large space, receipts that only repeat others share one verdict, or get none if they are late beyond all drift.

3. It is a host, and a **dated receipt** is older than most hosts' votes for the cut. The receipt must be by a host or a writer who still is one, or by a host that the others replaced, and had not heard from since the cut. That host must sign with a key from its memory, which they had before the cut.
4. It is the only host, had the version before the cut, and has run since it first voted for that. A remover keeps a lone host's vote, and gives it back after a rollback.

A peer that stores a version dates it by each host's clock, and gives the author a signed copy. After a cut, both show it to the hosts.
So does a host that is leaving, which can sign no verdict itself.
A date is compared with a vote by the same clock, so clocks need not agree. If it is clearly later, the version is late. If the two are too close, a clock was reset, votes are lost or the signer has been removed too, it is disputed. Before it disputes one, a host waits up to 5 s to hear from the other voters. A vote that comes later can still show it to be in time.
A date allows for any steady drift up to the lease's 3%, and for delay that is all one way.
If the peer had never compared its clock with a voter's, the two may have drifted since. The judging host allows for the drift that it has seen. If it has not compared both since before the vote, it adds a fifteenth of the time from the vote until it had.
