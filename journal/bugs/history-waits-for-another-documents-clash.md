# The history of any document waited for a shared story's clash

- **Found by** a model tester, in a run of `mixed.py` with seed 88111.
- **How it showed.** While admins took in a guest's saves of a large story, their requests for any history took 20 to 40 s.
- **Cause.** Those requests list the names of the space's groups. A guest's group is named after its story, and finding that story's current version compares the words of all its heads.
- **Fix.** The name needs only the path. Heads that share one are not compared.
- **Test.** `TestAPathTakesAComparisonOfWordsOnlyIfTheHeadsDifferInIt`.
