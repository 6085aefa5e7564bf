# A hot space on a machine that is short of CPU

`hot-space.json` [measured slower than the release](rebuild.md#the-product-against-the-release). We cut it to 260 devices and 60 blobs a second, kept its space of 140 people, and profiled it on eight cores of a busy machine.
Each figure in the next two sections is from one run, on seed 90210.

## Heads were opened again and again

Opening versions took 32% of the devices' CPU. Nothing merges chunks that an application cut, so a busy document gathers heads, and late delivery makes more.
Each change read and decrypted up to 64 of them, for the index of paths and again for the settler. The search for a document's replacements had made that more frequent.

| | Deliveries a second through the burst | Devices' CPU, s |
|---|---|---|
| Before | 11,800, falling to 7,300, of 13,000 offered | 232 |
| Every opened version is kept, and 1 MiB of live ones | 11,500 to 13,100 | 168 |

Keeping every version let a fault test's request succeed while the disk failed, so that it tested nothing. Only the heads of documents that have several are kept now.
What is left is flat, but for signatures, at 27%.

## A slow reader was taken for a lost one

At 1.8 times that rate, deliveries fell from 17,800 a second to between 11,200 and 13,900. A carrier dropped the cursor of any reader whose echoes were late, and the reader then asked its host for each version.
With no dropping at all they stayed between 14,500 and 16,200, on a build that had other changes too. But then a heal pours out old writes.
So a reader that is behind now sends beats, and only a silent one is dropped. In the simulation its relay sends it 800 of 800 versions, against 626.

## Writes that were "never" delivered

Runs counted up to 8% of the writes so, with every check passing. All were public. The tool's plan still owed those to people who read only a group, whom the gate no longer sends them.
Our first guesses, a lost event and withheld history, were wrong. The figures below are from before that was mended, so 05d2b305 has up to 31 such writes on the first seed.

## Against the release

These are the whole workload with `--rtt 40ms` on 32 cores, in turn, each commit with its own load tool. Figures are db50698's, then 05d2b305's. We had tuned on the first seed, and the others were fresh.

| Seed | p99 delivered: steady, ms | Burst | Host killed | `no-centre` violations | Seconds that the cores waited for their own host |
|---|---|---|---|---|---|
| 90210 | 10,115; 875 | 17,483; 1,621 | 20,500; 636 | 10; 0 | 27; 141 |
| 41177 | Never; never | Never; never | Never; never | 95,842; 32,488 | 1,141; 1,165 |
| 58302 | Never; never | Never; never | Never; never | 80,240; 29,197 | 1,572; 1,562 |

On the last two the machine got only about 20 cores, and both versions collapsed. 05d2b305 also failed `exact-holdings` once on the last.
The brake is too weak for a crowd: 170 writers that each send every 2 s still offer most of what such a machine can deliver.

We then ran db50698 and 83fbcde9 in turn, three times each, on the fresh seed 67219.

| Runs 1, 2, 3 | db50698 | 83fbcde9 |
|---|---|---|
| p99 delivered, steady, ms | Never | 209; 11,511; 311 |
| In the burst | Never | 1,100; 20,298; 1,227 |
| A host is killed | Never | 1,809; 19,898; 1,369 |
| Before any event | 97; 74; 94 | 92; 90; 91 |
| Failed checks | `no-centre`, each time | None |
| CPU, s | 3,912; 3,100; 2,958 | 2,042; 2,218; 1,996 |
| Devices' memory, GB | 6.4 | 13.1; 14.3; 13.0 |
| Seconds that the cores waited for their own host | 204; 292; 8 | 4; 187; 4 |

The aims of 130 ms when steady and 250 in an event are missed. Memory doubled, by 8 to 10 MB a device, and [much of that was open versions](device-memory.md).
db50698 also sends public versions to people who read only a group, so it has slightly more to deliver.

## Not built

Permits and a lock for each space. The busiest host used under one core in these runs, so the lock is not what gives out.
