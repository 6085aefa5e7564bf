# An election that a void request began never ended

**Found by** the simulation, in seed 1274 with a removed signer.

**How it showed.** Three hosts called round after round. A host that is choosing counts in no majority, so all leases ran out.

**Cause.** One host had a retired laptop's dismissal of another before it had the retirement, and called a round for a list without that host. The first promise brought the retirement, and the dismissal became void.
The caller still signed the list that it had called for. Its fellows would not sign what nobody had asked for, and passed over each of its promises, which named that list. The third host had restarted, so a round needed all three.

The first guess was that the owner's own changes had crossed. They came later, and played no part.

**Fix.** A round has no list until its caller proposes one. By then it has the records of most hosts. A request is void only if most hosts had its signer's removal first, so the caller has that removal too, and leaves the request out.

| Option | Why it lost |
|---|---|
| Finish a signed list even if its request is void | One dishonest host could claim to have signed a thief's list, and have it elected |
| Let the caller take back its own signature | After a crash it cannot tell whether a roster with that signature has left it |

Both were worked through, and not built.

**Test.** `TestAnElectionThatAVoidRequestBeganIsFinished`.
