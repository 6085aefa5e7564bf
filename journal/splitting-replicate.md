# Taking the history out of `replicate`

## The problem

`replicate` had 35,158 lines in 192 files, and nearly every part had a pointer to its space, and so to everything else.
A rule about erasing could walk the channels, and delivery could assign to an order. Only whole simulations could test either.
A study of the coupling found two knots: the index, judging and erasing in one, and sending and intake in the other. The wall belongs between them.

The target was 18,000 lines. **It was missed.**

## What was done

| Step | Lines left | How |
|---|---|---|
| Separate what decides from what talks to peers | 35,347 | About 60 edits by hand, inside the package |
| `collect`, `pace`, `layout` and `observe` | 35,173 | By script. Both sides of the wall need them |
| `history` | 25,888 | By script |
| `terms`, `ration`, `expiry` and `parking` | 25,434 | By hand. Their state is private, and what they need is passed to each call |

The script resolves every name with `go/types`. It moves declarations, exports just the names that the other side uses, turns a method
that stays behind into a function, and splits `space` and `Node` in two. For each way out of the moved code it needs one line of
configuration, and it writes the interface and its adapter from that. Run on a branch, it converts that branch, so work in progress was carried over.
It is of no use after the move, and is not in the repository.

The digests of `-transcripts` were equal before and after: 68 of four seeds, and 286 of the short tests about erasing, judging, archiving and blobs.
For the four small packages they were equal too: 68 of four seeds, and 189 of the tests about dates, leases and parked items.
No count of `TestCosts` rose past its 5%. The digests cover frames and their times, and not locking or bytes on disk.

## Wrong guesses

- **The wall is wide.** The study expected three interfaces with 13 methods. The move left four with 87, and two more for reading the store and the archive.
  Most are one line. Merging them into a few calls, such as one `Changed` for all withdrawals, would change the order of effects, and so could not be proved by transcripts.
- **So is the way in.** About 550 of the package's 1,250 names are exported, since delivery reads entries field by field. Some fields are still assigned from outside.
  The compiler now lists those, and they can be narrowed one at a time.
- **A small part gives little.** The four together took only 500 lines out, since asking, timing and sending stay behind.
- **The move took 9,300 lines, not 11,000.** Hand-overs, the handlers of messages about evidence and remnants, and the fetching of blobs all talk to peers, and stayed.

## Options that lost

| Option | Why not |
|---|---|
| Move the graph, the clock and `host` into `history`, as fields | It saves three interface calls, but `history` would own state that it must never change |
| Give `history` an interface for a peer, and let it walk them | An iterator through an interface allocates at each tick, and the rules would still know of channels. Each walk became a named question instead, such as `HeardSince` |
| Leave the methods of `Eraser` and `Reader` in `replicate`, since they take the lock | Nearly every field of an order and a ghost would have had to be exported |
| Rename the events and errors in the 47 packages that use them | `names.go` has aliases instead, so the layers above still need one package |

## What is left

`spaceOf` leads from a history back to its space, through the adapter. Functions such as `tickKeys(sc)` use it, and should become methods of `space`.
Getting under 18,000 lines takes the disk, confirming, votes and elections, and also previews and the choice of peers.
Those need new designs and not a move, since each would otherwise get a wall as wide as this one.

## The parts that remain

| Job | On a channel | In a space |
|---|---|---|
| Exchanging records | `admission`, `recordFlow` | `rations`, `recordTurn` |
| Votes, and records that came too late | `voteFlow` | `voting`, `lateRecords`, `review` |
| The lease, and confirming cuts | `channelLease`, `checks` | `standing`, `pendingRecords`, `tightenings`, `expiries` |
| Parking a space that has later rules | | `outdated` |
| Changing hosts | `lineage` | `council`, `elections` |
| Choosing peers | `feed` | `routes`, `unchecked`, `steering` |
| Taking items in | `intake`, `promises` | `parker`, `room` |
| Asking for what is missing | | `asking`, `backfill` |
| Sending items | `sendQueue`, `hinter`, `lagging`, `pushBack`, `keyRequests` | `pushedLately` |
| Keeping up a link (its `heart`, `liveness` and `renewal`) | | |
| Passing on a live write in pieces (`stream.go`) | | `streams` |
| Relaying writes, and backlogs from the cache (`forward.go`) | `forwarding` | `relayer` |
| Catching up | `comparisons`, `backlog` and its `previewer` | `previews` |
| Passing writes among colleagues | | `swarm` |
| Backlogs from other devices | | `neighbours`, and the node's `lending` |
| Knowing that a write is saved | `receipts` | `outbox`, `inquiries` |
| Repairing [damage](../docs/reference/store.md) | | `loader`, `damage` |
| Handing over a lost scope, and erased items that others need | `remnants`, `salvage.go` | `handOver` |
| Second opinions on the date | `channelClock` | `ages` |

Each `space` embeds a `history.Space`, which has its items, judges a removed writer's work and carries out erasures. It cannot see a channel or the disk.
`history/outside.go` lists all that it may ask of the node, and `replicate/history.go` answers.

Saving and keys ask things of delivery through `delivery.go`, and `progress.go` has its report of how far it has got. They do not touch its queues.
