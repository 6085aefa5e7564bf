# C13: a share outlived its document's deletion, and an old deletion ended a new share

- **Found by** a model tester who looked for leaks.
- **How it showed.** With no admin online, a guest could fetch a draft a minute after a writer had deleted it. And when a new admin shared a restored document, the owner's device revoked the share by itself.
- **Cause.** Only an admin's device could end a share. It also ended one for any deletion that the sharer had not listed, and a newcomer cannot see earlier deletions.
- **Fix.** An admin's device signs the revocation when it shares, and leaves it in the team's notes. Any writer's device hands it in once the document has ended. A share names the version that was shared, and no deletion before that counts.
- **What the fix broke.** A model tester found that a removed writer's void deletion, or an erasure that was refused, ended the share for good. A writer's device now waits until the hosts have the deletion or have decided the erasure, and have given it their records since.
- **A second gap.** `rm` returned before the background work had ended the share, so a laptop that was shut at once left it open. `rm` and `mv` now end it themselves, and wait for the hosts.
- **Option that lost.** A rule that lets writers revoke a guest's grant would need a new rule set, and would give them that right at any time.
- **Tests.** `TestADeletionIsDoneOnlyOnceItsShareHasEnded`, `TestAnEndThatDoesNotCountEndsNoShare`, `TestAShareEndsWithItsDocumentWhileNoAdminIsOnline`, `TestADeletionThatTheSharerCouldNotSeeDoesNotEndTheShare`.
- **Cost.** The access log names the admin who signed. A reader with a changed program could end a share early. Each share takes one more of its admin's notes. A share from an earlier release gains this once an admin's device has been online.
