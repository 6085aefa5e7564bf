# A cut was held back from people who read the story already

**Found by** a tester, a model, on the real programs.

**How it showed.** A story was moved to more readers. Someone who syncs both places added a name and took it out again. The second save was held for its new readers, so the name stayed.

**Cause.** The cut had the bytes of the file that had left the narrower folder, so it seemed to come from there.

**Fix.** Bytes that a file's own document has had come from no other scope, if they only take words out or every reader can open that version. A tester found that without this condition a closed group's file reached a reader without history.

**Tests.** `TestACutBackToTheTextThatWasMovedIsSent`, `TestAClosedFileIsHeldThoughTheDocumentHadItsBytesBeforeAReaderCame`.
