# Bounding what hostile peers can add

The problems were found by reading the code, and each was then shown by a test in `sim/flood_test.go` or `sim/babble_test.go`.

| Problem | Before |
|---|---|
| Device records and relayed retirements are unsigned, and anyone may retire a key of their own. So a space's ID was enough to add records | A stranger added 8 of 8 |
| An item cites every head, and at most 8,192 | With 8,202 more heads, nobody could write |
| Records were bounded for each outside device, and not at all for members. Devices cost nothing | The host was still taking them at 20 MiB |
| A stranger's announced heads were kept, as were closed channels that waited for a write | 199 MiB and 116 MiB on one connection |
| A bad record, or a second `Open`, ended the connection differently if the space was held | |

## Records

| Option | Verdict |
|---|---|
| Make such records malformed | No. A retirement must be able to precede its person's first grant, and it would need a new rule set |
| A cap on a space's records | No. Whoever reaches it keeps out the cut that would remove them |
| One ration for all members | No, for the same reason |
| A ration for each sender's person, and none for admins and hosts | Chosen. It only delays, so peers still converge. A member who may share can still invent people |
| Hold a stranger's records until one is signed for a known person | Chosen. A new member can still bring its own grant to a host that is behind |

The sizes, 16 MiB and 4 MiB a day, are guesses meant to sit far above honest use. They were not tuned.

## Heads

Citing only some heads would drop cuts from an item's past, and with them the promise that a later write never reaches a removed
person. So a writer joins the heads with a second device record of its own, which changes no answer and needs no new kind of record.
The threshold of 256 keeps an item's heads to 8 KiB, and is high enough that writers who merge at once rarely cause another round.

The flood also showed that choosing landmarks walked a tangled graph once for each, about 60 ms under the node's lock for every `Heads`.
