# F3: files swapped documents by their inode numbers

**Found by** a model tester (public reports).

**How it showed.** After an exFAT stick was plugged in again, untouched files of one size and date swapped documents. Deleting one of two hard links deleted the other's document.

**Cause.** An equal inode, size and date counted as a rename, with no look at the bytes.

**Fix.** `dropMistaken` reads the files that numbers have matched. It is no move if either name still has its own record's bytes, or if an uncertain number comes with other bytes. A hard link stays with its own record.

**Test.** `TestFilesThatAreNumberedAnewKeepTheirDocuments`, `TestDeletingOneOfTwoHardLinksLeavesTheOthersDocument`.

**Cost.** On a drive without birth times, a renamed file is read once.
