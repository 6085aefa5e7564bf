# A missing table counts as empty

**Found by** a model tester.

**How it showed.** With contacts.json, invitations.json or folders.json gone, the peer started without them and said nothing.

**Cause.** A file that was never written looks the same as one that is lost.

**Fix.** The one function that loads and writes such files keeps a census of them, and `status` names any that has gone. The peer still starts, since moving a damaged file away is the way to go on without it. A file that is lost together with the census is not noticed.

**Test.** `TestEachTableThatGoesMissingIsNamedUntilItsLossIsAccepted`.
