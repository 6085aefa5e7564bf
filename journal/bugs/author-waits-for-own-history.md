# An author who had lost the store waited for all of her history

- **Found by** a model tester. With 400,000 versions of 1,000 documents, the first read took 78 s.
- **Cause.** A document is not shown from a preview if this device has a head of its own, since the host may lack that. Old versions that the host was sending back counted as such.
- **Fix.** One that came from a host counts as a colleague's would. The first read then took 0.33, 0.31 and 0.26 s.
- **Test.** `TestAnAuthorWhoHasLostTheStoreReadsWhileTheirOwnHistoryComesBack`.
- **After a restart** the wait returned, since the store did not say that a version had been sent back. One bit of its entry now does, and the test has that case too, which fails without it. Going by rank instead would hide an unsent edit that was made on a restored backup.
