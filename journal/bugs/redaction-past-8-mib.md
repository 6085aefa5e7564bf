# A redaction past a file's first 8 MiB reached no copy

**Found by** a tester (a model) (R5).

**How it showed.** A name in the last row of a 9.4 MB table stayed in its copy and its publication after the offline redaction had arrived.

**Cause.** `wording` passed the words up to the extractor's cap off as the whole file, so no cut was found.

**Fix.** `resolve/unread.go` remembers which versions were read only in part. Their words still show what is gone, but any change to such a file counts as a redaction of unknown words, and neither side of its clash counts as harmless. Comparing the whole of a plain file was the other option: it would tokenise up to 128 MiB in each merge, and do nothing for an office file.

**Test.** `TestALateRedactionPastWhatIsReadOfAFileReachesThemToo`.

**Cost.** An offline edit of a file with over 8 MiB of words, or with a part that cannot be read, takes down the copies and publications that crossed it even if it only added.
