# A misspelt transfer encoding lost a message's body

**Found by** testers, who are models. Mail with `Content-Transfer-Encoding: 8-bit` was called damaged and not searched. Release 0.6.0 had searched it.

**Cause.** The fix for altered attachments passed on the library's error, and dropped the body that came with it.

**Fix.** A body in an unknown encoding is searched as it is, and counted.

**Tests.** `TestMailIsReadOrCountedHoweverItWasWrittenAndStored`.
