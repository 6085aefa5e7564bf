# Unsent work that was no plain edit kept a redacted name

**Found by** a tester (a model), in three forms.

**How it showed.** While a colleague redacted a name, an offline writer renamed the story and saved the next draft under the old name, or deleted it and saved it again, or restored its first version. Each went out with the name, while `erasures` said that every peer had carried the redaction out.

**Cause.** A returning device blanked only the saves that it was about to merge, and some that a deletion or a move had left behind. A draft at the story's path is another document, and a restore does not build on an erased version.

**Fix.** After the merge, one pass goes over all that the device still withholds: in the story, and in the documents that were put at its path. A row of versions that has the named words is written again in place with blanks, and dropped (`resolve/unsent.go`). That replaces the pass for left-behind edits. A draft's added words are asked about, as an edit's are.
A document that takes the path of a deleted one already waited for that. One that takes the path of a renamed one now does too, by a mark in its nonce (`vault/vacated.go`).

| Option | Why not |
|---|---|
| Count the draft as a replacement | A replacement is checked against its forerunner's deletion. There is none, so it would be kept from newcomers for good |
| Withhold every new document until the device has caught up | New work would wait for a backlog |
| Have the redactor's device clear it | Readers have the name until that is online, and after a restore no blank tells it the words |

**Test.** `TestUnsentWorkThatIsNoPlainEditLosesTheName` has ten kinds of work, with the redactor off. An unrelated draft at the path stays as it is.

**Cost.** A rename is remembered in memory. A new document at such a path waits for the renamed one, and hosts can tell that the two belong together.

**Left.** If the peer restarts between the rename and the draft, the draft is not withheld. It is then only asked about, as a pasted passage is. Comments on such a draft, and a draft that is an office file, keep the name.
