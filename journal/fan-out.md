# The last reader of a write

## The problem

A write is delivered when its last reader has it, and two things made that reader late.

1. At 40 ms, peak.json had a median of 45 ms and a p99 of 65 to 72. Traces of the slow writes showed that all were in spaces with more than three hosts,
   about 5% of the traffic. Their readers are spread over the hosts, so a write crossed two: three one-way trips, not two.
2. On 1,000 machines the p99 was 226 ms. A host sends the copies of a write one after another, and 44 KB for 400 readers is 18 MB.
   Placement looked at average rates, which such a space can stay under.

## The extra hop

| Option | Cost | Result at 40 ms |
|---|---|---|
| Leave it | None | p99 72.0, 72.0, 71.3 ms |
| All readers on one host | The second problem, at its worst | Not built |
| Every reader listens to every host | Each write arrives several times, or the hosts must agree who sends | Not built |
| **The writer sends each host a copy** | Its uplink, once for each host; a connection to each | p99 64.5, 53.9, 51.8 ms |

Those runs alternated, f0d5fe9 against d01c242, and include the other changes between the two. Copies can cost more than the hop saves, so a writer
sends them only to six hosts at most, and only if the extra bytes take less than half its least round trip at 25 Mbit/s. On loopback it never does.
Its first write in a space still takes the hop, since opening channels to every host for every reader would undo the cheap reconnect.

## The burst

Placement now also allows a host 2 MB for the copies of one average write. On 100 machines with links capped at 500 Mbit/s, one run each:

| | p99 saved | p99 delivered |
|---|---|---|
| Without the rule | 53 ms | 72 ms |
| With it | 38 ms | 49 ms |

The price is more hosts, each with a full copy of the space. Devices used to pick their host by their key's first byte, modulo the count, so that one more host
moved nearly all of them. They now use rendezvous hashing.

## Wrong guesses

- That the 226 ms was TCP's 200 ms retransmission timer. A run had one timeout in 7 million segments.
- That it would show again on 100 machines. Uncapped, the unchanged build had a p99 of 31.5 ms there, on faster processors than before. It took capped links to
  bring the burst out, so that the burst caused the 226 ms is an inference.

On links of 100 Mbit/s this was not enough: see [carriers](carriers.md).
