# A moved table or Word file kept a redacted name

**Found by** a tester (a model) (R4).

**How it showed.** Bob takes a name out of a CSV or Word file offline, and Ann moves it to more readers. They went on getting the name as the current text. A copy was taken away.

**Cause.** `carryCuts` dropped `blankFrom`'s answer that nothing could be blanked, and did nothing at all for a file without words.

**Fix.** Such a file is deleted at the new place, and its text waits for review. A note names the edit, so that a writer's decision stands and another edit holds it again.

**Test.** `TestALateRedactionReachesEachTextThatWasMadeMeanwhile`: a copy, a move and a publication, of prose, a table, a Word file and a photo, each with a redaction and with an edit that only adds.

**Cost.** An offline edit that takes a word out of a table, or changes a photo, takes the moved file away until a writer accepts it, as it does a copy. Its public copy goes too. The first fix did so even for 12 changed to 13, and for a photo that the mover had replaced since. A tester (a model) found that, and both are now spared. Bob's edit still waits at the old place, so there are two things to review.
