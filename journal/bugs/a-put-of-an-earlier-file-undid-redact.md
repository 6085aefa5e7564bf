# A put of an earlier file undid Redact

**Found by** a tester (a model), in two forms.

**How it showed.** With everyone online, a writer put an edited file from before a redaction, and a newcomer read the name. Either it was a download, and the story's path had changed, as Redact itself does to a title. Or it was the writer's own file, which had never been downloaded.

**Cause.** A file that does not replace its story was compared only with the earlier versions, and those had been erased. And only a download counted as a file.

**Fix.** The redacted story shows where its words were. A put with no base is asked about if it has words there, or in the title's blank, and either replaces the story or is a new document like it (`documents/redacted.go`). That needs no record, so it also covers a file from another device or a synced folder. Someone who has downloaded only clean texts is rewording the blank, and is not asked.

| Option | Why not |
|---|---|
| Record every put as a kept file | A synced write for each put, and programs that take turns on a document would be asked |
| Ask about every put that fills a blank | Tried. Three existing tests, in which a program writes a name on purpose, were held |
| A new parameter for "this is a file" | A peer of an earlier release refuses what it does not know. `size`, which `put FILE` sends already, says it |

**Tests.** `TestAPutOfAFileFromBeforeARedactionIsAskedAbout` has six events for both kinds of file. `TestAFileThatIsMadeFromTheCleanTextIsPutUnasked` has ordinary work.

**Cost.** In a scope with an erasure, the put of a new file lists the scope's notes, and reads each redacted story of its type and about its size or less. While a story's title is all blank, a new file that is like it is asked about under any name.

**Left.** An author's own file after a cut by hand, which leaves no blank.
