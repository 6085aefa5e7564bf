# F23: a file that a program had open for reading was replaced

**Found by** a model tester, as a lead.

**How it showed.** The manual says that an open file is not replaced. One that was open only for reading was, so a program that opens it again to save wrote over the colleague's change.

**Cause.** The folder asked the system only about writers.

**Fix.** On Linux it takes a write lease for an instant, which any other opener prevents. Elsewhere lsof's readers count. Windows refuses by itself, unless the reader has agreed to it.

**Test.** `TestAFileThatIsOpenOnlyForReadingIsNotReplaced`, `TestLsofListsAFileThatAnotherProgramReads`.

**Cost.** A viewer that keeps a file open holds up a colleague's change to it, and the folder lists that. One that reads it at that very instant costs a second. An erasure does not wait.
