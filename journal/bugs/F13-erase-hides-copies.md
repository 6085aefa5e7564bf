# F13: rsync's temporary file kept an erased text

**Found by** a model tester (desk).

**How it showed.** A file that rsync was receiving became a document, was deleted, and kept the text after `erase`, which did not name it.

**Cause.** Folders did not know rsync's names, and `erase` looked for no plain copies.

**Fix.** Such names are left out. `erase` names the other documents of the scope, deleted or not, whose last content is that of an erased version (`erasing/copies.go`).

**Test.** `TestWorkWithTheNameOfALeftoverIsSentOrListed`, `TestErasingNamesThePlainCopiesThatStay`.

**Cost.** `erase` lists the scope once more. A copy that has been edited since is not named.
