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

A model that had not written this tried to refute it. A third kind of notice could make the device hide the space and erase nothing, which breaks neither promise. But a notice lasts only as long as its mailbox, and a device that stays away for longer hears just what it would if all the hosts were down. So the limit stands for that device, and hiding is not built.

For a change that 0.5.0 made, no signature says who the new hosts are. Any community peer that has a link could claim to be one, and learn the device's address.

## Who asks whom, in full

Each answer is a list of **fingerprints**: an HMAC of the answering peer's key, keyed with an ID. Only someone who knows the ID can make or recognise one.

| Who | Asks | For | Those who are asked learn |
|---|---|---|---|
| A member or a host that has reached no host for 5 to 10 s, or for 10 minutes none that is current | The twelve best-ranked peers that the space's policy allows | Each lost space, under a throwaway key | Its address, and how many spaces it seeks |
| The same, in a space whose hosts were named by hand | Its home peers, and the hosts of its spaces. A dismissed host that is still needed asks ever more of the directory | The same | The same |
| Either of those, through its home peer. Under a policy, only from its fifth try | Twelve peers at random, and twice as many each time after that | The space's later [rosters](../docs/reference/rules.md) | Its home peer, and how many spaces it seeks |
| A device that has only a link, such as a recovered one or a returning source's | The twelve best-ranked for the owner that its person's list names, and twice as many each time after that | The same | The same |
| A follower whom no host serves | Every community peer, under a throwaway key | The public documents whose IDs start with the same two bytes | Those two bytes, and its address |

A question about a space has its fingerprint. It also has the device's certificate chain and signature, sealed with AES-GCM under a key that is derived from the space's ID. Only a host of the space can open that, and it answers only a device that the space knows or would enrol. A new device of a removed person is told only that they were removed.
The asker calls only those whose answer has the right fingerprint. It asks again after ever longer pauses, of up to an hour, or for a follower a day.
A reporter's everyday identity never asks the peers that may host her sources' spaces, nor an alias her newsroom's hosts. In a small network that can leave nobody to ask.
A follower must have joined the publisher's network, since it needs the directory.

A query for rosters does not say who asks, and only someone who has had the space's records can make or read one. The home peer carries it inside TLS, and every answer is padded to 4 KiB, so it does not learn who hosts the space.
The asker checks the rosters' signatures, and calls only the hosts that the latest one names.
