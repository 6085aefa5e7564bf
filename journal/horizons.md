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
