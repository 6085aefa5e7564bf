# A cut name came back when a colleague typed it afresh

Found by reading, by a model. One person typed a name in the editor and took it out again. Another, who was apart, typed it elsewhere. Their edits were combined letter by letter, with no check.

An earlier rule for that was undone, since three people who typed at one point got a conflict copy. Typing just before a word turns "TheEnd" into "The mEnd", and only a word that grew at its end was known to be no cut.

A word is now no cut if keys went into any one point of it. Typing that was done apart is merged by its texts if one side has added a word that the other cut.

Tests: `TestANameThatOneCutStaysOutThoughAnotherTypedItApart`, `TestHalfTypedWordsAreNoCuts`.
