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

## Who holds the public scope

A model tester, as a guest of one document, listed all of a space's publications and their publishers. The options here and below were weighed by reasoning, and only those taken were built.

| Option | Result |
|---|---|
| Filter in the reader's program | It was so for replaced versions, whose text was in the store all the same |
| Send some members only current versions | Holders would have unequal sets to compare, and an item names its author |
| Give the scope only to hosts, admins and readers of the root with history | Taken. The records cannot tell a guest from a member of only a group, so those lose the list too |
| Keep it from admins without history as well | They could then withdraw nothing, which is worse than storing text that was once public. They get [stubs](stubs.md) of its past |

A writer without the scope took each copy for one in another space, so a move would have withdrawn it. A copy now has a space of its own, and admins note each withdrawal beside the link.

## A publication that has not seen its story end

| Option | Result |
|---|---|
| Refuse to publish offline | It takes a documented feature away |
| A tag by which hosts know the copies of one original | Withdrawing a duplicate would take both down, and a deleted original has no copy to compare with |
| Hold the upload until the device has caught up | The version would still arrive just ahead of its withdrawal |
| Sign it for members only, and again after catching up | No follower accepts it, but hosts get the text unencrypted, with any name that was cut meanwhile |
| Write nothing, store the request, and repeat it after catching up | Taken |

A withdrawal by the public name, which is what the web app sends, left no recall. It now does, if that was the original's last copy.

A test that failed now and then cut a name while the second copy was still provisional, so that copy was rightly withdrawn. It now waits until both are up. Tracing it showed two faults:

- The withdrawal erased a colleague's update, and her request waited its whole 30 s for a receipt, and then said that the peer kept trying. Every wait for a write now ends when the write is erased.
  A publication goes on with its other copies, since undoing them would put the old text back (`TestAnUpdateThatIsWithdrawnBeforeItIsSavedSaysSo`, `TestAnUpdateStandsThoughOneOfItsCopiesIsWithdrawnBeforeItIsSaved`).
- Signing a copy again gave it a new serial, which could tie with or beat that of a correction made just then. It keeps the serial (`TestSigningACopyForEveryoneDoesNotOvertakeACorrectionOfIt`).

## A removed admin's signing keys

A link commits to one key, and whatever that key can sign the removed admin can sign too, including a hand-over to a new key. A chain up to the owners would name the space, and a hostile host would leave out the revocation.
So no signature can help a follower who hears only from a hostile host. Honest hosts refuse a removed admin's items, and a follower now needs most of the offers to agree on a text.
Most of a link's own hosts [overrule a withdrawal too](bugs/removed-admin-signs.md). The cost is that a correction waits for most hosts, and that a new text from a single host waits for the others to answer or fail.

## Originals that an earlier release moved away

Withdrawing all such copies at the upgrade would end live links. Instead a device that can follow the original says so in a note, and its mover counts without one. When no such device may write any more, an admin withdraws the copy.
A departure can so take a story down unasked, which was first held against this. A copy that outlives an erasure is worse.

## Serials, and what a follower takes

That key signs each manifest with a serial number that only grows. The manifest has every blob's hash, so a follower need not trust the host.

The low half of a serial is a time. The high half counts the withdrawals, and the times that another document has taken over the link.
So a follower takes a withdrawal in place of any version that was written without knowing of it. An outsider can read that count.

A follower takes the version that most of the hosts in its link offer, even in place of a later one that it had from fewer. If there is no such version, it takes a text from most of the hosts that offer one, or a withdrawal from any.
A **provisional** version is signed under another context, so members read it and no outsider accepts it. Release 0.6.0 signed a new copy so while it was offline, and its device signs it again once it has caught up.
That keeps its serial, so a colleague's update of it prevails.
