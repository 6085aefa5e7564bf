# A folder asked about a save that only added a sentence

- **Found by** a model tester.
- **How it showed.** Ann changed "mayor said" to "mayor claimed". Bob added a sentence with "mayor said" to her text, and was asked whether he had undone her change.
- **Cause.** The old word beside one of its neighbours counted anywhere in the save.
- **Fix.** If a save has both wordings, the one with more of the text around it is the one in that place. Words that are added within a passage of a colleague do not displace it either.
- **Test.** `TestASaveWithAllOfAColleaguesChangeAsksNothing`.
