# What a seed costs, and what rare seeds found

A seed of `TestFaultSchedules` plays 14 schedules. It took 8.0 s of a core, so 3,000 took longer than all the other checks together.

## Where the time went

The profile is of 12 seeds. To be sure that no schedule changed, we compared each one's count of events, its last instant and its next random number, before and after. All 252 were the same.

| Waste | Share before | After | Change |
|---|---|---|---|
| The watch read every write from every host's disk twice a second | 15% | 1.6% | It asks again only after the host has reported something that could cost it an item |
| Every peer checked every signature | 10% | 2% | `identity.RememberSignatures` |
| Collecting garbage | 8% | 1% | The heap may grow fivefold. A process peaks at 460 MB |
| Formatting a trace that nobody printed, and hashing frames for one test | 4% | 0 | Only when asked for |
| A large frame was copied for each of its parts | 2% | 0.6% | Once |
| The disk in memory grew by a quarter at a time | 2% | 0.7% | It doubles |

Shares are of the old total. Together a seed takes 3.9 s. What remains is flat: the archive's real files are the largest part, with an eighth.

Remembering signatures is off in a real peer, which would pay for a hash and seldom gain. It would also flatter the load tool, whose peers share processes.

## Faults

**A pump that never ended.** A link reads an item from disk when its turn comes, and relied on a failed read to mark it damaged. An erased item was never marked.
So one that a host had asked for, and that was gone or rotten by its turn, was read again without end, on a whole core. Now every failed read marks its item.
The simulation hung on it, since no time passed. It now fails after 100,000 steps at one instant.

**Storms of salvage.** About one seed in 2,000 failed to converge behind hosts of 2 Mbit/s, always for one reason. When an edit and the erasure of its base meet, every writer that is online
copies the same blobs into a salvage, each host adds a blind copy five seconds later, and an admin trims those into more. One edit of 700 KB made 7 MB of salvage, and each went to every peer.
We found it by listing the seeds that converged slowly, which are a hundred times as common as those that fail. The table is of the 57 schedules with the most salvage, out of 1,400.

| Option | Failed | Mean time to converge | Why |
|---|---|---|---|
| As it was | 1 | 10.4 s | |
| Only the author salvages while a peer is catching up (on an earlier build, with 60 schedules) | 2 or 3 | | All the others become current at once, and then storm later |
| Writers and hosts take turns by rank, 3, 5 or 8 s apart | 1, 0, 0 | 11.8 to 12.0 s | The wait costs more than the copies that it saves |
| A pushed salvage goes without its blobs, and the receiver copies its own | 1 | 11.3 s | Comparisons still send them whole. The failure was the slow answer, below |
| **The same for comparisons too** | 0 | 7.7 s | |

The last also makes an ordinary erasure cheap: no byte of the versions that stay crosses the network again. The duplicates still take room on every disk.

**A part erased from under an earlier version.** An eraser destroys the parts that have blobs which only the doomed version uses. It passed over an earlier version that it could not read just then, and so destroyed
that version's part. Usually the author or another admin salvaged it in time. It now leaves such a version's own parts, and refuses if the version may use any other.

**A slow answer settled a verdict.** A host measures the other clocks before it orders a write and a cut. One question waited over a second in a queue, the bound on that clock was as wide, and the saved write was found too late, for good.
A verdict against a write now has to hold at both ends of the bounds. Otherwise it waits for the next measurement.

**A stall wiped out a date.** A host forgot when it had heard a date each time that it woke, in case its clock had been reset. But a stall resets nothing, and only the author could tell it again.
It now keeps that moment by the monotonic clock, on which a sleep can only make a write seem later.

**The check asked too much of a new host.** It took any host that had lost no disk to know that it had not voted for a cut. One that is not yet a witness cannot know that.
The check now waits for the host's own word. Of the 566 saved writes in 120 seeds of removals, that changed the verdict on none.

## What is still near the limit

After these fixes, 4,700 seeds on two builds passed. Peers have 59 s to converge, and the slowest took:

| Time | Why | Not built |
|---|---|---|
| 58 s | A reader on 1 Mbit/s had 4.4 MB to fetch, and its only host kept that link about two thirds full | Pacing has changed since, and this was not measured again |
| 56 s | After 25 s of catching up, a device waited out the 20 s in which hosts may act on its erasure. By the code, a retry that backs off to 8 s can also delay each end of that wait | Waking at the exact moments |
| 50 s | Thinning waits 45 s for a merge, by design | |

