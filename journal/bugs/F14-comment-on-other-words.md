# F14: a comment landed on another sentence

**Found by** a model tester (browser).

**How it showed.** A colleague changed the selected word while the comment's dialog was open. The comment went to the same word elsewhere.

**Cause.** With the selection gone, the page sent the old quotation and its number.

**Fix.** The dialog says that the words have changed, and keeps the comment, which can then go on the whole document.

**Test.** `TestACommentOnWordsThatAColleagueTakesOutLandsOnNoOthers`, in a browser.

**Cost.** None.
