# One bad sector wiped the whole log of a source's space

**Found by** a tester, a model, who tried to break the fix for a lost table of aliases. Five unsent notes were gone, 300 KB from the bad sector.

**Cause.** Only a file's first block had its name. Blocks with no name looked like what a crash leaves of a removed file, and were overwritten.

**Fix.** Every block has the name. A file that has lost its first block goes on with a hole there. Blocks from 0.6.0 get their names at the first start.

**Cost.** Renaming or removing such a file writes each of its headers. A lost header still costs its whole block, of 60 KB, and the device says that entries were lost.

**Test.** `TestALostHeaderCostsAFileOnlyThatBlock`.
