# The load tool

The tool has to drive 60,000 real peers on 1,000 machines with no coordinator, time each write to its
last recipient, and bring back at most 50 KB a machine. Figures here were taken on one 32-core
machine that other work was loading at the same time, so they are upper bounds. Options that are
given no figure were rejected by reasoning and never built.

## Who writes, when nobody can be asked

The author of a write must be an online device that may write. Asking the peers would make the schedule
depend on their answers, and machines would have to talk. Instead every process plays the whole
workload forward on paper, from the seed. An operation goes only to a device that must know of its
right: it had it from the start, or has been connected for 10 s outside partitions since. A
revocation is decided 250 ms earlier than a write of the same moment, so nobody is scheduled to write
in the instant of losing the right. A refusal is then the product's fault, and counts as infinitely late.

The price is that only owners make the steady authority changes, and that a write rarely races its own
author's revocation. The cascade's editor, who keeps writing and granting behind a partition, covers that race.

The full-scale plan takes 1.1 s and allocates 210 MB (`go test ./load/plan -bench .`), so no machine
needs to be sent a share. One machine of the 1,000, held to one core, had derived the plan, started 61
peers, imported its records and written its documents after 13.5 s.

## Set-up goes through the product

Building stores directly would be quickest. But every machine would have to make the same
ciphertext, and blob keys and HPKE draw on real randomness; making them repeatable means a hook in
the product that weakens it. Signatures are deterministic, so records are built from the seed on each
machine and imported through the API. Documents are written once, by the owner, and the product spreads
them. That also put the product's rules for catching up in the way, twice:

- The first run stalled with 20 copies missing, and every peer of a space still comparing. A peer that
  did not make a space serves nothing until another vouches for it. Releasing the space on the owner's
  device ended the stall; most likely that device had heard of its space from a host before its own import.
- With 5,000 peers and 9,000 spaces, importing was still going on after 80 s, and the devices had used about
  2,800 CPU-seconds. Members had imported a space long before its owner, so its hosts could not yet serve it,
  and presumably they spent the time dialling each other. Now hosts import first and are released at once. The same
  import then took 29 s, and all of set-up 63 s and about 1,200 CPU-seconds, nearly a quarter of it verifying signatures.

## The last recipient, in 50 KB

Histograms of single deliveries do not give a percentile of the maximum for each write. So each machine
reports, for each write that it should have received, its slowest arrival, and the merge takes the
maximum. Every machine knows from the seed when a write was due, and its bytes say which write it
is, so nothing is joined through the author. Values are on a logarithmic scale with 1% steps, in gzipped columns.

When that does not fit, machines keep the writes whose hashed number falls in the same half, so the
maximum of each remaining write is still exact, and also their 32 slowest. A test with 60,000 writes
holds the sampled p99 within 2% of the true one, and the maximum exact.

Clocks that differ by tens of milliseconds would swamp a target of 50 ms. Each machine therefore
adopts the first one's clock, by the quickest of 16 UDP exchanges, and the report gives what is left.

## Delay and partitions in the process

A kernel queue (netem) needs privileges, applies to a whole interface and cannot tell peers on
one address apart. A proxy doubles the sockets and the system calls. The tool wraps each connection
instead: a write goes on a queue with a timer, and an idle connection costs nothing. Asked for 40 ms,
it measured 42.1 ms in a run of 71 peers; the report always gives that figure. Only the dialling end knows
who the other is, so it enforces a partition in both directions, and no preamble is needed on the wire.

A wrong guess: the first run in which peers never converged looked like a product fault. It was the
tool's. "No partition" was a pointer to a nil slice, which JSON turned into "no change", so nothing ever healed.

## Everyone returns at the end

Only devices that hold the last copy of something need to, but no machine can know which those are.
All return, which is stricter, and puts every device under the final checks.

## The tool's own cost

With 270 devices at ten times peak.json's rate for each, the tool's code and its end of the API took
about 10% of the device processes' CPU: 3.7% reading and comparing deliveries, 3.1% making and sending
operations, 1.4% in the HTTP client's goroutines and 1.5% recording for the checker. Deriving keys
during the load had cost another 1.4%, and now happens in set-up. A delivery is compared with bytes
regenerated by AES-CTR, from the chunks that the event stream carries; reading each version back would
have doubled the requests.
