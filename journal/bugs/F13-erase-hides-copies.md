# F13: rsync's temporary file kept an erased text

**Found by** a model tester (desk).

**How it showed.** A file that rsync was receiving became a document, was deleted, and kept the text after `erase`, which did not name it.

**Cause.** Folders did not know rsync's names, and `erase` looked for no plain copies.

**Fix.** A file with such a name is left out while it is open for writing, or closed to other users, as rsync's is, or if the name's end follows an extension and has a capital after a small letter. Going by the name alone also left out `.notes.2026Q1`. `erase` names the other documents of the scope, deleted or not, whose last content is that of an erased version (`erasing/copies.go`).

**Test.** `TestWorkWithTheNameOfALeftoverIsSentOrListed`, `TestAFileThatIsStillReceivedUnderRsyncsNameIsNoDocument`, `TestErasingNamesThePlainCopiesThatStay`.

**Cost.** `erase` lists the scope once more. A copy that has been edited since is not named.
