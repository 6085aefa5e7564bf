# A late edit counted under a lone host that was rolled back

- **Found by** a simulation, and shown on real processes by a model tester.
- **How it showed.** The host confirmed a removal, lost it to a snapshot, and saved a new edit by the removed writer. That became current.
- **Cause.** The host got the removal again and voted again, and the second vote passed for the first.
- **Fix.** The remover fetches a lone host's vote on each of its cuts, also after a restart. A device gives the host's latest vote back while that host is unproven.
- **Test.** `TestALateEditGainsNothingFromARolledBackOnlyHostsSecondVote`.
- **Cost.** A few frames for each removal and each start of a lone host.
- **What is left.** Nobody has the vote if the remover is cut off in the round trip after the confirmation, until after the rollback, or loses its disk too.
