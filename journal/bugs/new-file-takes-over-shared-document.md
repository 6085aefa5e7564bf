# A new file took over a shared document by its name

**Found by** a model tester (F2).

**How it showed.** A shared interview.md was renamed to "interview old town.md", and a new interview.md was begun before the folder had looked. The guest read the new one.

**Cause.** The word "old" made the rename count as an editor's backup. More widely, any file that appeared under a synced name was that document's next version, also after the old file was deleted or moved out.

**Fix.** The words decide (`foldersync/takeover.go`). A rename to such a name is a rename if the next file is unrelated. Another file over a shared or published document is held, unless it has half the word pairs of the old text. Files without words are compared by 16 probes of their bytes. An excerpt is sent, since it may be a redaction, but its later saves are still compared with the whole. Renaming the held file makes it a document of its own.

**Tried and dropped.** Ignoring such words in names altogether: some programs do name their backups so. Three quarters of the pairs, as elsewhere: by reckoning, two changed words in a short note would be held. The first fix let any excerpt pass for good, and a model tester began the new file with the old heading and then typed on. It also held each save of a shared file of over 8 MiB.

**Tests.** Those of `takeover_test.go`.

**Cost.** A save through a temporary file looks up the document's guests and public copies. If it has any, the two texts are compared. Such a save of a shared picture or recording is asked about if it was encoded anew. Two files that are mostly one form still count as one document.
