# A save from an open editor dropped a colleague's paragraph, or brought back a link

**Found by** a tester, a model, on the real programs. A review of the first fix, also by a model, found four more ways.

**How it showed.** A colleague added a paragraph, and the folder replaced the file under an editor that did not hold it open. That editor's next save removed the paragraph for everyone, and nobody was asked. Such a save of a Word file brought back a link's address or an author that the colleague had removed.

**Cause.** A save was examined only for words that came back, and in an office file only for those of its paragraphs, cells and pictures.

**Fix.** A save is also compared with the changes between the last texts that its file had. If it undoes one, or a sentence of one, the user is asked. The bytes decide only whether the file waits for the answer. If it does not, the question is stored with the file's record, and one answer takes the save back.
All else that an office file says is compared too, by checksums, but for its layout and its program's stamps. A PDF cannot be compared in that way, so its first save after a colleague's is held.
The index also notes that a file was empty, since a tester found that a colleague's first text in one was dropped unasked. A save that lacks any word of a change, or any of what it put between two words, is sent and then asked about, since a similar row of the user's own passed for the colleague's. So is one that has the change in another place, as a tester showed with two rows that were alike.

**What failed.**

- Sending unasked whatever could be a redaction. That lost the paragraph if the stale save only cut, equalled an earlier version, shared three words with the change, or undid a short replacement.
- Holding every such save. `sed -i '/Robin Example/d'` on a colleague's new line leaves the same bytes as an old editor, and the name would stay current until someone noticed the question.
- Noting every record of size zero as an empty file. A download that was never placed has such a record, and the note advanced the folder's marker.
- Taking 16 words of a change, in whole sentences, as proof that the editor had reloaded. Two people can paste the same statement, and the rest of the change was then dropped. `TestNoPartOfAChangeProvesThatASaveHasSeenTheRest` shows it.
- Merging against the earlier text was not built, since it would put back a paragraph that was cut on purpose.

**Tests.** `TestASaveFromAnEditorThatWasOpenDropsNoAddition`, `TestASaveThatCannotWaitIsSentAndThenAskedAbout`, `TestASaveOverAChangeOfLayoutAloneIsAskedAbout`, `TestASaveThatMakesAColleaguesChangeInAnotherPlaceIsAskedAbout` and `TestAWordFileBringsBackNothingThatItsTextDoesNotShow`.

**Cost.** Whoever deletes or rewords a colleague's new sentence on purpose is asked. A save reads up to eight earlier versions. Reading an office file starts a second process.
