# A nickname that was typed offline passed a redaction unasked

**Found by** testers (models), as R17.

**How it showed.** While a name was redacted, an offline colleague typed a nickname in small letters, or one that the story had as another word. No question was asked, and guests and newcomers read it.

**Cause.** A merge asks only about new words that are written like names, since to ask about more is to ask at every merge.

**Fix.** The returning device now knows for sure that the story went through Redact, which is rare. It then asks about every uncommon word that its unsent saves add (`resolve/redacted.go`). The text is not changed, and is kept from new readers until a writer answers. Merges that cross no Redact are as before.

**Not covered.** Comments, titles, files that are not prose, a guest's own edits, edits that had been sent already, and those that stay behind a move. After a name was cut by hand, only words that are written like names are asked about.

**Tests.** `TestWhatWasAddedOfflineBesideARedactionIsAskedAbout` and `TestAGuestGetsAnOfflineAdditionOnceAWriterHasAnswered`.

**Cost.** Most offline edits that cross a Redact raise one question, and guests get no update until it is answered.
