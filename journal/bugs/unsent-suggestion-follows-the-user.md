# An unsent suggestion was offered on the next passage, and lost with any erasure

- **Found by** a model tester.
- **How it showed.** A suggestion that was closed with Esc came up again, ticked, on another passage. Once its passage had changed, an erasure of anything emptied it.
- **Cause.** A document had one draft for all new comments. A wording starts as a copy of its passage, so all of it went with that.
- **Fix.** Each new comment has its own draft, which only Continue or the same words take up. An erasure blanks only those words of the passage that the text no longer has.
- **Tests.** `TestAnUnsentSuggestionStaysWithItsPassageAndKeepsItsOwnWords`.
- **Cost.** A word that was only cut is blanked too.
