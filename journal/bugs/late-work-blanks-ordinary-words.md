# After Redact, ordinary words are blanked and the history is erased

A tester (a model) redacted a name. A colleague put "the clerk" in the place of the blank, and copied the story. Within 20 seconds every "the clerk" in both was `[...]`, and every earlier version was erased.
The same followed if the colleague made that edit while apart, or filled in a quotation's own `[...]`.

The redactor's device keeps no words. It reads them off late work, by the places of the blanks, and believed whatever it read. Three things that are certain now bound that guess:

1. A redaction leaves its words nowhere in its text. So words that the clean text still has were not redacted.
2. A copy of the clean text, or of a later one, is not late work.
3. The yes dealt with all that came before the clean text, so late work erases none of that.

If a colleague who is apart replaces the name with words that the story has nowhere else, those still become `[...]` in their edit. Only the name could tell the two apart.
Keeping its length was rejected for the reason that a short hash was: it helps to confirm a suspect.

Test: `TestOrdinaryWordsInThePlaceOfABlankAreNotTakenForTheName`.
