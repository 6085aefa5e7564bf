# A put of an old download undid a redaction

**Found by** a tester (a model) who followed the manual's first example (R1).

**How it showed.** Ana runs `get -o`, the editor takes a name out and shares the story, and Ana puts her edited file. The name was current again, and the guest read it. `put DIR` refused the same file.

**Cause.** A put with no base builds on the current version. Nothing remembered which version the file came from: the record of handouts knows a file by its first bytes, which an edit changes.

**Fix.** `get -o`, `get > FILE`, exports and the web app's downloads record the version as *kept*, under its document and its file name (`handouts/kept.go`). If the document has changed since, a put is asked the question of `revival`, as an import is, and the audience guard holds it (`documents/downloads.go`). That follows the document through renames, moves and deletion, and covers a file of the same name that is put elsewhere. After an erasure there is nothing to compare, so it asks if the device has no download of the current text, or the file fills a `[...]`.

A tester (a model) broke the first fix twice. `--yes` answered the question unseen, and now only `--bring-back` or a yes to this question does. And setting a value back in a new download was refused, so once the current text has been downloaded, only a word that is written like a name is asked about.

A second look found more. A put failed whenever a colleague saved during its upload, and now the question is only asked again. A file that is like a document which a colleague has deleted is asked about. After an erasure, so is the first put that adds a name, and a pipe that only appends to the current text passes.

**Other options.**

- Building on the downloaded version and merging, as the issue proposed. The base would be a guess once there are two downloads, and a guess must not rewrite a text.
- Asking about every put that brings words back. A program that sets a field back and forth would stop working.
- Counting every read as a download. The editor and any script read the current text all the time, so the latest read says nothing of the file.

**Not covered.** A file that was downloaded on another device or through a pipe, or is put as a new document under another file name.

**If the whole document has been erased,** its name must be forgotten, and the same tester's put brought the text back. The record now keeps the file's extension beside the document's ID. If a colleague erased it, a put of that type is asked about unless it goes to a document that the user has kept or written. The test is `TestAPutIsAskedAboutOnceAColleagueHasErasedAWholeDownload`.

At first any file of that type was asked about, until one yes. A tester (a model) showed that this stops an unrelated new file, and that the yes for it leaves the download unguarded. A few bits of the name would aim better, but would confirm a guess at it.
So a download now gets an outline, as a synced folder's files do: the lengths of some of its sentences. A file is asked about if it fits that, or if its name is as long as the download's, since lengths miss a short text that was rewritten. A yes for the name alone leaves the outline in force.
A tester (a model) then got past that with one added column, and with three changed words. So prose also gets the lengths of a few runs of five words, of which a quarter is enough.
A table, an office file, a picture and a download whose outline was never noted still stand for every file of their type, until one yes. The test is `TestOnlyAFileThatMayBeAnErasedDownloadIsAskedAbout`.
The outline is made in the background, after each download and each put of a downloaded document. It costs one reading of the file, and up to three small records for each way of dividing it.

**Test.** `TestAPutOfAnOldDownloadIsAskedAbout`: five events, each for prose, a table and a Word file.

**Cost.** One more synced write for a download. On a device that has downloaded anything, a put costs one lookup more, and for a downloaded document one more synced write. The API has a new parameter, `download`.
