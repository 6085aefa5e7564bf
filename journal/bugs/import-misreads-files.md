# An import misread ordinary files

- **Found by** a model tester who tried what users have reported of other products (T18, T33).
- **How it showed.** Half of a name was dropped, a quoted team was cut at its comma, a mentor's card was taken for the newcomer's, ditto marks swallowed rows, and names in other code pages were garbled. "Desk" became a second team. An interrupted import lost its links.
- **Cause.** The reader guessed: any card in the row, Windows-1252 for all that is not UTF-8, and commas before it looked for the team.
- **Fix.** It reads only the headed columns, matches whole team names first, and refuses with the line what could mean two things. The preview shows each row. Importing again gives the unused links again.
- **Test.** `TestATableIsReadByItsHeadingsAndTheTeamsThatThereAre`, `TestABadTableIsRefusedWithItsLine`, `TestImportingAgainMakesNoSecondLink`.
- **Cost.** A file in Windows-1252 with an accent has to be saved again as UTF-8.
