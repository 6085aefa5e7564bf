# Keys: flat envelopes against buckets

## The problem

After a revocation every remaining reader needs a new key. Sealing and signing one envelope takes about 120 µs, so
45,000 devices cost over 5 CPU-seconds. With 30,000 readers, the next write must be saved within 250 ms.

## Options

- **Flat.** One envelope item for each reader, sent after the epoch.
- **Flat, inline.** Every envelope inside the epoch.
- **Buckets.** Readers are hashed into √n buckets, each with a key pair. The epoch is sealed to every bucket. A bucket
  gets a new key, sealed to each of its members, when a removed device held its secret or made it.

`cd experiments && GOMAXPROCS=1 go run ./keys` runs all three on the product's sealing and items, and checks that
readers open the new key and a removed device does not. One run, on one core of a busy AMD EPYC:

| Devices | Removed | Scheme | Writable after | All sealed after | A host stores | A reader fetches |
|---|---|---|---|---|---|---|
| 30 | one | flat | 0.1 ms | 3.7 ms | 10.5 KB, 29 items | 0.7 KB |
| 30 | one | inline | 3.4 ms | 3.4 ms | 2.8 KB, 1 item | 2.8 KB |
| 30 | one | buckets | 1.0 ms | 1.8 ms | 2.6 KB, 6 items | 0.9 KB |
| 450 | one | flat | 0.2 ms | 51 ms | 162 KB | 0.7 KB |
| 450 | one | inline | 41 ms | 41 ms | 40 KB | 40 KB |
| 450 | one | buckets | 3.0 ms | 5.2 ms | 8.7 KB | 2.2 KB |
| 450 | the keys' maker | buckets | 3.3 ms | 54 ms | 164 KB | 2.6 KB |
| 45,000 | one | flat | 0.2 ms | 5.5 s | 16.2 MB | 0.7 KB |
| 45,000 | one | buckets | 19 ms | 53 ms | 92 KB | 19 KB |
| 45,000 | 1% | flat | 0.2 ms | 5.3 s | 16.0 MB | 0.7 KB |
| 45,000 | 1% | buckets | 33 ms | 4.9 s | 14.1 MB | 19 KB |
| 45,000 | the keys' maker | buckets | 32 ms | 5.5 s | 16.2 MB | 19 KB |

## The choice

