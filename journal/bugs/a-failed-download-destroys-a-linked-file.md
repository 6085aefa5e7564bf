# A failed download destroys a linked file

**Found by** a model tester.

**How it showed.** `get -o LINK` left a part of the new text in place of the old file when the peer died.

**Cause.** A link was written through, like a pipe.

**Fix.** The file that it leads to is replaced once the whole text is there. The standard output is still written to.

**Test.** `TestADownloadThroughALinkReplacesTheFileOnlyOnceItIsWhole`.
