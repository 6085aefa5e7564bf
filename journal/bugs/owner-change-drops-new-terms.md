# A change of owners put out someone who had been given new terms

**Found by** the model tester "tcore".

**How it showed.** Between a proposal and its use, the outgoing owner gave a writer a last day. The change ended the new grant, the old one stayed revoked, and he was out.

**Cause.** Rule 13 ends what an outgoing owner granted after the proposal, and rightly, since such a grant can be backdated.

**Fix.** The device that applies the change grants those terms again in the same step, if they give no more than the holder had at the proposal. Refusing to apply was rejected, since a hostile owner could then block their own removal.

**Test.** `TestAChangeOfOwnersKeepsThoseWhoseTermsChangedAfterItWasProposed`.

**What is left.** A device that may not make the grant leaves him out. The old grant's revoke then waits in the review of late removals.
