# An import of many versions of one document never ended

**Found by** three scripts that fill a space with long histories. They pass on 0.4.0.

**How it showed.** Importing 50,000 versions of one path, or a million of a thousand paths, had not ended after half an hour.

**Cause.** To undo no colleague's change, an import read a document's whole history for each file.

**Fix.** Once an import has found a long history to be all this device's work, imports check only the version that has been added since.

**Test.** `TestAnImportOfManyVersionsReadsTheirHistoryOnce`, seen to fail before.

**Cost.** The first import after a start, or after any other write, still reads the history of each document that it changes. So does every import into one that a colleague has worked on.
