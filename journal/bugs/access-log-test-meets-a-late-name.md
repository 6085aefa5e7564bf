# A test compares two reads of the access log while a name is on its way

**Found by** CI, under `go test -short ./...`.

**How it shows.** Now and then `TestALaterAdminSeesWhoHadAccessAndExportsIt` finds that the owner's log in pages differs from the whole log.

**Cause.** The test was wrong, and paging is right. An entry's sentence names a person by their ID until the name that they give arrives, some 50 to 100 ms after they have joined.
The new admin's name reached the owner between the two reads. In 14 runs that polled the log for 4 s, nothing else changed.

**Fix.** The owner has both people as contacts from the start, and a contact's name comes before any that arrives. The comparison is the same.
The test also waits until the new admin has the document that it asks about.

**Test.** With half a second between the two reads, the old test failed in 1 of 30 runs, on that name alone. The new one passed all 30.
