# A story that was replaced and moved undid a cut or a deletion

- **Found by** a model tester of the record of requests.
- **How it showed.** Offline, someone deleted a story, put an edited file at its path and moved it to a group, in either order. A name that a colleague had cut stayed, and so did a story that she had deleted.
- **Cause.** The check of replacements saw only those that were still listed in the scope. An edit that followed a move stopped at the deleted copy.
- **Fix.** Both now follow a story through moves and replacements in turn. A replacement inherits from a moved copy only if it has most of its text.
- **What remains.** An erasure by release 0.6.0 does not reach a replacement that has moved, since it left no word of which ones its signer knew.
- **Test.** `TestWhatTakesWordsAwayReachesAStoryThatMovedOrCameBackMeanwhile`, the routes with a replacement.
