# Renaming a large file shut a slow reader out of the space

**Found by** a tester, who is a model, on the real programs.

**How it showed.** A 30 MB file was saved and then renamed. A reader on 2 Mbit/s could not list or read anything until the whole file had come.

**Cause.** The rename passed the large version, and waited for it on the reader's device. After 10 s the device gave it up, and compared with its hosts again. That comparison ends only behind the large write.

**Fix.** Each part of a document that arrives keeps that document's waiting items for 20 s more. The copy still says that it trails.

**Test.** `TestAnEditOfALargeFileOnItsWayLeavesASlowReaderTheRestOfTheSpace`.

**What is left.** The rename is still given up if its file waits for over 10 s behind other large files.
