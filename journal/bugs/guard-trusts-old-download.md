# The guard did not ask if a like file had ever been read in the wide scope

- **Found by** a model tester of the clients.
- **How it showed.** A file from a closed group was put into the whole space with no question. The device had once read it there, before it was moved or erased, or had read a redacted copy with the same first 32 KiB.
- **Cause.** Any download with the same start, from a scope with no fewer readers, was taken to show that those readers had the file.
- **Fix.** Such a document excuses the file only if its current version opens and has all the same bytes. What cannot be read excuses nothing. Nor is a long file excused if several versions with its start were read, as the fix's own tester showed.
- **Test.** `TestOnlyTheSameFileOnShowNowExcusesADownloadFromANarrowerScope`.
- **Cost.** When a file's start is known from both a narrow and a wide place, both are read once more. A redacted copy whose first 32 KiB are the original's is asked about too.
