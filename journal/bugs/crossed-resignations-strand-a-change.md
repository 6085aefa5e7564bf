# Two resignations that crossed a change of hosts kept it from being confirmed

**Found by** the simulation, in the fault schedule "1210 with hosts that retire".

**How it showed.** A space had three hosts. While two were cut off, an owner appointed others and dismissed those two, who resigned without having heard of any of it. Minutes after the network healed, a dismissed host still had its copy, and the host that stayed called itself cut off.

**Cause.** The first of those changes needed a vote from one of the two. A former member is told only of records in the past of its removal, and their removals were their own resignations, so neither was ever asked.

**Fix.** For a change of hosts that a resignation has not seen, the host that resigned is not waited for. The change still needs a majority of the other hosts.

It was feared that the two, being a majority, might have confirmed something else before they left. But a host signs its resignation with all that it holds, so whoever has the resignation has that too. Afterwards it answers only behind its records, so whoever counts its answer knows that it is leaving, and needs a majority without it.
The first of these fails for a host that has lost its disk. So its signed vote for the resignation is needed, cast with a disk on which it had voted as a member.

**Test.** `TestAChangeOfHostsIsConfirmedThoughMostHostsResignedAcrossIt`, and `TestOneResignationConfirmsNoChangeWithoutMostOfTheOthers` for the limit. Schedule 1210 passes with this fix alone, at the commit where it failed.

**Limit.** If those hosts are wiped before they have voted, an owner has to add one again or use `host abandon`.
