# Text goes to new readers through one door

Publishing, sharing, copying, moving and granting without history each had checks of their own, and each missed some way in which a colleague takes a name out. `internal/app/guard/door` now has the only one. [The manual](../docs/reporters/publishing.md#before-a-text-goes-to-new-readers) gives its three rules.

Only `Door.Clear` makes a `Cleared` that has content. The writes of a publication, a share and a move take that type, and a copy reads from it. The vault lies below the door, so the linter keeps others from calling its `Copy`.

## What failed

| Option | Why not |
|---|---|
| Compare words, to guess whether a cut was missed | There are none to compare if the old version is erased, the cut is in a guest's copy or another scope, or the file cannot be parsed |
| Trust the device's state | It says "in sync" for some seconds after a link has died |
| Ask only the primary host | That host may lack what most have saved. During a request the device compares with all the hosts that it reaches |
| Require a direct answer from most hosts | A phone may reach only one. That host must then be in step with most, and have their word from after the request began |
| Make every offline publication a provisional version | Hosts serve only the latest version, so an update would take the copy down. And hosts and all of a space's readers can read it, even if the story is a group's. Offline requests are stored and repeated |

## Cost

Each such request takes an exchange with the hosts. Offline, a copy or move to more readers and a grant without history are refused. An offline publication is dropped after anyone else's change to its story, even one that only adds words.
