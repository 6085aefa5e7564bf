# A passage was called gone though nobody had looked for it (V9)

**Found by** a tester, who is a model. Once a story grew past 1 MiB, its comments were "on a passage that is no longer in the text".

**Cause.** A text that the editor cannot take was read as an empty one. Mixed line ends, another encoding and a file that is not on the device did the same.

**Fix.** Such a thread has `unsought`, and the command line and the app say that its passage cannot be placed, and why. It costs nothing.

**Tests.** `TestAPassageIsCalledGoneOnlyIfItWasSought`, and in the browser `TestACommentOnATextThatHasGrownTooLongIsNotCalledCut`.
