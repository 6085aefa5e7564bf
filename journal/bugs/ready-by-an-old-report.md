# `offline check` went by an old report

**Found by** a tester, who is a model. A closed laptop was called ready after the lease had been turned off and on again, and after its owner had been let into a group.

**Cause.** A report was matched to the lease by its length alone, and nothing missed a report about a new scope.

**Fix.** A note carries the authority heads that its device held. A report counts only if those cover the lease's setting. A device lacks keys if it is given a scope directly and knew so at none of its reports. The device renews its report by the same two tests. No format changes.

**Test.** `TestAReportSaysNothingOfWhatCameAfterIt`.

**Cost.** In a prepared space, a device reports once more after each new setting, and after each scope that it gains. Scopes that it has only through a group are still not judged, since that would show who is in the group.
