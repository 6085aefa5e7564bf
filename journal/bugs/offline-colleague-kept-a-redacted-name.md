# An offline colleague's new sentences and comments kept a redacted name

**Found by** testers (models), by four routes, and as R14 and a loss of their own.

**How it showed.** A colleague typed the name anew while Redact ran elsewhere. It stayed if two names had stood side by side, if only the surname was typed, if the story had the name only in an address, if it had been cut or reworded first, or if the story had moved. The other way round, words that a colleague had put in the name's place became `[...]`.

**Cause.** Nothing said which words had been redacted. Each device read them off the blanks, which show neither where one phrase ends nor whether a late text still has the name there. The path for a moved story did not look at all.

**Fix.** The redactor notes where each erased version has each phrase, sealed under a key that is made from that version's ciphertext (`merging/redacted`). A device that still holds the version reads the exact phrases there, for its saves and its comments, whether or not the story has moved. It then notes the same for the late versions, so that the redactor's device clears those without a guess. [redacting.md](../redacting.md#telling-the-words-exactly) has the other options.

**Not covered.** The blanks are still read where no note opens: after a blank that was typed by hand, for a second redaction whose versions the colleague never had, for a late copy, past 256 versions, and for a sent edit whose author has not come back.

**Tests.** `TestAnOfflineColleagueLosesJustTheWordsThatWereRedacted` (seven stories by five moves), `TestWorkThatWasSentBesideTheNameLosesIt` and `TestWhatAColleaguePutInTheNamesPlaceIsNotTakenForTheName`. Without the fix 44 of their 46 rows failed. The other two are the plain story.

**Cost.** A redaction reads up to 256 versions of each document again, and writes a note for every 36 or so. A comment reads one or two versions of its document more, and keeps them in memory.
