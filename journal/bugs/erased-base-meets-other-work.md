# An erased base hid a cut from moves, reviews and a second eraser

A model tester found these with hundreds of short crossings. In each, someone cut a name and erased the version that had it, while a colleague was apart.

| The colleague | What happened | Cause and fix |
|---|---|---|
| Cut another name, and erased that version too | The two were never joined | Each erasure had spared its own side, which passed for one eraser who had seen both. It must now be the same device |
| Cut another name, while the eraser moved the story | The moved story kept it | Only a join looked for cuts without a base. Moves and reviews now use the same routine |
| Moved the story and edited it | The copy kept the erased name | Such a move is given up, so nothing followed it. Its copy now gets the cuts, like any other copy |
| Edited and deleted it | Accepting the cut brought back the colleague's text | A review began from the deleted text. The eraser's side now wins there too |
| Edited it, as did a guest | The colleague's paragraph was only in the history | The guest's edit got the oldest version as its parent, which was now the colleague's. It gets one from the current version's past |

**Tests.** `internal/peer/erased_base_test.go`.
