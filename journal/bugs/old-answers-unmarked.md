# Some offline answers did not say that they were old

**Found by** model testers: `publish list`, `who --on`, `/v1/chunks`, and a version that was read by its ID after its erasure.

**Cause.** Each route had to ask for the header.

**Fix.** The dispatcher marks every GET before it runs, unless the route is listed as asking nothing about a space. It also marks the three POSTs that only read.

**Tests.** `TestEveryAnswerAboutASpaceSaysIfItMayBeOld`.
