# Serving a public document to outsiders

An outsider must get the current content and nothing else. The members' `Fetch` could not be opened up for that:
its answer carries the whole item, which names the space, the author, the authority heads and the parents.

## How an outsider names what it wants

These were weighed by reasoning. Only the last was built.

| Request | What the host must do | Drawback |
|---|---|---|
| A blob's hash | Serve any blob of the resource | Serves the blobs of replaced and set-aside versions to whoever kept a manifest |
| A blob's hash | Keep the set of the current version's blobs | State for each document, built at a stranger's request: about 390,000 entries for 4 GiB |
| A byte offset | Run the ordinary reader from there, and send the blobs that it touches | An update downloads the whole document again |

The offset won because the request has no way to name another version, and the host keeps nothing. Public
documents were expected to be mostly articles, for which downloading again is cheap. On loopback, on a busy
machine, `follow` fetched, verified and saved 200 MB in 3.2 s (one run).

Followers poll, and are not pushed to, because a push needs a connection that a stranger may hold open for ever.

## When a host may answer

The gate's usual test, that the host has caught up, is about records. A correction or a withdrawal is an item, and
comes later. With that test alone, the simulation (`TestRestartedHostNeverShowsWhatWasReplacedMeanwhile`) shows a
restarted host serving the replaced text. So a host also waits for its first finished comparison of items.

## Metadata

PDFs are read with pdfcpu and images with bep/imagemeta. Office files are ZIP and XML, which the standard library reads.
A first run over imagemeta's sample photographs warned of a location in six that report a latitude of 0 and,
in five of them, no other position. That value is now ignored.

A warning holds the document back until the publisher agrees, since a warning after publication would come too late.

## Erasing what is withdrawn

Erasing every version of a withdrawn document would have destroyed text that was written straight into the public scope, and is nowhere else.
So `publish` notes each version that it makes, and only those are erased. The note is in the space's own scope, where any admin can find it.

## Finding the original

A public copy stayed up after its original was erased. The note that linked them counted only while its author was an admin, and only the device that deleted the original acted on it.
That device may be in another space, and know nothing of the copy.

| Option | Result |
|---|---|
| A lasting ID in every version, passed on by moves | Not built. It changes the manifest, old documents lack it, and it would tie a source's space to the newsroom's |
| Judge a note by its author's rights at the note's heads | Not built. The heads are the author's claim, and after a move they are another space's |
| Believe a note whose author wrote a version of the copy, and follow the versions that made each move | Taken. Both are stored already, so copies from 0.3.0 work, and one that it left up comes down after the upgrade |

Any device that sees the trail end withdraws the copy if it may, and otherwise leaves word where the link is. Going by state has a risk that a request had not: an old link to a deleted document
would take down whatever has the public name now. So a link records the version that it was made for, is spent by any later withdrawal, and yields to a newer link.

A move between a source's space and any other stays a deletion, since a trail would tie the alias to the person. It now says that the copy is withdrawn.

A file dragged between synced folders was a deletion first and a move afterwards, so its copy came down in silence. The old folder now waits for the new one and writes only the move, and the link follows.
Otherwise the copy is withdrawn, which is the safe side, and the folder says so. That drag also named the newsroom's document in a source's space, which `mv` takes care not to do. Between two identities it is now a plain deletion.

## When nobody is in both spaces

Only someone who can read both ends can tell the copy's admins that the original has ended. These were weighed by reasoning.

| Option | Result |
|---|---|
| A mailbox whose key travels with the link | Any past reader of the other space could take a published story down, and the admins could check nothing |
| Withdraw at every move to another space | Taken in the end. It is complete, though archiving a story ends its link |
| Withdraw when the last person who is in both leaves | A colleague's departure would take stories down with nobody told |
| Withdraw at a move that no admin of the copy can follow | Taken at first. It misses the case where those admins leave later |

Erasing one version found its public copy by comparing bytes, and so called a cleaned copy "made from another version". It now also cleans the version and compares that, which rests on cleaning giving the same bytes each time.

## When a withdrawal and a publication cross

A follower sees one version and no history, and refuses any serial lower than its own. These were weighed by reasoning.

| Option | Result |
|---|---|
| Hosts prefer a withdrawal, and followers take one with any serial | A host could replay an old withdrawal, and make followers delete a story |
| An admin's device withdraws again, on top of both | Followers keep the text until an admin is online. It is kept for when two withdrawals cross |
| A withdrawal raises the serial's high half | Taken. One order serves hosts, members and followers. Taking over a link raises it too, which ends the old original's claim |
