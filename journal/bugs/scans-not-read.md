# Scans were not read, and TIFF files did not open

**Found by** testers, who are models. A scan had no words for good once Tesseract had failed on it. Turned pages and photos from phones were not read. The viewer opened no TIFF file outside an archive.

**Cause.** Only a timeout counted as a failure that may pass. Pictures were read as stored. The viewer gave up on any file without text, and its decoder had no JPEG.

**Fix.** A picture is unreadable only if Tesseract itself refuses it just after reading another. Any other failure counts as too hard, and is tried again. A page [is turned](../wholly-read.md#turned-pages) until it reads well. TIFF files are drawn by hhrutter/tiff, which pdfcpu already brought in.

**Tests.** `TestAFailureThatPassesAgainstTesseract`, `TestTurnedPagesAndTIFFsAgainstRealPrograms` and `TestATIFFFileOpensAsPages`.
