# F17: a file that a reader renamed outlived its erasure

**Found by** a model tester (clients).

**How it showed.** A reader renamed a directory. An erased file in it stayed, and so did the rest after his removal.

**Cause.** Renames were followed only for writers, so the files became his own.

**Fix.** They are followed for readers too. The new name is listed as not sent, and lasts until the document changes.

**Test.** `TestAFileThatAReaderRenamedStillFollowsItsDocument`.

**Cost.** None.
