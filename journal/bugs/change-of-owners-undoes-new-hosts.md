# A change of owners undid a newer choice of hosts

**Found by** the model tester "tcore".

**How it showed.** Between a proposal and `owner apply`, the outgoing owner replaced dead hosts, or gave the space its first. `apply` said that it was confirmed. The dead hosts were the hosts again, and nothing was saved.

**Cause.** The approvals cover the proposal's past, and rule 18 drops an owner's roster that the succession has not seen. That is meant for a seized laptop, and nobody was asked.

**Fix.** The one function that signs a succession tries it on a copy of the records, and refuses if the roster would change. `--offline` goes ahead all the same. Without that, an owner who has the recovery code could keep their seat by replacing the hosts after each proposal.

**Test.** `TestAChangeOfOwnersUndoesNoChoiceOfHostsUnasked`.

**Cost.** A new round of approvals in that case, and a copy of the graph for each change of owners.