## Seven failures in 4,300 fresh seeds of 0.7.0

Seeds from 900001 on were played at idle priority, and seed 7714016 was known. Each failure was traced by printing, after every step, how each peer stood towards the one version.

| Seed | Cause | Outcome |
|---|---|---|
| 901653 | A late version was archived under a colleague's work. The next edit looked only at memory, made no reservation, and so approved it | `document.belated` |
| 903889 | A version was archived before a lease had followed it. A start reads nothing of it, so its date was lost | `keptdates.go` |
| 902844 | A removed admin's grant was taken for the heir of a live one. The write was then judged by the end of the heir, which came first | `lastingCuts` |
| 900730 | A readmitted writer fetched her own erasure again. Others used it to place a version that lacks a part, and she was excluded from that | `holdsUpItem` |
| 901986 | Such a version was placed ahead of its parked parts, and so was announced as readable | `withoutGhosts` |
| 7714016 | The saver had compared its clock once, and then restarted. Its date is the same for a late edit, as `TestADateFromOneComparisonLooksJustLikeThatOfALateEdit` shows | The check expects a dispute there |
| 900714 | The check took a reservation against one writer for a reservation against all | The check |
| 902552 | A device listed from a host's preview, which rightly left out a write that the host had set aside | The check |

For 903889 the first try kept such versions in memory until the lease came. That made archiving wait for a lease, and failed 16 tests which expect it at once. A separate entry for the date costs nothing in the usual case.
For 7714016 a second comparison soon after each connection would narrow the doubt. It would add a message to every connection and still leave a margin, so it was not built.

## A host that leaves beside a full one

After those fixes, seeds 1 to 3,000 passed on two builds with different timing. Of about 1,000 fresh seeds on a third, 910250 failed, with hosts that retire.
A host removed itself at the instant when its fellow's disk filled. A full host may sign the next roster, and is then counted like one whose disk was lost. The leaver took that roster as confirmation, and then lost its own disk, and the fellow crashed.
So both holders of the record lost it, which the lease's assumptions rule out. But the leaver had called it confirmed while only one disk had it.

A host now takes a roster for confirmation only with the record on its own disk, and one that has resigned waits for the word of a host that stays (`outlivesItsMaker`). A full host could instead refuse to sign. But both would have promised by then, so the space would stop until it had room.

## A part that came after its version

Of 200 fresh seeds, 7420150 with erasures failed: a dismissed host never finished its hand-over. A new host had placed a version without one of its parts, on the word of an erasure that could no longer come into force.
The version was then in doubt. When the part came, nothing looked at that doubt again, so the host never gave a receipt. `partCame` now does.

## A first host that decided alone

Seeds 655, 856, 886 and 1018 failed with a removed signer. In 655, which was traced, the signer gave a removal a past without hosts, and one host that was cut off took it.
Hosts that are appointed together make a term each, and the first term has one host. Its vote was "most hosts of a term", so the record could not be judged there, while other peers had found it void.
A term now counts only if the signer's own removal had not seen it end (`Term.endedBefore`), which was already the rule for votes against. All four pass.

## A device that was never told why it is out

In 760025 a newcomer's grant rested on a late grant, which the hosts found void a second after it had joined. They then took it for a former member and sent it no votes. It took itself for a member, and so would not take their word.
A device now believes a confirmed host that an undecided grant is void, if it would be no member without it (`footingAmong`). Votes still overrule that. Sending it votes would not help, since they name records that it may not have.
A host first named such grants only in answer to a `Check`, so a device with nothing to ask about was not told. It now names them with the heads, and the answer to a `Check` no longer does.
Naming them only with its own heads failed that seed: on a new connection those go out before it has heard what the device holds.
Naming all that the device had been due as a member failed seed 991025: it told of a grant that never arrived. So a host goes only by the device's own heads. It asks for them anew when a connected member turns out to be none, and there is a void grant that its last heads lacked.
Sixteen schedules in which a removed admin lets someone in passed without any of this. The removal ends that grant by itself, so the newcomer needs no word that it is void.

## One dispute too many

In 770038 with previews, a writer who had left and come back showed two of her own versions as disputed, and nobody else did. It is the fault in [bugs/slow-judges-leave-a-dispute.md](bugs/slow-judges-leave-a-dispute.md).
The commits before and after that fix send the same frames until the later one has converged, so the fix did not merely move the timing.
