# A file that was duplicated offline kept a name that a colleague had cut

**Found by** the table of all routes, `TestNoRouteTakesANameToANewReader`, when it was first played. It crosses eleven ways of deriving a text offline with six late events, for prose, a table and a Word file. It has no row yet for a guest's copy or a verdict, and in none is the redactor the one who is offline.

**How it showed.** Ben saves or imports a story's file under a new name while Ana cuts a name from it. A newcomer read the name if the file was a table or a Word file, or if Ana had then deleted the story. That was 27 cells.

**Cause.** A returning device compares what it wrote with what was cut meanwhile, but did so only for prose, and only with stories that were still listed.

**Fix.** A deleted story counts with its last text. A new document that is not prose is compared with the files of its type (`resolve/pasted.go`). It is then asked about, and not changed.

**Not covered.** Rows that are pasted into an existing table. Tables repeat names and figures, so that would ask about ordinary work.

**Cost.** After an erasure, a new file that has another name between the very words that stand around the blank is asked about too, as prose is. If colleagues have changed a file of some type meanwhile, a returning device reads that file. If they took words out of it, it also reads each new file of that type that it wrote.
