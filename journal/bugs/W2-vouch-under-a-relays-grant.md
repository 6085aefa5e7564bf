# W2: a vouch by a host that had been a relay could not be handed on

**Found by** the model tester "history".

**How it showed.** A writer left a space that had relays. Her story stayed until the hosts that had once been relays were replaced, and was then set aside for good.

**Cause.** A host signed under its oldest `hold` grant, the relay's, which its dismissal leaves alive. Its vouch stopped counting, but no cut had ended the grant
that it named, so no successor could show that it had the vouch in time.

**Fix.** `Graph.Proof` names the grant that makes a host. For vouches that are already stored, `Graph.CutsEnding` adds the cuts that ended the signer's hosting.
A story that 0.4.0 has already set aside usually stays under `set-aside`, as it did in two runs on real processes. The hosts got the vouch as learners, so their stores have no date for it.

**Test.** `TestADepartedWritersWorkOutlivesGenerationsOfHosts`, which replaces a host every few seconds.

**Cost.** None.
