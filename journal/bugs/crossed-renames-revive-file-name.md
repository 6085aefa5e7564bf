# A directory's rename undid a file's

**Found by** a model tester (F5).

**How it showed.** One person took a source's name out of a file's name. Another, apart, renamed its directory, or changed the same words of its text. The old name came back for everyone.

**Cause.** A merge kept one whole path, and a synced folder wrote its whole stale path over the current version. Heads whose texts clashed could stay side by side, so their paths were never merged.

**Fix.** `resolve.MergePaths` merges the file's name and each run of directories apart, for both. Where both sides changed one part, the later stands, unless it alone keeps a word that the other took out. Heads with different paths are always joined.

**Tried and dropped.** `renamedLike`, which replays a rename onto another path. It brings back a directory's old name if the other side made a directory inside it.

**Tests.** `TestAPathMergesByItsParts`, `TestARenameOfAFileStandsWhateverCrossesIt` and `TestRenamingADirectoryUndoesNoRenameOfItsFiles`.

**Cost.** Two `put`s that clash, of which one came with a rename, now make a conflict copy at once.
