# A rename was lost with the late rename under it

**Found by** fault schedule 1372 with erasures.

**How it showed.** A removed writer renamed a document too late, and a colleague renamed it again. Once the late work was declined, the document had its first name, and nothing waited for review.

**Cause.** The version by the colleague is made again on the one before the late work, by a merge. That took the first name for a rival rename, and kept it.

**Fix.** A version that changed the name keeps its name when it is made again.

**Test.** `TestAColleaguesRenameOutlastsTheLateRenameUnderIt` in `sim`.