Inline up to 96 devices, and flat above. Inline was [later given up](#keys-that-the-gate-can-withhold).

- The 250 ms target does not need buckets. A write needs only the epoch, with envelopes for its maker and the owners.
  In the product, with 30,000 readers, the worst of ten revocations had the next write saved in 144 ms.
- Most scopes are small. There, inline is one item, one signature and no second arrival to wait for.
- Buckets win by a hundred times when one ordinary reader leaves a huge scope. They win nothing when a cascade removes 1%,
  or when the device that made them goes.
- With buckets, each of 45,000 readers fetches a 19 KB epoch: 856 MB from the hosts for each revocation, against 33 MB.
  Items addressed to a bucket would remove that, but the gate would have to know about buckets. That was not built.
- Buckets add a second kind of key, which must itself be judged clean after concurrent cuts, and be supplied when it is missing.

The cost is real. Among 30,000 readers, the last gets its key about 2.3 s after a revocation (on eight cores), and cannot
read new writes until then. Each such revocation leaves 11 MB on every host, and a device may keep 256 MiB of keys in a
space, so one device can rekey a scope of that size only about 24 times. Old envelopes are never deleted. If scopes of
thousands see frequent single removals, buckets with addressed items are the next step.

## Keys that the gate can withhold

Every holder gets every epoch and bequest. Two tests showed what that cost: a reader who was removed and let in again without history opened old versions, and so could the heir of a hand-over that failed.

| Option | Result |
|---|---|
| New keys at the second grant | Not built. The old key is still inside an item that the reader gets |
| Withhold the epoch itself | Not built. Holders of a scope would no longer have equal sets to compare |
| An envelope for every reader, owners too | Not built. If the maker dies between an epoch and its envelopes, a saved write would open only with a recovery code |
| An envelope for every reader but the maker and the owners | Taken. One of those who returns without history gets [a stub](stubs.md) |
| An heir's keys in envelopes to their devices | Not built. A recovered device could not ask for those |
| An heir's keys in envelopes to "the owners" | Taken where there are hosts |
| The same without hosts | Not built. The only copy would be on the device that is leaving. Instead the bequest is [locked](#a-bequest-that-only-the-succession-opens) |

`go test -run - -bench Rekey -benchtime 20x ./internal/content/vault` times a grant, a removal and the next write until it is saved. Old and new ran alternately, three times each, on four cores of a busy machine.

| Readers | Inline | Envelopes | A host stores | A reader fetches |
|---|---|---|---|---|
| 5 | 5.9 to 6.6 ms | 6.3 to 7.3 ms | 1.0 KB, now 2.4 | 1.0 KB, now 0.9 |
| 30 | 8.1 to 8.5 ms | 10.5 to 12.2 ms | 3.2 KB, now 11.4 | 3.2 KB, now 0.9 |
| 95 | 10.4 to 14.0 ms | 18.0 to 27.0 ms | 8.9 KB, now 34.8 | 8.9 KB, now 0.9 |

Hosts drop spent envelopes, which they could not do with inline ones. Other writes pay nothing.

A wrong guess: a device that returns after 300 removals would find envelopes for the epochs in use. Those had been dropped as spent. An admin now sends them again when it names those epochs.

## A bequest that only the succession opens

Without hosts, keys that go before the change stay with the heir if it fails, and keys that go after it are lost if the leaving device dies in between. That looked like a choice between a leak and a loss, and the leak was taken. It was a wrong guess: the two need not be separate events.

| Option | Result |
|---|---|
| The heir must be online first | It only narrows the gap. It stays, so that a hopeless attempt fails early |
| The keys inside the succession | Not built. Records are small and permanent, and their format belongs to the rules |
| The bequest first, sealed also under a signature that the succession will carry | Taken. Nobody else can compute that signature, and whoever has the record has it |

The signature is the record's own if the leaving owner applies the change, and her approval if she gives the last one. In the second case whoever she sends that approval to has it before the change is applied. The proposer can by then make the change without her, so nothing could keep it from them.

## Smaller decisions

- **A commitment covers the space and scope.** Otherwise a reader of one group could copy another group's envelope into
  an epoch of their own, and an owner would open it and helpfully seal it back to them.
- **An earlier epoch counts as covered only once its link has been opened.** An epoch that names a parent and seals
  rubbish would otherwise keep the parent's key from every newcomer.
- **Public documents' keys come from a secret that only admins have.** The space's epoch would have been simpler, but
  then every reader could sign a version that outsiders accept.

## Wrong guess

The epoch's maker first supplied every new device that it heard of. A test that counted envelopes showed two for
each grant, one from the grant and one from its device record. The maker now acts only if the grant did not know
of the cuts that the epoch cites, or the device came without a grant.

## Figures for 0.2.0

These were measured on a busy 32-core AMD EPYC virtual machine with ext4.

Run `go test -run - -bench NAME ./internal/content/vault`, or `./internal/content/document` for the first.

| Benchmark | Measures | Result |
|---|---|---|
| `EditLine` | Blobs and manifest for an 80-byte change to a 10 MB file, 1,000 times | median 21 KB, most 54 KB |
| `Commit` | Four new chunks of 1.5 KB in a document of ten, signed and handed to the store | 98 to 124 µs; 1,408 bytes beyond the content |
| `Deliver` | Reporting that write as readable | under 0.5 µs, no allocation |
| `Import` | 20,000 files of 11 KB, durable | 15,000 to 17,000 files/s |
| `Import` | The first look-up by path among them after a restart | about 110 ms; the index then takes 7.1 MB |
| `HugeFile` | 2 GiB written durably, with generating it, and read back | On four idle cores, 420 to 510 MB/s and 2.8 to 3.3 GB/s; 41 to 50 MB of heap |
| `WriteAfterRevocation` | 30,000 readers: from the revocation until the next write is saved on a host in the same process | worst of 10: 144 ms |
| `WriteAfterRevocation` | The same, until the host has every reader's envelope | worst of 10: 2.3 s |

## Who makes and sends a key, and when

Whoever revokes access makes the next epoch. In a scope with over 96 devices, another writer waits 250 ms for that before it makes its own.
Once the epoch has come, that writer waits for its envelope: 250 ms, and 0.5 ms for each device. Each further epoch doubles that.
Each device waits up to 500 ms longer, so that only one or two make a key if the first maker has gone. A device that is catching up, or whose peers are all slow, waits longer. None waits over 20 s.

An epoch itself is sealed only to its maker and the owners. Every other reader gets an envelope, which goes ahead of the next write if there are at most 96.
The granter makes a newcomer's envelopes. A device that lacks a key asks its primary host, which has one reader seal it again.
While the maker's envelopes are still arriving, the host holds such questions. It passes them on once none has come for 400 ms, or at once if a write is waiting.

An epoch is **in use** if a current version or a note is encrypted under it. In a scope with many epochs, the granter gives the newcomer all those in use, and names them in the latest one's envelope.
A host sends the other epochs after its preview, the newest first. The newcomer can read and make documents meanwhile, and an edit of an existing one waits for them.
A newcomer waits for all the epochs if over a quarter of them, or over 256, are in use, or if the scope has a horizon or over 4,096 documents.
In a scope of up to 96 devices, an admin that makes every 32nd epoch names those in use too, in an envelope to itself, and gives them to every reader again. A device that returns after many removals then gets the same order.

An epoch is also sealed to the owners' recovery keys. Someone who becomes an owner later is given the earlier epochs in a **bequest**, which is sealed to their devices and their recovery key.
An owner's device writes one whenever it has a key that some owner's recovery key lacks.
An owner who leaves first seals her keys to her successors, in envelopes that the hosts give only to owners. So a change that fails gives nothing away.
In a space without hosts, a successor must be online and gets a bequest. It opens only with a signature that comes with the change itself.
