# An expiry was logged twice, or as a revocation with no time

**Found by** a model tester, in the browser.

**How it showed.** Each peer that ended a grant had a line. Without hosts, the lines said that the owner and the person had revoked it.

**Cause.** Only a host's revoke was taken for an expiry, and every one was shown.

**Fix.** A revoke with no noted time, of a grant whose date has passed, is an expiry too. One that ended nothing is left out.

**Test.** `TestAnExpiryWithoutHostsIsLoggedOnceAndWithItsTime`.

**Cost.** None.
