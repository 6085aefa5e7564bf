# A drag into a closed group was undone, or gave something away

**Found by** a tester, a model, on the real programs.

**How it showed.** A colleague edited a document as its file was dragged away, and it stayed listed for the wider readers. A new file under a dragged one's name became its next version, and reached its guest. An empty file in a dragged directory was sent unasked, with that directory's name.

**Cause.** A missing file whose document had changed was simply fetched again. A file under a known name was taken for an edit without asking the other folders. Empty files were not traced.

**Fix.** With another folder present, a missing file is always stored as leaving, with the version that it had, and the edit follows the move. Another file under its name waits until the other folders have looked. An empty file is traced by its ID and its last two names.

**Tests.** `TestAnEditThatComesBeforeADragIsSeenFollowsIt`, `TestAFileThatTakesADraggedOnesNameAtOnceIsANewDocument` and `TestAnEmptyFileGivesNoDirectorysNameAway`.
