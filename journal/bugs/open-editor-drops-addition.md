# A save from an open editor dropped a colleague's paragraph, or brought back a link

**Found by** a tester, a model, on the real programs.

**How it showed.** A colleague added a paragraph, and the folder replaced the file under an editor that did not hold it open. That editor's next save removed the paragraph for everyone, and nobody was asked. Such a save of a Word file brought back a link's address or an author that the colleague had removed.

**Cause.** A save was examined only for words that came back, and in an office file only for those of its paragraphs, cells and pictures.

**Fix.** A save is also compared with the last texts that its file had. If it lacks half or more of what was added since one of them, it is held, unless it could as well be a redaction. All else that an office file says is compared too, by checksums, but for its layout and its program's stamps. A PDF cannot be compared in that way, so its first save after a colleague's is held.

**What failed.** Holding every such save also held redactions, such as "A clerk told us" changed to "Someone told us". Merging against the earlier text was not built, since it would put back a paragraph that was cut on purpose.

**Tests.** `TestASaveFromAnEditorThatWasOpenDropsNoAddition` and `TestAWordFileBringsBackNothingThatItsTextDoesNotShow`.

**Cost.** Whoever deletes a colleague's latest passage on purpose, and writes something else in the same save, is asked. A save that takes words out reads up to eight earlier versions. Reading an office file starts a second process.
