# The saves of five writers all became conflict copies (M5)

**Found by** a tester, which was a model.

**How it showed.** Five people each saved their own paragraph twice, each time on their own last save. Every second save became a conflict copy.

**Cause.** The second saves and the first merge had five nearest common ancestors. `base` joined at most four, to a depth of three, and otherwise answered "no base", which is a clash.

**Fix.** Any number of bases are joined, to any depth. The caps were there because the work grew as their power, so each set of bases is now joined once and remembered. One bound is left: 64 different sets below one base, which is about what the old caps allowed at worst.

**Test.** `TestAnyNumberOfWritersMergeSaveAfterSave`.

**Cost.** A base of N versions takes N merges, where it took none.
