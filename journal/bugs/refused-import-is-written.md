# An import that the guard refused had already sent its other files

**Found by** a tester, a model. `put` of a directory said that it was not written, and the wider space had all but one of its files.

**Cause.** Each file was written as it came, and the question was put at the end. The web app also sent files one by one.

**Fix.** If the guard could hold a file, the import waits in an encrypted temporary file until all have passed. That takes as much free room again. The web app shows every file to the guard before it uploads one.

**Tests.** `TestAnImportAsksBeforeItWritesAnyFile`, `TestAnUploadOfManyFilesAsksBeforeItSendsAny`.
