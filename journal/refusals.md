# "This peer has no space"

In a run on 12 machines with power loss, one write of 5,391 was refused so, by a device that had been granted the space
at least 10 s before. Which window it met is not known. These all give that answer or one like it, and each is a
scene in `internal/peer/refusal_test.go`.

| Window | Change |
|---|---|
| A host counted as out of reach 700 ms after its dial began, or at once if it refused | A first handshake is waited for, and a space that is remembered but not held for 10 s |
| The mail was awaited for only 3 s after a start, and never later, though a dead link takes up to 8 s to show | The link is pinged before a refusal |
| A notice came before the records of a group, a higher level or a return, in a space that was already held | The notice names its grant, which is awaited |
| A crash left a space's first records without the device's grant | It is joined again |
| The mesh had saved an entry of the list, and the store lost the join. The space never came | The list is read at each start |
| A notice with new hosts was marked as handled before the join was durable. The space never came | The store is synced first |
| `spaces.json` could not be written, so the notice was put off | The space is fetched anyway |

The first suspect was a lost join mark for a new space. That alone does no harm, because `spaces.json` is durable before
a notice counts as handled.

The refusal may also have been true. The load tool makes a grant late if its signer was down, and does not put off the
writes that depend on it, so a grant that the plan has 10 s earlier need not have been made yet.

| Option | Why not, or why |
|---|---|
| Wait 10 s for any unknown name | Every mistyped name would take that long |
| Sync each record as it comes | An fsync on every member for every grant, and a slow host or a dead link still gives the answer |
| **Wait only on evidence, and ping for the mail** | A mistyped name costs one round trip |

Giving up on the mail after one failed search was not enough: a home peer that took 4 s outlasted it. It takes two.
