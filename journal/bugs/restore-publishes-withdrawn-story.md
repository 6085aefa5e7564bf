# Restoring a backup published a withdrawn story

**Found by** a model tester. The backup was made while a publication waited, and the story was withdrawn afterwards.

**Cause.** The withdrawal only deleted the stored request, which the backup brought back.

**Fix.** The withdrawal also writes a recall in the space, which covers a snapshot of the whole disk. A request names the store's incarnation, and is dropped with a notice in any other.

**Tests.** `TestARestoredHomePublishesNothingThatWaited`, `TestAWithdrawalEndsAPublicationThatWaits`.
