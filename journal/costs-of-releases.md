# What each release cost

Each entry is as it stood at that release. Later releases lifted some of these costs, and the manual has those that remain.

## 0.7.0: what the fixes cost

- A request that gives text to new readers takes one exchange with the hosts. Offline, it waits 10 s and refuses. An offline publication or update stays private, and is dropped if anyone else has changed the story.
- While a guest may write, a writer's copy to more readers needs an admin's device online. Without `--yes`, an import can need as much temporary room again. A guest cannot edit a conflict copy.
- More merges end in a clash, and a conflict copy appears 3 to 5 s after the last key. Deleting or rewording a colleague's new passage in a synced folder takes one answer. A reworded word can show as `[...]` after an erasure or rival moves, and so can a name that was changed while its story moved to more readers.
- A writer's `get` can wait 9 s for a join, and a reader's can give a version that `log` does not list yet. A document that was edited on top of a late edit has no text until a writer's device has made that change again.
- In simulated faults, 53 of 9,077 saved writes of removed writers are disputed, where 48 of 8,882 were (seeds 700001 to 700096). The running process of a host that was replaced for its silence [is believed about that time](../docs/threat-model.md).
- A lone host that was stopped for over 15 s needs an owner's device. Hosts keep 8 MB free, may pass a quota by as much to erase, and read a whole space when one of them leaves it.
- Without a proxy, your mail or a space waits while only a source's host has it, or only a new peer that no other can carry the call to. Most traffic of a `--space` device passes a second community peer.
- Of 47 ordinary PDFs, 35 are published with no question, where 39 were. So are 15 of 24 presentations, where 17 were.
- A device whose disk has lost entries gives no current text until it has been in sync, or the loss is accepted. A peer does not start if `network/members` is damaged, or if its list of sources' spaces is lost and cannot be made again. A passphrase cannot be removed while a file with no other copy is damaged.
- New contacts are refused after about 1,900. A phone cannot keep a space off itself.
- Each record takes 4 KiB more on its signer's disk, and each removal on a host's. A large request that has waited a minute for memory fails as `unavailable`.
- Search counts a file with a logo, or a PDF in Arabic, Hebrew, Thai or an Indic script, as not wholly read. The viewer lists a message's headers by name.
- In `hot-space.json` at 40 ms, CPU time is 3% higher than in 0.6.0. The p99 of saves is 290 ms against 191, and that of deliveries 548 ms against 576. Those are the medians of [three runs each](bugs/a-burst-is-slower-after-the-fixes.md) on 32 cores.

## 0.6.0: promises that are narrower

| In 0.5.0 | In this version | Why |
|---|---|---|
| Edits made apart to different sentences merged | They merge only in different paragraphs. Otherwise one becomes a conflict copy, and nothing is lost | No rule finds every sentence's end, so a merge could mix two changes to one |
| An edit won over a concurrent deletion | The deletion wins, also over a move or a new group. The edit waits under **To review** and `set-aside`, and accepting it brings the document back | What was deleted for a source's sake must not return unasked |
| A write that was saved before its author's removal stayed the document | If nobody can tell which came first, it is [disputed](../docs/reporters/removing.md#their-last-edits). It is kept, but `get` fails with `conflict` until a writer accepts or declines it | A guess could show a late edit, or the text from before a redaction |
| Search stored no word | It keeps an encrypted index on the disk, which whoever has the home and any passphrase can read. Erased words leave it within seconds, or after a crash at the next start | Otherwise each start has to read every document again |
| A peer sent content only when it had every access record that the receiver had announced | A new write can pass a long run of grants at the end of those. It never passes a removal | Grants take nothing away, and thousands of them held up every edit |

## 0.6.0: what it costs

