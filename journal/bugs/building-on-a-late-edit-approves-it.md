# Building on a late edit approves it

**Found by** a tester, a model. Words that were signed after a confirmed removal count once a colleague who has not heard of it edits another paragraph. This is still open.

**Cause.** Any child supports its parents.

**What was tried.** Commits f1df7c55 and cae54c32 set such a child aside with the late edit, and made the colleague's own change again. The first alone brought back a name that the colleague had cut, wherever the change could not be made again. With it, fault schedules 2408, 2734, 2743 and 2908, with previews, failed: in three that were read, peers ended with different heads or changed theirs. All four pass just before it. Both commits were undone.

**Test.** e2e/known/late_edit_counts_under_colleagues.py.
