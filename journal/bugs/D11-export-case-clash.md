# An export overwrote one document with another

**Found by** a model tester, from public reports about other programs.

**How it showed.** On a drive that ignores case, `export` and `get -o` said "Wrote 2" and left one file.

**Cause.** Names were compared byte by byte.

**Fix.** They are compared as the least exact drives do, and the later document gets a conflict name. That holds for any drive, since an export is often copied on, and for the web app's archives.

**Test.** `TestAnExportGivesNoTwoDocumentsNamesThatADriveTakesForOne`.

**Cost.** Such a document is renamed even on a drive that could hold both names.
