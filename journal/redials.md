# A device rests a host that it can spare

## The problem

Large runs counted the dials that nodes asked for. Devices made 1,000 a second while one host was down, and over 300 a second in a run of 7,500 small spaces in which only ten devices came online each second.

A small run logged the caller of every dial. It had 12 hosts, 120 devices with 72 online, and 250 spaces, and its homes were in memory.

| When | Who dials | Is it waste? |
|---|---|---|
| Steady load | A device that has just started dials each host of its spaces once, and nearly always that is every host | No. With 30 hosts, ten devices a second make the 300 |
| A host is down | Each of its devices dials it 0.75 times a second, and after a failure pings its home peer for news of the directory | Yes, if other hosts serve its spaces |
| Set-up, with the cores full | Devices that no host answers turn to their colleagues: 16,600 dials, of which 11,000 followed a failure | The repeats are. Splices were paced, and calls to an announced address were not |

The suspect for the 300 had been the hosts' look-ups of their members' cards. Those are not in that count, and each host makes only about twelve connections in 30 s for them. They are unchanged.

## Options

| Option | Outcome |
|---|---|
| Wait until the directory shows that the host has started again | Dropped. Devices follow only the directory's outline, which a restart leaves alone on purpose |
| Ask a home peer to say when the host is back | Not built. It would tell that peer which hosts the device uses |
| A longer backoff for every host | Not built. A device whose only host returns would wait longer too |
| Rest a host only while others serve every space that wants it | Chosen |
| One rate for all of a node's dials | Not built. Dials of absent colleagues would use up the turns of the hosts |

The rest is as long as the host has been failing, up to 4 s, so a quick restart is seen as soon as before. A request, a hand-over or missing content that needs the host ends the rest.
Redials of colleagues share a rate of their own: 32 at once, and then four a second. A first dial is never held up, so failing over takes no longer.

| Devices' dials of a dead host, in each 5 s | First | Second | Third |
|---|---|---|---|
| Before | 373 | 269 | 261 |
| After | 279 | 82 | 72 |

Each ran once. The cost is that a device which can spare a host may be back with it 4 s later than before.
A rest of 6 s gave 9 dials a minute against 46. But it adds to the node's own backoff, which reaches 6 s in a long outage, and a device was seen to take 11.4 s.

## When a device turns to another peer

| When | The device |
|---|---|
| A receipt or an item is late | Turns to the standby |
| A busy space falls silent, or a heartbeat is overdue | Tests its primary |
| Its primary fails a test | Leaves it at once in the spaces that have had an item or a question in the last 10 s, and in the others after 4 s |
| Its usual host has been back for 10 s | Returns to it. A crowd spreads that over 30 s |
| No host is in reach | Syncs with other devices. It calls writers before readers, and first those that have announced an address |
| The same, in a space of ten devices or more | Joins [a swarm](../docs/reference/protocol.md) |
| Several hosts keep failing | Dials one a second, and each at least every 6 s. When one answers, it tries the rest at once |
| A host keeps failing, and others serve all its spaces | Waits up to 4 s longer between dials of it |
| Many colleagues keep failing | Dials 32 of them again at once, and then four a second |
