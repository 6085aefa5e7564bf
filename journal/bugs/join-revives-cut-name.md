# A join put a cut name back

Found by testers, which are models, in four ways.

| How it showed | Cause | Fix |
|---|---|---|
| With three heads, a paragraph was there twice, once with the name | A loser was left out when the base for the next head was looked for | Losers count, as they do when the joins are made one at a time |
| Two writers accepted one suggestion, and one cut the name again | Cuts were looked for only against the base | [The last check](../last-check.md) reads both histories |
| The name was in small letters | Only words written like names counted | Any word counts |
| An offline move crossed the cut | An edit that stayed for review gave the moved text nothing, and only its author's device carried it | Its cuts always go along, by any writer's device |

Tests: `internal/peer/unseen_cuts_test.go`, and `TestANameThatIsTypedAfreshClashesWithItsCut`.

A tester of the fix found three faults in it. Everyday words such as "said" were blanked, so they now count only where they stood. Each step of a long branch compared whole texts, and now compares the changed lines.
Declining an edit left its blanks if their paragraph had been edited (`TestDecliningACutFillsItsBlanksThoughTheirParagraphWasEdited`).