| Area | Cost |
|---|---|
| Editing | More conflict copies, and more to review. An open editor loses its undo after nine `put`s in a row |
| Synced folders | Once a colleague has removed a picture, PDF or recording, each later batch of those needs an answer. After a file whose words cannot be read, so does each text that gains words, for a day or more. A batch of PDFs takes about 5 s longer, and a first sync of many small files up to 29% longer |
| Restarts | A restarted host delivers nothing while it waits. With one of three hosts gone, a crash of another stops delivery and repair until `host release`. A space with one host [is paused far more often](proof.md). A host can take 5 s longer to stop |
| Changes of hosts | Half of the hosts no longer suffice. If one of two is gone for good, use `host replace` |
| Removals | The first write after one takes up to twice as long in a scope of under 100 readers, and can wait half a second among 600 to 2,000 devices. A former member's device keeps its copy until a host has room for what only devices had |
| Delivery | At the peak rate, hosts use 11 to 14% more CPU. In the largest spaces, devices use 12% more memory. In a small space, the backlog after a partition can take 40% longer. A device in a busy space pings its host after each lull, and a host that is behind gets more small messages. On a slow uplink, one space's new writes can hold up another's backlog for 1 s. The first write that was made offline is saved one fsync later |
| No lease | A space whose lease is `none` takes a guest's edit only with most hosts in reach |
| Publishing | A PDF takes seconds longer. A follower takes a withdrawal only once it is confirmed |
| Disk | The search index takes over half as much as the text, outside the budget. Each version that is read costs 200 bytes for good. A first download, and each update of a folder's index, take one more fsync. Each access record is stored twice, and a public document up to twice more for each admin without history |
| Memory | Indexes of paths may take 128 MB, and remembered histories 100 MB each for folders and imports. In a load run of a very busy space, devices [took twice as much](hot-space.md#against-the-release). [A later change](device-memory.md) saved 16 to 44% of their heap in a smaller run, for up to an eighth more CPU under light load |
| Privacy | Whoever serves the phone app can take a phone's keys. A bridge sees which community peers a device calls. Home peers see when you mark something as read. A host can tell that a document replaced a deleted one. Spaces whose hosts share a provider may move, and each new host sees who belongs. In a small network, your sources' spaces tend to share hosts |
| Erasing | A folder's index keeps the lengths of some sentences of an erased file. To someone who has the disk and the whole text, they confirm that it was there |

## 0.5.0: what the fixes cost

Under `peak.json` at scale 0.3 for 15 s, on a 32-core virtual machine that ran nothing else, three runs of each version in turn gave:

| | 0.4.0 | This version |
|---|---|---|
| Saved, p50 and p99 in ms | 3.7-4.1, 7.4-9.0 | 3.8-4.5, 7.8-10.8 |
| Delivered, p50 and p99 in ms | 3.7-4.0, 8.0-8.6 | 3.6-4.2, 7.7-9.9 |
| Cores that the hosts used | 2.4-2.7 | 2.5-2.8 |
| CPU seconds of the whole run | 508-536 | 527-591 |

The last fixes came after those runs. With them, on a machine whose cores were less steady, the whole run took 557-627 CPU seconds, against 506-531 for 0.4.0.

| Area | Cost |
|---|---|
| Writes | A `put` of unknown size first reads up to 1 MiB into memory. A device keeps about 70 bytes for each file that it has imported. A host stores 8 bytes more for each version, and a writer's device about 90. On a device with synced folders, a write is compared with the narrower folders' files |
| Reads | The first `get` of each version writes a small file. A newcomer fetches the history of a document whose latest version is a merge before it shows it. `access-log` opens every note. A peer replays a space's records a second time when one becomes void |
| Moves | A move to another space or group takes one more round trip, and offline the document is listed in both places. Until it ends, that device lets nobody new in at the old place |
| Spaces without hosts | A write by someone who is no owner is `saved` only once another writer's device has it |
| Changes of hosts | If a host's resignation crosses the dismissal of another, and both are then out of reach, a space that had three hosts waits for one of the two, or for `host abandon` |
| New hosts | One that was dismissed before, or that restarts before it has first caught up, waits as a restored host does |
| Full disks | A space's only host that is stopped while it has no room for a removal then serves that space as a restored one does: once the admins' devices have answered, or after `host release`. So it does for about one in 1,000 of the other spaces that it hosts alone |
| Draining | A space that names the peer as a host, and that it declines, keeps `drain` at exit 3 while a peer of that space is connected |
| Invitations | One admits nobody while its device cannot reach most hosts |
| Erasures | While a host is down, one that the others refuse stays undecided. It stays so for good if that host is replaced. A guest's edit that no admin had taken in outlasts a writer's erasure, as a conflict copy |
| Merges | More edits give a conflict copy, above all edits to neighbouring sentences in other languages than English. Changing a colleague's wording back to exactly an earlier version, in a synced folder, needs `folder allow` |
| Editor | Thinning can end undo in an editor that has stood idle |
| Folders | A new file is made durable before it is sent. A viewer that keeps a file open holds up a colleague's change to it. With several folders, a deletion waits until the others have looked for the file |
| Trust | A host that the others replaced is still believed about when it got a write, for a person's removal that fell between its last word and its replacement |
| Bursts | While a device takes a space's writes in rounds, requests that need a current answer wait, and it does not turn to its standby for them. While most readers do, each writer saves one version in 2 s |
| Failover | For some tens of seconds after very late answers, a device takes longer to leave a host that has failed |
| Light devices | In a space with one host they keep each document that they have edited |
| Guests | While a guest and a colleague both type, neither sees the other's words until a pause of 3 s. Deleting or moving a shared document waits until the share's end is confirmed. A draft from before the share, a file that was saved without knowing of it, and any edit of those are sent only once you share again. So is a text that the guest has yet to get, if the shared version and all since have been erased or thinned. A guest's edit of an erased or thinned version gives a conflict copy. A guest cannot erase a version of their copy. A reader with a changed program could end a share early |
| Privacy | A removed member can see which hosts have been appointed since, by which device, and when the earlier hosts voted for them. A device that has lost a space's hosts shows its address to more peers |
| Publishing | Cleaning reads an office file up to four times, and asks more often. A published chart's data cannot be edited |
| Formats | The store's format is 2, and the protocols are `harborline-sync/5` and `harborline-mesh/2`. Every kind of cut has a new field, `heritable`, and an erasure a bit for the same. A version can say that it is only a rename, and a moved copy names its origin. A limit on history names the limits that it had seen. The chain of hosts that a removed device is shown has their votes |

## 0.4.0: speed

Writes are passed on while they are still being uploaded, and backlogs go through relays, behind new writes. Long histories cost less to edit, join, return to and delete, and `access-log` is printed as it is worked out.
`status` and `can` no longer stall a device in a space with very many grants.
The largest spaces deliver sooner than in 0.3.0 until a fault, and take as long or longer to recover from one. **On fast links writes take a little longer, and hosts use about a fifth more CPU.** In a network of 20 peers or more they also keep five copies, not three. See [performance](../docs/performance.md).

## 0.3.0: speed

Slow links, large spaces and long histories are much quicker. On fast links the slowest writes take longer, and so do sending a folder of many files and the first save of a text.
