# Renaming and editing a held file deleted its original

**Found by** a tester, a model, on the real programs.

**How it showed.** A held file was renamed, and then saved by a program that writes a new file. Its document in the first folder was deleted for everyone.

**Cause.** The first folder knew its file in the second by name, bytes or ID, and all three had changed.

**Fix.** A hold stores the document that its file came from, and passes that on to whatever is made from the file.

**Tests.** `TestAHeldFileThatIsRenamedAndEditedKeepsItsDocument`.
