# Two documents at one path became one

**Found by** the model testers "history", "clients" and "saved".

**How it showed.** A text that was put offline replaced a colleague's at the same path. Or her document ended, with its history, comments, guest and public copy. A synced folder did the same to two copies of one file.

**Cause.** The later document was always folded into the earlier, or deleted as its twin.

**Fix.** Both stay listed. One goes only if they have the same bytes, and it has one version and no comment, guest or public copy.

**Test.** `TestAPutToAPathThatHasNotArrivedHidesNothing`, `TestOfTwoCopiesOfAFileTheOneWithACommentStays`.

**Cost.** A put to a path whose document has not arrived now shows as a conflict name.
