# A clash put "[...]" for a name that was only corrected (M1)

**Found by** a tester, which was a model, in 4 of 22 pairs of edits that were chosen to touch.

**How it showed.** One writer corrected "Kari Nilsen" to "Kari Nielsen", and another to "Karin Nilsen". The story read "[...] Nielsen". A rewording beside "Tromsø" gave "[...] of Tromsø".

**Cause.** `decide` blanked every word with a capital that the winner kept and the loser lacked. It never looked at what the loser had typed there.

**Fix.** `merge/standins.go`. If the two changed different words, the sentence gets both changes. If their changes overlap, the loser's words for the name are put in, word for word where the counts agree. The sentence is marked, and both versions are kept as conflict copies. The old name is gone in every case, as it was with the blank.

| Option | Outcome |
|---|---|
| Keep a word that only has a sentence's capital, and ask about it | Not built. "Marit told us" would undo a redaction for the present readers. Putting in the loser's words needs no guess about what is a name |
| Put in the loser's whole alteration, always | "from Bergen via towards Tromsø" |
| Put it in word for word, always | "Robin Quill" to "a clerk", beside a respelling, gave "a Quil" |

A blank is left in three cases: the loser typed nothing there, both changed one name in passages of different lengths, or the stretch is one of repeated records. In the first, a word that opens a sentence and is gone from the loser's text still counts as a name.

**Tests.** `TestAClashPutsInWhatTheLoserTypedForAName`, `TestAWordingThatMustWinGetsABlankOnlyForANameWithNothingInItsPlace` and `TestTwoCorrectionsOfANameAreBothMadeAndMarked`.

**Cost.** The marked sentence is one that nobody wrote.
