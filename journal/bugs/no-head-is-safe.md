# A cut name showed again until a writer was online

Found by reading, by a model. Two people each cut another name while apart, and both went offline once their saves had reached a host. A reader was shown one of the two versions whole, with the name that the other had cut.

Only a writer's device can join versions, and the current text was always a version.

Now any device works out what the join will be, and shows that as an interim text. A tester of the fix, a model, found that a reader's `cp` still took one version whole. It now takes that text too.

| Option | Result |
|---|---|
| Refuse to read until the join | A synced file keeps the name, and any two rewordings would lock readers out |
| Serve other bytes under a head's ID | A version would differ between devices, and folders and search would not notice the change |
| An interim text with an ID of its own | Chosen. It costs one merge on each device, kept in memory |

Tests: `TestAReadersCopyHasTheInterimText`, `TestAReaderHasTheJoinedTextBeforeAnyWriterHasJoinedIt`, `TestAnErasureTakesTheInterimText`, `TestAnEditOfTheInterimTextBuildsOnTheJoin`.
