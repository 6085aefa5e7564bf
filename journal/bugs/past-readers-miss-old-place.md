# Past readers left out a moved story's old place (A7)

**Found by** a model tester.

**How it showed.** `who DOC --on DAY`, for the day of a move, listed only the new place's readers.

**Cause.** It checked only that the document had arrived by the end of the day.

**Fix.** It follows the moves of that period back, and adds the readers of each earlier place until the move. If one is in another space or cannot be found, it refuses and says so.

**Test.** `TestPastReadersOfAMovedDocumentIncludeThoseOfItsEarlierPlaces`.

**Cost.** For a document that moved in the period, one listing of deleted documents.
