# The question about a held file quoted a harmless word

**Found by** a model tester (F8).

**How it showed.** A save would bring back "The clerk Ida Okafor", and the question quoted only "The".

**Cause.** It quoted the first run of words that would come back. "clerk" had stayed, and ended that run.

**Fix.** It quotes the first run with a name, from near the name, or else the longest.

**Test.** Three more rows of `TestWhichWordsCountAsBroughtBack`.

**Cost.** A file that brings back no name is read to its end.
