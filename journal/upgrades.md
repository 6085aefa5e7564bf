# Upgrading a network in use

## The problem

Five releases in a row changed the protocol's name, so each needed every peer to upgrade at once. A record of an unknown kind ended the whole connection:
an owner who upgraded first could not save in her other spaces, and the old peers said "in sync".

## Where the levels go

| Option | Why not, or why |
|---|---|
| In the first message of each protocol | Sync had that, as a vocabulary with an answer. The mesh would need its own, and a sender must wait a round trip before it knows who listens |
| In the ALPN name | It is in the clear, and it is what had changed each time |
| In the TLS certificate's name. Chosen | It is encrypted and signed already, costs no message, and covers sync, mesh, splices and bridges at one place. It deleted a message type and `Link.understands` |

The first design gave every sync message numbered fields, odd ones for what must be understood. That proved needless: once readers ship a release before writers,
a field that may not be skipped needs no mark, since whoever gets it knows it. Only what may be skipped is marked, and the protocol had that already.

The fixtures are filled by reflection, from the types that the decoder knows. A list of samples written by hand had 26 of the 55 types.

At first aliases and sources were to name no version. That would have marked them, so they say what every device says. A throwaway key names none.

## Where a raise is kept

Putting a raise that cannot be read into the graph was the obvious way, since it would then be stored and judged like any setting. But whatever the parked device signs next has then seen it.
A thief with an owner's laptop could raise a space to a set that no release has, and the retirement of that laptop would confirm the raise. So it is kept beside the graph.
A retirement that is signed while parked has not seen it, and wins over it like any removal. No votes are needed for that.

That leaves a fellow owner, who cannot be retired. So hosts and owners' devices park only once most hosts have sent them the raise, which a set that nobody reads never reaches.

Making the graph of a parked space unreadable, as for lost records, was the other plan. The space then had no name to report, and a stolen device could not be retired.
The refusal is where names are resolved instead, and in the gate.

The first browser test found that one parked space failed the list of all scopes, and with it every page. That list resolved each space by name, as a user would.

## What a parked peer sends

At first it went on exchanging the records that it could read. It knows of no removal that follows the raise, so it would send them to someone who is out.
To be unparked it need only receive. So it names its heads as landmarks, which say what it need not be sent. Announced as heads, they would pause the space on every peer that waited for them.
Others take it for away, or a host that was put back would count it as heard while it kept a cut to itself.

One exception stays: a removal that the parked peer has signed, or a retirement that a parked device relays, leaves with its past. Otherwise someone whose laptop is too old could not cut off a stolen phone.

## The run that upgrades a network

The next release is a build overlay, like the planted bugs, so the product has no code for it. Its first run failed `no-metadata`: the checker's outsider took the new message for the answer to its question.
In one order, seven of the 21 peers had parked up to six spaces. Each was in sync at the first look, 0.1 s after its restart.

Taking the parked rule out of the gate fails no test of whole peers, since a parked peer also ignores what it is asked. The gate has a test of its own for that reason.

## Releases

They first were to travel in the mesh. But a device that is two releases behind cannot speak the mesh, and it is the one that needs a release. So they have a protocol with no levels.
The signed text is a note of `golang.org/x/mod/sumdb/note`, whose keys are one line that can be pasted.

With three programs of 86 MB, on loopback and three cores of a busy machine, once each:

| Command | Took |
|---|---|
| `release sign` | 0.3 s |
| `release offer` | 0.6 s |
| `release`, `status`, `network health`, `version` | 0.03 s |
| `release install`, from one peer | 21 s |

The last is the sender's limit of 4 MiB a second, which keeps a volunteer's uplink free for writes. So a program now comes in parts from up to eight peers at once. From six it took 3.9 s.
One hash covers the whole file, and cannot say who sent a bad part. After any failure the peers are asked in turn for all of it.

## Parking in full

- It sends no content, key, lease, receipt or vote. Only the records that it can read still pass.
- A request about the space fails with the code `upgrade`. `status` and the app say why, and never that the space is in sync. Search leaves it out, and other lists of all spaces show it as when offline.
- Its fellow hosts count it as short of a copy, and members' `status` names it.
- It carries out no erasure that follows the raise, and does not learn of a removal that does.

A raise by a device that has been removed does not count, unless the removal had seen it. So retiring a stolen device ends any parking that it caused, and a parked device can still do that.
A host or an owner's device parks only once most hosts have sent it the raise. So a raise that no host can read stops neither.

## What the sync protocol skips

A peer skips an unknown type from 128 on, and unknown fields at the end of a ping, a hint or a request for items. [How releases work together](../docs/reference/upgrades.md) has the rules.
A record of an unknown kind, or with an unknown field, counts as missing. Its sender then gives no lease in that space, `status` says to upgrade if the sender is a host or an owner, and their other spaces carry on.
Anything else that it does not know ends the connection. So whatever bears on access gets a type below 128, and is never skipped.
