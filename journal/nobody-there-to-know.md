# Two leaks that need absent knowledge

Both were called limits. A model that had not written those arguments tried again. Each has a script in `e2e/known`, which passes with `--control`.

## Work that outruns a move (R13)

Bob's device is cut off, with Carl's. Take two runs, in one of which Ann moves the story to a group without Carl. The two devices hold and hear the same in both, so they do the same in both.
Without the move, the edit must reach Carl: that is what a bundle and saving to colleagues are for. So it reaches him with the move too, and he can read it before any news comes.

| Tried against it | Why it fails |
|---|---|
| Seal the edit under a key that Carl gets only when a host has said that the story is still there | He reads nothing during a shutdown |
| Let a move take effect only when every lease has run out | It changes what Ann is told. A prepared space has leases of days, and Bob's edit reaches Carl meanwhile |
| Ask the hosts before each save | It closes only the gap of seconds, at a round trip for agreement on every write |

What was wrong was to leave it at that. Once Carl's device hears of the move, it now [stops showing the edit and any comment](bugs/crossed-edit-stayed-in-old-history.md). The leak is the time between the two arrivals.

## A copy whose two ends nobody online holds (R18)

**For a copy, the argument stands.** To know that Ben's edit is a redaction takes the original's key, and to change the copy takes the right to write there. If no device online has both, either the copy stays or somebody acts blind.

| Tried against it | Why it fails |
|---|---|
| Ben's device tells the copy's hosts | It must not know of the copy, which may be in a closed group or a source's space |
| Hosts withhold the copy whenever an edit of the original comes late | They would learn which documents are copies, and each offline comma would take one down |
| The copy waits until every writer's device has been heard from | One laptop in a drawer stops all copying |

**For a publication, it does not.** Ben's device reads both ends, sees the fault and recalls the story. It lacks only the right to withdraw. A share has the same gap, and closes it with a revocation that an admin signs beforehand. A withdrawal could be signed beforehand too.

That was not built. A withdrawal wins over every update that has not seen it, and admins' devices then destroy the public versions. So the signed one would let anybody who ever read the note, a reader or a former member's accomplice, take down the story and all its later updates.
Making it safe needs hosts to check that a present writer hands it in, and followers to accept that, which is a new kind of item. The publication therefore stays a known issue, and one that has a design.
