# A peer that stopped just as it attached never finished stopping

**Found by** a model, when a test of whole peers hung on a busy machine.

**How it showed.** `InviteSource` closes the alias that it has just started if the reporter has yet to agree. Once, that never returned.

**Cause.** A Mesh that is stopping starts no new task. So a link to a home peer that had just been made got no reader, and only its reader ended a call's wait.

**Fix.** A call also ends with its context.

**Test.** `TestACallEndsWithItsContextThoughNobodyReadsTheLink`.
