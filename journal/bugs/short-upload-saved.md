# An upload that ended early was saved

**Found by** a tester, a model. `put` of a file that another program had just cut short exited 0, with 5 of 100 MB.

**Cause.** Nothing compared the content with its announced size.

**Fix.** Content that is shorter than announced makes no version.

**Test.** `TestAnUploadThatIsShorterThanAnnouncedMakesNoVersion`.
