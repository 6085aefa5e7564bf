# A doubt stayed behind when its text was duplicated

**Found by** a tester (a model), on six routes (R2, R3).

**How it showed.** A member without history read a redacted name after a folder with a conflict copy was copied, an undecided table was duplicated, a questioned story was imported or was deleted and put again, or an undecided file was deleted and restored. An export wrote a questioned story under its own name.

**Cause.** Only `Put` looked for duplicates, and only among live stories with a question. A clash is a doubt too, but lives in its conflict copy, which a duplicate lacks. Listings come from an index that has no asks. A restore was sealed like its deletion, which every reader may open.

**Fix.** `edit.askIfDuplicate` is the one place that decides, for imports and copies too. It compares with all that is `Doubted` in the scope: stories with a question, deleted or not, and both sides of each clash (`resolve/sides.go`). A side counts by the words that the other took out, in half of their sentence (three words in a row, the first try, held unrelated stories about "the City Council"), or by its bytes if it has no words to read. The duplicate gets a question of its own. `Doubts` warns of a conflict copy that has such words, so `cp` and `mv` ask.

**Test.** `TestADoubtTravelsWithItsText`: a question and a clash, by put, import, copy, deletion, restore and export, for prose, a table and a Word file. It ends with an ordinary file, which passes.

**Cost.** In a scope with a conflict copy, each save reads its first 8 MiB before it writes, as it did already in a scope with a question. Each clash is read once for each version of its document. A scope with neither pays one more look at the index.
