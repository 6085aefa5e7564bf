# A move dropped a colleague's rename

- **Found by** a model tester of the record of requests, as a lead.
- **How it showed.** A file was dragged to another scope while a colleague renamed it. The old name, which may be a source's, stayed. `mv` did the same.
- **Cause.** Only the content of an edit followed a move.
- **Fix.** The new name follows too, unless the mover chose one or the copy is public.
- **Test.** `TestWhatTakesWordsAwayReachesAStoryThatMovedOrCameBackMeanwhile`, the routes with a rename.
