# A held file's question went out of date

**Found by** a tester, a model, on the real programs.

**How it showed.** A file was dragged to a folder with more readers, and held. Its document was then erased, or lost a name, or more readers joined. The old question still showed, and its answer sent the old text to them all.

**Cause.** A hold's reason was stored, and used again for as long as the file had the same bytes. An answer skipped every check.

**Fix.** The question is worked out anew when the document or the readers change, and when the user answers. An answer counts only for the question that it was given to, and only once the door has heard from the hosts and settled the document. So such a file cannot be allowed offline.

**Tests.** `TestAHeldFilesQuestionFollowsWhatHappensMeanwhile` and `TestAHeldFileIsNotSentWithoutWordFromTheHosts`.
