# Finding named hosts without being seen

## The problem

An owner can replace every host by hand while a device is away. The device then asked only the peers that it dealt with anyway, since naming hosts is a way to keep the staff's addresses from all others.
So a member needed a new link, and a removed laptop kept its copy. A script with five community peers showed it.

## Options

Only the chosen one was built. The others lost by reasoning.

| Option | Why not, or why |
|---|---|
| Ask every community peer | Each outage would show them all the staff's addresses |
| Leave a notice with each person's home peers | It expires in 30 days, and nobody knows who has erased their copy. So everyone who was ever in the space would be sent one for ever |
| Have the home peer ask for the device | It would learn where its resident's spaces are |
| Send the usual inquiry through the home peer, inside TLS | This was the first plan. But anyone with a link can open that inquiry and answer it. One who runs a community peer would learn who asks, and be called |
| **Ask for rosters through the home peer, inside TLS** | The query names nobody. It is keyed by the space's first record, which a link does not give. The device calls only hosts that the earlier ones signed in, whom it would have called had it stayed online |

Every answer is 4 KiB, blank or not, so its size tells the home peer nothing. A longer line of rosters takes more rounds, and only a single roster of dozens of hosts overflows a page.
The peers are drawn at random. An owner's ranking would have told the home peer the owner, and skipping an alias's hosts would have told it those.

## Cost

A query takes three handshakes where an inquiry takes one. A round asks 12 peers, and twice as many each time, so by arithmetic 350 are covered in the sixth round, about three minutes into an outage.
A space with a policy starts four rounds later, since its hosts are nearly always where the ranking says.

## What is left

Nobody in the directory can answer if all the new hosts belong to another network. And hosts that were all replaced before the space had a roster have no signatures to show, so the old inquiry stays for those.

A member then needs a new link, which a notice could bring her. A removed device gets nothing new, and keeps what it had. It reaches nobody who holds the space, so only a notice could change that, and either kind breaks another promise.

| The notice says | Why not |
|---|---|
| Where the new hosts are | A newsroom leaves the directory to hide its server. This would give the address to every stolen laptop and everyone who was ever removed |
| Only that the device was removed | The device would erase without handing over. It may have given the receipt that saved a colleague's write, and hold the last copy |

For a change that 0.5.0 made, no signature says who the new hosts are. Any community peer that has a link could claim to be one, and learn the device's address.
