# An invitation undid a removal that it had not seen

**Found by** a model tester.

**How it showed.** An acceptance from before an `offboard` let the person back in when the inviter's laptop started. A link also outlived its inviter's removal, if they were let in again.

**Cause.** The grant was built as if the inviter had just decided on it, so it overrode every remove that the device held.

**Fix.** An invitation remembers the space's heads. Under the lock that adds the grant, it is refused if a cut that those heads lack took that access from the person, or left the inviter without the right (`authority/offer.go`). New terms that keep the right do not end it.

**Test.** `TestAnInvitationUndoesOnlyARemovalThatItHadSeen` and `TestAnInvitationOutlivesNewTermsButNotItsInvitersRemoval`.

**Cost.** An invitation from an earlier release has no heads, so it is refused after any such cut, however old.
