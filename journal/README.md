# Why it is built this way

Each entry has a problem, the options, the choice and what went wrong. This page gives one line for each.
The figures are the entry's own, mostly from single runs on a busy machine, and describe the code of that day. [The manual](../docs/performance.md) has today's.
An entry with no figure here was mostly decided by reasoning. The losing designs that were built are in [experiments](../experiments).

## Access and removal

| Decision | What it gained |
|---|---|
| [Every cut counts, and admins cannot cut their peers](revocation-rules.md) | Peers with the same records agree, and no later record undoes a revocation |
| [A peer sends only under a lease from most hosts](lease.md) | A bound on a cut-off host, which had served a revoked reader for 12 minutes |
| [A host proves itself at every start](proof.md) | A rolled-back disk undoes no removal. Three hosts pause 5 to 10 times as long, and a lone host waits for the admins |
| [Which faults of hosts need a person](waits-for-a-person.md) | A pact that expires was built for a power cut while one of three hosts is gone. It leaked, and was undone. Each wait that is left has a twin history in which going on would leak |
| [What became of the bugs that were listed for 0.8.0](outcomes-of-0.8.0.md) | Which are fixed, leads for the others, and what the fixes broke |
| [Promises that gained a condition](weakened-promises.md) | Which were restored, which cannot hold, and what the rest would take |
| [Trying to refute the limits](limits-tried.md) | What a second model tried against each limit of the design, the two that are choices, and designs for those that it refuted |
| [What is signed after a removal is void, by the hosts' votes](late-cuts.md) | No wrong verdict in about 58,600 states of a model, where every simpler rule had some |
| [Dated receipts order a write and its author's removal](dated-receipts.md) | None of 1,089 saved writes set aside in the simulation, against 63 of 909 |
| [A departed writer's version is in time, late or disputed](verdicts.md) | No saved write gives way to an older text in the simulation |
| [A retirement gives no access back](unjudged-removals.md) | Voters who never had the chance to see a removal cannot call it void |
| [Without hosts, stored stopwatches order a write and a removal](stopwatches.md) | No restart loses them, and no setting of a clock makes a late edit early |
| [Some saved writes stay disputed](what-stays-disputed.md) | Each looks just like a late edit to every peer that remains |
| [New terms are not a removal](new-terms.md) | Both records say what they are, so crossing removals and invitations stand |
| [A replaced host is believed by a key that it never stores](run-keys.md) | A write outlives the replacement of its cut-off host, and a seized disk backdates nothing |
| [Owners change by a record, in place](owners.md) | A detained owner can be replaced, and the space keeps its history and links |
| [A host may revoke a grant that has an end date](end-dates.md) | Access ends while the granter is offline, and the rules still have no clock |
| [Sharing again replaces the terms](changing-terms.md) | A new last day, or a lost right to invite, takes effect |
| [No single clock erases or revokes](wrong-clocks.md) | A clock that is a year fast no longer erases history |
| [Answers disregard grants to closed groups](closed-groups.md) | Nothing that is shown depends on who is in one |
| [The time of a change is in a sealed note](access-log.md) | Admins can ask who could read on a given day, and hosts learn nothing new |
| [One document is shared as a linked copy](one-document.md) | A guest reads one story, with no change to the gate or the keys |
| [A guest has only the current text](guest-has-current-text.md) | Earlier texts are kept for merging and never shown, and destroyed until the guest has joined |
| [Typing goes with a paragraph that is moved](moves-in-the-editor.md) | The typist's own tab carries the keys that the mover had not seen |
| [Comments follow their sentences](following-passages.md) | Sentences are paired first, so a move loses no comment and a new paragraph inherits none |
| [The device that made an invitation redeems it](invitations.md) | A link admits exactly one person, with no coordinator |

## Keys, sources and privacy

| Decision | What it gained |
|---|---|
| [An envelope for each reader](keys.md) | Among 30,000 readers, the write after a revocation is saved in 144 ms |
| [A horizon before a grant](horizons.md) | A newcomer cannot read what was deleted earlier |
| [Stubs for withheld items](stubs.md) | The gate keeps old public versions and old keys from a newcomer |
| [An alias for each source](aliases.md) | Hosts do not see the reporter's everyday key, for 450 KB an alias |
| [A source's home is in memory](source-machine.md) | Nothing stays on their machine, however the process ends |
| [A passphrase seals the whole home](sealed-home.md) | A copied home gives no names, graphs or IDs of spaces |
| [Finding named hosts without being seen](detours.md) | A device that was away asks for rosters through its home peer |
| [A device answers only to a knock](knocking.md) | A stranger cannot recognise a laptop by calling it |
| [Four size classes in each doubling](size-classes.md) | A host singles out 29% of known files over 2 MiB, against 65%. Large files cost 9% more |
| [A file is clean only if it is understood](metadata.md) | An unknown part gives a warning, where it passed in silence |
| [A redacted PDF is made of pictures](redacted-pages.md) | Only pixels pass, so one argument covers all that a PDF can hide |
| [One web address for a public document](gateway.md) | Two keepers name the gateway, which reads from the hosts for each request |
| [One guard for every write that reaches new readers](audience-guard.md) | No interface can skip it |
| [Outsiders ask for a byte offset](publishing.md) | A request cannot name an old version, and the host keeps no state |
| [Rations for records, and writers join heads](hostile-peers.md) | Strangers cannot add records, and a flood of heads does not stop writing |
| [The threat model lists only what cannot be defended](threat-model.md) | Five of its lines were defended instead |
| [The manual promises less than was first asked only where it must](narrowings.md) | Each such place, and why no design closes it |

## Hosts and the network

| Decision | What it gained |
|---|---|
| [Gossip, and placement by the owner's hash](directory.md) | An idle peer sends 274 B/s among 350, where heartbeats would take 1,517 |
| [A community peer asks others to dial it](reachability.md) | It knows when its port is closed, for one handshake a minute |
| [Gossip is taken only from members](admission.md) | A stranger cannot become a host |
| [Placing spaces by provider](providers.md) | Losing 40% of the peers leaves 24 of 9,000 spaces stuck in a simulated year, against 2,969 |
| [Five hosts, which replace each other](repair.md) | No space stuck or lost in five simulated years, with no owner online |
| [One numbered line of rosters](rosters.md) | Changes of hosts cannot cross. An exhaustive model found that plain Paxos forks when a host loses its disk |
| [TLS over TCP, with X25519 only](transport.md) | A handshake takes 1,312 bytes, against 3,584 |
| [TCP with BBR, and not QUIC](quic.md) | 60 of the 71 ms that QUIC gains on a hop, for a fifth of its CPU or less |

## Delivering writes

| Decision | What it gained |
|---|---|
| [One state machine under one lock](replication.md) | The whole protocol replays from a seed |
| [An item carries its blobs](items.md) | A large write resumes by ordinary comparison |
| [Fewer heartbeats, hints and questions](small-messages.md) | Hosts used 6.2 cores at the peak rate, against 8.3 |
| [The writer sends each host a copy](fan-out.md) | With the other changes of that time, p99 delivered fell from about 72 ms to between 52 and 65 |
| [One scheduler for the uplink](uplink.md) | An import at 1 Mbit/s sends 98% useful bytes, against 2% |
| [Proofs raise the uplink's estimate, and long readings lower it](estimate.md) | p99 delivered in a run's first 15 s fell from 2,647 ms to between 536 and 891 |
| [A pace below the capacity](pace.md) | With six backlogs, the last hop of a live write is 15 to 41 ms late at p99, against over 250 |
| [The steady tail](steady-tail.md) | Lost packets made 86% of the slowest deliveries, and hosts kept readers beside relays with room |
| [An uplink that suddenly becomes slower](sudden-fall.md) | The fall is found in about a second, and the median delivery after one is 0.6 s, against 3 to 9 |
| [Lost packets, and fewer marks](stalls-and-marks.md) | A backlog fills nine tenths of a lossy link, against six. Marks were not cut |
| [Second copies on slow links](second-copies.md) | Slow hosts send 1.2 times what is needed, against 1.3 to 1.4. The heaviest schedules still use most of their minute |
| [Our own pacer, or credit](pacer-or-credit.md) | Beside backlogs, live writes are 6 ms late with the pacer, and 15 to 300 with credit |
| [Other hosts and relays carry for a busy host](carriers.md) | A write reaches 90 readers in 203 ms, against 423 from one host, with no more stored copies |
| [Pieces, and a cache on each relay](delivery.md) | In the simulation the median fell from 177 to 151 ms, and a heal's p90 from 21.9 to 8.9 s |
| [Readers move between relays a few at a time](steering.md) | p99 delivered from a cold start fell from 10.1 to 2.1 s |
| [Keep a busy relay, and do not take a busy machine for a slow link](feedback.md) | The median edit in a heal took 0.5 s on one machine, against 19, but up to 9 s on another seed. With 60 ms of jitter a host uses 98% of its link, against 20% |
| [A shorter retransmission timer](packet-loss.md) | With 1% loss, p99 of a write on one hop fell from 258 to 160 ms |
| [Remove needless messages, and long holds of the lock](cpu.md) | Hosts make 72,756 socket writes in a small peak run, against 88,661, and `status` no longer holds the lock for 270 ms among 30,000 grants |
| [Ask again only after two measured round trips](overload.md) | 920 failed writes at four times the peak rate, against 14,800 |
| [A late feed passes the backlog, and a read opens only new heads](lateness.md) | The burst of a hot space delivers in 0.6 s at p99, against 1.5 s |
| [Past the limit: newest first, once, and by any uplink with room](past-the-limit.md) | A reader that trails can open any write within seconds, and a backlog leaves in 22-25 s, against 31-33 |
| [Without hosts, name each write to a few colleagues, and keep no tree](colleagues.md) | Just after every host dies, p99 is 1.3 s, against 4.5 to 7.6 s |

## Catching up

| Decision | What it gained |
|---|---|
| [A hash tree in rank order](digests.md) | Finding 100 missing versions at a new host takes 1.2 KB, against 114 KB |
| [One peer goes first with a backlog](backlogs.md) | A returning device receives 0.98 of its allowance, against 1.43 |
| [Items first, blobs after](light.md) | 30 MB is listed in 1.0 s at 5 Mbit/s, against 50.5, and a space need not fit its device |
| [A preview ahead of history](previews.md) | The first document among 100,000 versions is read in 0.29 s, against 7.0 |
| [A reader that falls behind takes writes in rounds](rounds.md) | After a burst that outran the readers, they caught up in 16 s and not in over 60 |
| [One feed, and no work for lateness](feed.md) | It replaced rounds and shedding. On slow links p99 fell from 5-16 s to 1.1-1.7 s in the simulation |
| [Live writes while the hosts catch up](heal.md) | The slowest write after a partition fell from 2-3 s to 0.5 s, but not where writes keep the latest chunks |
| [A backlog leaves by all of a space's hosts](all-hosts.md) | After a partition that left one host half of the readers, they are current in 24 s, against 47 |
| [A new write waits for no backlog](live-first.md) | Eight ways in which it did. One package now decides what is new, and backlogs together get an eighth |
| [Backlogs from colleagues' devices](neighbours.md) | Fifty newcomers catch up 15 to 50% sooner in the simulation. A heal gains nothing |
| [A space in a file](bundles.md) | It is one side of the usual conversation, written through the gate |
| [Stable paths](stable-paths.md) | A reader keeps its source until that fails or refuses. It replaced steering by the second |
| [What many quiet spaces cost](quiet-spaces.md) | Deadlines in place of scans save 4% of the CPU. Wake-ups cost far more |
| [Rounds of writes, and calls that the scheduler does not hear of](wake-ups.md) | Hosts take 11% less CPU at the peak, and an idle peer wakes half as often. Both aims are missed |
| [What a delivery still costs](costs-left.md) | Over 7,500 spaces it now keeps up, at 1.2 times the first version's CPU and 1.8 times its memory. Each missed target has its limit |
| [Other figures](other-figures.md) | The lease, large spaces, suspensions, search, and the evidence for long delays |
| [Messages that carry no document](upkeep.md) | Five hosts sent 56 messages for a write. What was tried first |
| [One heartbeat for each link, and silent standbys](heartbeats.md) | The hosts send 27 packets for a write in place of 38. Why an idle device cannot reach 100 KB an hour |
| [Devices pull what a full host cannot push](healing.md) | p99 delivered in a heal fell from 6.7 and 9.7 s to 1.6 and 2.7 |
| [One table of wants, and urgency follows the item](wants.md) | An edit during a 40 MB join is whole on its last reader in 0.09 s in the simulation, against 14.2 |
| [Wait on evidence before refusing](refusals.md) | A device no longer denies a space that is on its way |

## Storage

| Decision | What it gained |
|---|---|
| [A segment log, and not Pebble](store.md) | Four to nine times the speed in bulk, and 5 KB for an idle store against 570 |
| [An erasure amends the index](amended-indexes.md) | Erasing an entry from a full segment moves 105 KB, against 35 MB |
| [A device rests a host that it can spare](redials.md) | Dials of a dead host fall from 53 to 15 a second for 72 devices |
| [Fewer disk requests for each write](disk-tail.md) | 6,384 fsyncs a second at three times the peak rate, against 8,311 |
| [Old versions' index is on disk](archive.md) | A host with 7.7 million thinned saves starts in 0.5 s and idles at 43 MB |
| [Remove the costs that grew with a space's past](old-spaces.md) | A save at 50,000 versions takes 2 ms, against 156. A first read after 2,000 removals takes 3.0 s, against 37.7 |
| [Erasures are items, and typing is thinned](erasing.md) | A file can be taken back, and 9,600 saves leave 0.53 MB, against 54 |
| [Manifests in pages that end by content](manifests.md) | An edit of a 10 MB file sends 21 KB at the median |
| [Compress, cut around edits, and store no differences](sending-less.md) | 30 KB of text travels at 33 to 50% of its size, against 105% |

## Working with documents

| Decision | What it gained |
|---|---|
| [A copy's link is kept in the space](links-in-the-space.md) | A late redaction reaches a copy while its maker is off, and blanks only the passage that was redacted |
| [Of two moves, one stands](one-move-stands.md) | The other copy ends as if it had moved there too, so nothing has to keep two copies in step |
| [One check of every merge](last-check.md) | No word that either side has ever cut comes back, for more clashes |
| [Prose merges word by word, and asks](merging-by-words.md) | Ordinary edits are never blanked or pushed out, for a question whenever a word that was taken out is back. It replaces the entries beside it for prose |
| [No guess rewrites prose](merging-without-guesses.md) | No splice and no blank by guess, and a name is asked about in other forms and places, for clashes of a whole sentence |
| [Texts merge by paragraphs](merging.md) | No merge makes a sentence that nobody wrote, for two to three times the conflicts of merging by sentences |
| [Taking words away wins](removed-words.md) | No offline work undoes a cut, a deletion or an erasure, for more to review and 1 µs on an edit |
| [An undecided file reaches nobody new](undecided-files.md) | A clash of files that cannot be merged leaks no removal, for one decision by a person |
| [The peer joins typing as an editor does](joining-in-the-peer.md) | A stalled page costs time and garbles nothing, for a small reader of Yjs updates |
| [Plain text, with Yjs updates beside it](web-editor.md) | People type together and lose nothing, and other programs still read a plain file |
| [The inbox is worked out when it is asked for](inbox.md) | It costs a delivery nothing, and an erasure has nothing to find |
| [Comments are a second resource](comments.md) | They are sealed, can be erased, and are in no copy |
| [The first search index, in memory](search.md) | Erasing a document from it takes 0.07 ms, against 3.5 s on disk |
| [A leak is taken apart outside the browser](reading-a-leak.md) | Only text, cells and lists of parts reach the page |
| [A file is read only if every part is](wholly-read.md) | What search does not understand is counted. The guard still compares wordings alone |
| [Three costs of a large space](a-large-leak.md) | Imports remember histories, reads share the guard's write, and a large index stays |
| [A file is an edit of the version that it came from](folders.md) | One form of conflict, and one conflict copy for all peers |
| [A file is judged by what it would bring back](bringing-back.md) | One question for folders and imports, and no hash of an erased file |
| [A folder records what it is about to do](folder-crash.md) | A crash neither repeats a word nor brings back a name that was cut |
| [A folder asks whether a file is open, and matches all renames at once](folders-beside-programs.md) | Renaming 200,000 files loses no history, against about 148,000 |
| [The first run is a page of the web app](first-run.md) | A newcomer needs no terminal |
| [A returning device settles its own work](own-work-first.md) | Offline edits wait for the catch-up, and are made again after a move or an erasure |
| [A redaction goes by IDs and places](redacting.md) | One yes clears a story, its history and its copies, and no word is stored |
| [Two leaks that need absent knowledge](nobody-there-to-know.md) | What can and cannot be done about work that outruns a move, and a copy whose two ends nobody online holds |
| [A repair hides what it replaces](hiding-what-a-repair-replaces.md) | Readers of a copy are no longer shown the versions that a late redaction has replaced. Their keys stay |

## The program

| Decision | What it gained |
|---|---|
| [A struct for each job](shape.md) | `peer.Peer` went from 442 methods to 56 |
| [JSON lines, then raw bytes](api.md) | An event with an 11 KB chunk takes about 7 µs, against 136 or more in base64 |
| [Tune the collector, and return idle memory](single-peer-speed.md) | A full host rests at 237 MB, against 368 |
| [Cache verified chains, and expand the keys of regular signers](signatures.md) | A repeated chain takes 0.25 µs, against about 70. A signature takes half as long |
| [Less work on the path of a write](device-path.md) | An edit reaches 19 devices in 6.8 ms, against 9.6. A first save with a long history takes 48 ms, against 2,100 |
| [Bridges: mutual TLS inside a WebSocket](bridges.md) | A laptop that may use only port 443 saves 0.8 s after its start |
| [The peer in a browser](phones.md) | A phone is a real device, and its stolen key opens only the spaces that were chosen for it |
| [A library must gain on the main job](dependencies.md) | Signatures and the client need only the standard library |
| [Taking the history out of `replicate`](splitting-replicate.md) | A script on `go/types` moved a quarter of the package, with equal transcripts. The wall has 87 methods, where a study had guessed 13 |

## Measuring and checking

| Entry | What it gave |
|---|---|
| [Every process plays the workload from the seed](load-tool.md) | Runs on 1,000 machines with no coordinator |
| [The checker judges afterwards, from a mapped log](checker.md) | Every send is recorded, for 126 ns an event, and survives a kill |
| [The promises, checked from outside](promise-check.md) | Two leaks found and fixed, three faults still open, and a list of what no record covers |
| [Capped links inside the load tool](links.md) | The tail was traced to fan-out: 188 of the slowest writes' 318 ms |
| [Cheaper links in the load tool, and a control](cheap-links.md) | A bare tree of relays takes half the CPU. A collapse at the start was traced to uplinks measured before they were capped |
| [The baseline](baseline.md) | A fixed commit, with which later versions take turns |
| [Climbing to 1,000 machines](scale.md) | Three faults of scale: placement, handshakes and adopting a large space |
| [Runs on real links](real-links.md) | Faults that one machine hid, such as a dial that slept through a heal |
| [A quarter of the network](quarter-network.md) | Where the time goes on 163 machines, at the peak rate and past it |
| [Large and old spaces](large-spaces.md) | A newcomer's first document among 200,000 versions takes 0.1 s, against 8.5 or more |
| [Faults that load runs showed](faults-under-load.md) | Wrongly current answers in a simulated burst went from 7 of 40 seeds to 0 of 60 |
| [A second model of the rules, and fresh seeds](second-model.md) | It showed that one host with three devices could appoint another. Fresh seeds found seven more faults |
| [What a seed costs, and what rare seeds found](seeds.md) | A seed takes 3.9 s, against 8.0 |
| [Tests that a busy machine cannot fail, and costs that CI counts](ci.md) | A test of whole peers takes 0.3 s in virtual time, and a rise of 5% in a count fails CI |
| [Tests that fail by chance](chance-failures.md) | Crowding the cores finds races at a fraction of the race detector's cost, and showed one fault of the product |
| [Benchmarks of delivery in the simulation](delivery-benchmarks.md) | A slow start, burst, heal or flood of grants replays exactly, in under a minute on one core |
| [Records and keys travel once](records-once.md) | 30,000 grants reach everyone in 8 s, where they took 60 |
| [Counting every disk of a run on many machines](stock.md) | Sketches of under a byte a version; members are questioned at once |
| [Wide spaces](wide-spaces.md) | Edits pass a flood of grants, and envelopes travel packed |
| [Putting the new delivery together](rebuild.md) | In the simulation a burst is delivered in 0.1 s and not in 8 to 12. Parts that passed alone failed together |
| [Several busy spaces on the same relays](shared-relays.md) | Readers stay in place, idle relays get used, and failover is sooner. Bursts in one space pay for it |
| [A hot space on a machine that is short of CPU](hot-space.md) | Keeping concurrent versions open saves over a quarter of the devices' CPU |
| [Timing this version on fast links](fast-links.md) | The peak rate misses its targets, as in the last release. A hot space is slower than in the first version |
| [Devices' memory](device-memory.md) | Keeping only new versions and leading heads takes 16 to 44% off the heap in a hot space |
| [Damage](damage.md) | A space that has lost a record stays closed until it is back. Each kind of entry is damaged in turn, and compared with a sound twin |
| [The guard's record of downloads is a log](handouts.md) | It has no cap, and exporting 20,000 files takes 4.2 s against 8.2 |
| [The search index is sealed batches on the disk](search-on-disk.md) | A start reads no document again, and an erasure rewrites only the batches that need it. Tesseract runs under Landlock |
| [Text goes to new readers through one door](one-door.md) | It compares versions and no words. Copies and moves to more readers now need the hosts |
| [Members, teams and suspension](members.md) | Hosts bring suspensions in with the keepers' proof, and a team's leads pass its access on. Compared with groups as principals |
| [Volunteers host for members](hosting-for-members.md) | A source's space gets in by a blind token, and an old space by a fellow host's word |
| [The rebuilt delivery on separate machines](climb.md) | What the largest spaces do at their full rate, on real links |
| [Where the time goes, on the whole network](where-the-time-goes.md) | What 350 community peers and 60,000 devices wait for, beside what their hardware allows |
| [An uplink that falls behind says so](strain.md) | It ends a standing overload in a test, and gained nothing in alternating runs, so it is not in the product |
| [Why new writes wait after a heal](heal-at-a-tenth.md) | Hosts' backlogs pass a write that is once late. Four changes were tried, and none went in |
| [Upgrading a network in use](upgrades.md) | Levels in the certificate, raises, parking, and releases that peers pass on |
| [Working through an internet shutdown](shutdowns.md) | A beacon that nothing answers, and a code. A text in a file undid redactions. Three renumbered laptops met in 7 to 14 s |
| [What each release cost](costs-of-releases.md) | The waits, questions and room that its fixes added, and the promises that it narrowed |
| [Figures of earlier versions](earlier-figures.md) | The whole network, long histories and folders, as they were last timed |

## Bugs

[bugs/](bugs) has a file for each bug: who found it, how it showed, its cause, its fix and its test. The testers were models.
