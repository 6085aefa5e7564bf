# An alias for each source

Every host of a source's space saw the reporter's everyday key as its owner. Placement follows the owner, so those hosts were
often the newsroom's. A newsroom's own list-only peer was asked first, and got five of five such spaces.

Only the chosen design was built. The others lost by reasoning, and have no figures.

## Where the second identity lives

| Option | Why not, or why |
|---|---|
| One node, with a device key for each space | A connection carries many spaces under one key. The gate, routes, leases and receipts would all need an identity beside each space, and one slip sends a source's space on the everyday connection |
| A second home and process | Nothing can slip, but the user runs, links, recovers and retires each by hand |
| **A peer nested in the everyday one** | It shares no socket, store or key, so there is nothing to mix up. Recovery, retirement and placement run unchanged. Requests have to be routed, and lists merged |

With 50 aliases each cost 450 KB (the hosts' share included) and 45 B/s, and a request by name took 0.35 ms in place of 0.08 ms.

Contacts, event streams and the folder manager are shared. A manager for each alias would have lost the check that holds back a
file copied from a source's folder into the newsroom's.

## Its keys

| Option | Why not, or why |
|---|---|
| Derive the alias from the recovery secret | No device has that secret when it invites a source |
| Derive it from a secret that all devices share | A retired device keeps the secret, and can certify itself again for ever |
| Certify every device directly, each with a signed notice of its own retirement | A thief can play the others' notices. A notice must also name in advance who reviews the grants |
| **Copy the shape of the person's tree of devices, and seal the root to the recovery key** | Whoever may retire a device can retire its keys, by the rules that exist. No device keeps the root |

The keys travel in the person's list, which a stolen device can rewrite. So each device keeps what it first heard, and lists it again.
A device that the recovery key certified has no parent to copy, and gets its key from any other. When that other is retired, the
recovery secret is at hand anyway, and certifies a new key.

## Its hosts

Hosts of the person's other spaces and list-only peers are left out. Refusing when there are no others would have ended sources
in a network of three peers, so they are then used, and the reporter is told.

The first version always preferred peers other than the reporter's home peers and likely hosts. Anyone can compute those from her
key. With 12 peers, one of the few that were left hosted five of five spaces, so the avoidance itself pointed at her. Without a
proxy it is still the smaller leak, since such a peer would see both keys come from one address. With a proxy it is now off.

## Closing one, and moving an old space

An entry in the person's list would have been the simple way to close an alias. But a stolen device can write the list, and could
then make the others forget a space that it went on using. So an alias closes when its own space has been deleted, which each device learns from the hosts.

A space from before aliases could have been handed to an alias as its new owner. Its hosts would then have seen both keys in one graph.
So the source is invited to a new space, and the link travels through the old one. Neither loser was built.
