# L6: a small edit of a large text took minutes to merge

- **Found by** a model tester of the limits.
- **How it showed.** Two people each changed one cell of an 8 MB table, and `get` waited up to 49 s. Four people added sixteen sentences to a 2 MB story, and their saves timed out.
- **Cause.** The merge itself was a small part. Before and after it, a device asks of each pair of versions what one took out that the other has. Each time, `merge.CutsOf` made lists of all tokens and words of both texts, and a map of all pairs of words: 190 times the text's size. `NewNames` and the count of words read everything likewise.
- **Fix.** Nothing about a word depends on another line, so the lines that all texts share cancel out of every count (`merge.Unshared`). If no word is rarer than it was, that is the end. Otherwise the texts are read once as a stream, and only the rarer words are kept. `Prose` makes its lists at their size, and does not compare sentences that are equal.
- **Tests.** `TestASmallEditOfALongTextTakesLittleMemoryToCompare` counts the bytes allocated. `TestReadingOnlyWhatDiffersGivesTheAnswersOfReadingEverything` keeps the old code, and compares the two on 3,000 seeded edits. Once, the whole old package was also compared with the new on 40,000, through `Prose`, `Files`, `Diff`, `NewNames` and the methods of `Cuts`. No answer differed.
- **Cost.** None. A text that is all one line gains only from the streaming.

| The case, on four busy cores | Before, one run | After |
|---|---|---|
| Table: the slowest `get` | 49 s | 3 s |
| Table: CPU of both devices; peak memory | 116 s; 856 MiB | 8 s; 197 MiB |
| Story: saves taken | 10 of 16, in 45 s | 16, in 5 s |
| Story: until all have one text; CPU | 18 s; 212 s | 9 and 11 s; 42 and 51 s |

The change to `CutsOf` and the count of words alone gave 6 s and 14 s for the table, and 21 s and 92 s for the story. That to `Prose` took it from 0.69 s and 574 MB to 0.44 s and 263 MB.

**What is left.** `Prose` still reads all three texts whole, at 0.4 s for 2 MB, and most of the story's CPU is now that. Giving it only the changed paragraphs was not tried, because it would change answers: whether a sentence has moved depends on its being the only one in the whole text.
