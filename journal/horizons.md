# Horizons: what a newcomer can read

## The problem

Each epoch sealed the ones before it, so one envelope opened a scope's whole history. Someone granted after `rm` listed and read the
deleted notes. Hosts cannot tell a deletion from an edit, and all holders of a scope share one digest, so the gate cannot help.

## Options

Only the last was built. The others fell to counterexamples or to arithmetic.

| Option | Why not |
|---|---|
| Write every live document again under a new epoch | A granter with `read` cannot. It changes every version ID and author, and forks against every offline edit |
| A new epoch that seals no earlier one, with no record | Records travel before items. A reader who has the grant and not yet the epoch hands over the old key |
| Cut off at every grant | Every grant would cost a new key for all readers and a list of all documents, with nothing to hide |
| Pass on the manifests themselves | The newcomer cannot check them against the signed ciphertext, so any reader could forge a colleague's text |
| A horizon record, and an inventory of keys to single messages | Chosen |

XChaCha20 already derives a subkey for each message, so versions of earlier releases have such keys too, and no format had to migrate.

## Cost

A grant in a scope with no deletion since its last horizon costs only the look. Otherwise it costs a new epoch, as a revocation does, and 64 bytes for
each version. `go test -run - -bench Horizon ./internal/content/vault`, three runs each on a busy AMD EPYC:

| Documents, of ten versions each | The grant takes | Pages of 4 KB |
|---|---|---|
| 700 | 0.19 s | 117 |
| 20,000 | 4.6 s | 3,334 |

That is the first list. Each later one listed everything again: 1.5 MB on every peer at 20,000 versions, so at 200,000 the 19th grant used up the granter's allowance.

| Option | Why not, or why |
|---|---|
| Collect old inventories | Bounds the disk, but every grant still sends the whole list to everyone |
| A key for each document and epoch | Helps only versions written from then on, and still grows with the documents |
| Let a page list the keys of earlier pages (chosen) | A page is a message with a key of its own, like a version. Old pages serve as they are |

Only the last was built. The granter still works out all that the newcomer may read, and then replaces each earlier page that has nothing else by its key.
So the rule for what may be read did not change, and a page with one forbidden key is never passed on. The granter's time still grows with the scope.

## Asking for what is missing

At first the granter worked out once who got which key, and nothing noticed a wrong result. Now one function says what a reader gets of a document. The granter uses it,
and so does every reader who is asked. The newcomer's device checks the lists against what it is due, and asks until they agree.

| Option | Why not, or why |
|---|---|
| Have admins list everything again at each start | It mends only while an admin is about, and nobody knows whether anything is missing |
| One mark for every withheld version | A newcomer cannot tell a deletion, which an edit undoes, from a move, which it does not, or from an edit that lost |
| A mark with a reason and the start of the document's ID (chosen) | It fits where a key would be. A reader who lacks a marked version holds back that one document, and can see that it was erased |
| Give a new owner the old epochs by a later epoch that seals them | Every reader may have a later epoch. Hosts would also drop envelopes that are still needed |
| A bequest, sealed to owners' devices and recovery keys (chosen) | It is stored as an epoch with no parents, so hosts need to know nothing new |

## Wrong guesses

- Any reader that is in sync could list a late write. But the grant can reach the hosts before the deletion does, and such a reader
  would then list the deleted document. It must hold the granter's whole inventory first.
- The granter could list a late write as soon as it came. But a document arrives before its deletion, and a test under the race detector
  caught one being listed. A device now waits until it is in sync. A deleter whose link drops between the two is still not covered.
- One inventory could serve all newcomers. But a later grant with history would then give it to an earlier one without. Earlier versions
  have an epoch of their own.

## The list of keys, in full

The granter then gives the newcomer a list of the keys of just those earlier versions that they may read. For a document that has moved away, the list says which document it became, so that a later admin can erase both.
The list is in pages of 60 keys. A page of an earlier list that has nothing to hide is passed on by its own key, so a grant costs only what has changed since the last horizon.

The newcomer's device compares the list with what it is due, and asks until the rest has come: a write that was made offline, say, or a version that an erasure has made current.
Meanwhile `log` marks an earlier version that is due as `no key yet`, if it is among the document's last 256.
Any reader that has the key and is in sync adds it. Readers first wait for the granter's own list, unless the granter has been removed.

A device that deletes a document while it is offline says so ahead of its other writes, so that nobody lists the document if the link drops halfway.
A device that hears of a horizon names its unsent edits in the same way, and holds its backlog until it has. Nobody then lists a version that one of them replaces.

Hosts pass on no envelope from before a horizon once the grants from before it have ended.

A writer's device can hear of a grant before it has the redaction that came first. So an edit is sealed for newcomers only if they are known to have one of its parents. Any other stays behind the horizon, and is listed once a device that is in sync finds it current.
A grant without history also [needs word from the hosts](../docs/reporters/publishing.md).
