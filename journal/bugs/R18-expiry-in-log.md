# An expiry was logged twice, or as a revocation with no time

**Found by** a model tester, in the browser.

**How it showed.** Each peer that ended a grant had a line. Without hosts, the lines said that the owner and the person had revoked it.

**Cause.** Only a host's revoke was taken for an expiry, and every one was shown.

**Fix.** A revoke with no noted time, of a grant whose date has passed, is an expiry too. One that ended nothing is left out.

**Test.** `TestAnExpiryWithoutHostsIsLoggedOnceAndWithItsTime`.

**Cost.** None.

**Not seen again.** The tester also saw the expiry stay "Pending" on that person's device. A model tried that on the real program, with the owner online and with the owner off, and `status` had nothing pending 15 s and 70 s after the date. The web app was not looked at.
