# An open editor's save brought back a redacted title

**Found by** a model tester (D8).

**How it showed.** A name was only in a story's title. After Redact had renamed the file, an editor saved under the old name. The folder sent that as a new document, and a newcomer saw the name.

**Cause.** The folder asked about a former name only if the file had exactly its former bytes, and the name was still in the history. An edit defeats the first, and Redact the second.
It was held in the few runs in which the erasure arrived before the folder had renamed the file, since it then remembers the erased file's words.

**Fix.** A new file is held if it is like a document, and has a name that another device took from that (`foldersync/formername.go`). No hash of a redacted name may be kept, so any name that fits the blanks of the new title counts, for four days.

**Test.** `TestASaveUnderANameThatAColleagueTookAwayIsHeld` fails without the fix in all three cases. It also sends an unrelated file whose name fits. `TestTheNextDraftTakesTheNameOfOneThatItsWriterRenamed` is ordinary work.

**Cost.** For those four days, a copy of that story in the same directory is asked about once. So is a note that follows the same form and takes a name which a colleague has just freed.

**What is left.** If a title is changed by hand and its earlier versions are then erased, nothing shows what it was. A changed file without words is not recognised.
