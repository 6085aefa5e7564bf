# A machine's summary could outgrow its share

**Found by** a model that ran `quarter-network.json` at twice the rate. Two of 163 summaries were not collected, probably for their size, and 15 checks had no verdict.

**The cause.** The trace had a fixed allowance, whatever the evidence for the checks took. That evidence grows when checks fail.

**The fix.** The evidence takes its room first, then the trace, then the measurements. The evidence is never cut, so it alone can still exceed the share.

**The test.** `TestATraceGivesWayToTheEvidenceWithinAMachinesShare` fails without it.
