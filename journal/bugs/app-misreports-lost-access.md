# The app said wrong things about access that had ended

**Found by** testers, all models. A removed person's app looked like a fresh install, while Contacts said "Can edit". What a retired device wrote was said to come after its owner's removal. A thread said that a former guest sees every reply. A link that a removed person tried blamed the inviter, and was used up. The access log ended with a revocation for a guest who read on.

**Cause.** Each text was inferred from something nearby: an invitation's terms, a version's being set aside, the existence of a guest's group, any failure to grant, or one record by itself.

**Fix.** The status says whether the person is out, and not just the device. A thread says whether its share has ended. An invitation that would undo a removal answers `barred`, and stays open. A revocation's line names a grant that still stands. Texts on work that is set aside speak of the device.

**Tests.** `TestARemovedPersonIsToldSo`, `TestTheEndOfAShareIsToldTruly`, `TestAListingNamesADocumentThatIsOnlySetAside`, `TestAnInvitationUndoesOnlyARemovalThatItHadSeen`.
