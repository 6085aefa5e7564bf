# Where the manual promises less than was first asked

Each place was read as a bug, and kept only if no design could close it. Those that can be closed are among the [known issues](../docs/known-issues.md) until they are.

## No fix is possible

| The requirement | The manual | Why |
|---|---|---|
| The same records give the same answers | The hosts' votes count too | A removed admin can sign a cut and pretend that it is old. The records alone cannot tell that from one that was confirmed in time. Obeying both lets her put everyone out, and obeying neither undoes a confirmed removal. Votes are signed and replicated as records are |
| A peer that has seen a cut sends nothing more | A former member is sent the records up to the removal, and a void cut does nothing | A device has to verify its removal before it deletes its copy. Those records are from when it was a member |
| Saved on one other permitted peer | A reader's receipt does not count, but for an owner's write in a space without hosts | Only a writer or a host can vouch for the write once its author is removed. The write is then called `local`, which claims less than is so |
| A saved write survives | It may wait for review, and a hostile host can give a false receipt | It is kept either way. A time that no honest peer can show looks like a forged one, and no proof shows that a disk will keep something |
| Exactly the permitted blobs in 60 s | If the link and disk can take them; a light device keeps a part | Bytes take time, and the device's user set its budget |
| Every connected peer | Delivery pauses without most hosts | Two laptops cannot tell a lost majority from one that has just confirmed a removal. The requirements prefer refusing to granting wrongly |
| Never granted wrongly | A cut-off peer serves until its lease ends, and without hosts until it hears | It cannot act on what it has not heard, short of asking a majority before each send, which the requirements rule out |
| The same | `host abandon` and `host release` | They are the only way on when most hosts are destroyed, and what only those had is gone. Each needs a person's decision, and says what it costs |
| A source is never exposed | Hosts see addresses, and content can give a source away | See [the threat model](threat-model.md) |

## Not shown to be impossible

- A write that is only passing through a relay is excused from the check for missing records. It still needs a lease, so the 60 s hold.
- The whole network has not been run on today's code.
- Past 2,048 late records in one vote, a peer may leave the rest in force until a review. That refuses access, and grants none.

## Why some promises end where they do

- **A removed writer's edit** is shown by a cut-off host until its lease ends, since that cannot have heard of the removal. It is set aside afterwards, and a colleague's edit on top of it is [made again without it](bugs/late-edit-counts-under-a-colleagues.md).
- **A late edit can pass for an early one** if its saver's clock began to run slow while cut off, the saver is out of reach when the hosts judge, and the author lies about the time to match.
  It gains only what that clock lost. The hosts see the very receipt and claim of a write that was saved in time, which must stay.

- **A removed member's group or [horizon](../docs/reference/documents.md) stays among the records,** since a colleague who had not heard may have relied on it. Such a group is not listed while it is empty. Such a horizon costs a new key, and hides nothing.
- **A newcomer whose first copy is a stolen owner's device's** follows that until a real host or member is in reach. It looks just like the copy of an owner who has replaced the hosts.
- **Peers that disagree about the records still pass on new writes,** if all that one lacks is a long run of grants. They [never pass a cut](../docs/reference/protocol.md) that way.
