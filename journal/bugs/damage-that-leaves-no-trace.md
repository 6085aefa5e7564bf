# Damage that leaves a home as it could have been

**Found by** reading, when [damage to a home's files](../handouts.md#damage) was made to fail closed. **No design removes these two.**

## A home that goes back with no trace

A laptop is shut down, and its disk is snapshotted. In one history it stays off. In the other it runs offline, a document is downloaded to a stick, and the snapshot is put back.
The disk then has the same bytes in both, and no peer has heard anything. So the guard asks about the file on the stick only if it asks about every file after every start.

A backup from 0.5.0 or before is the same, as is a home that has lost both `logs.json` and the log that it named. Each is what an earlier release leaves, on its way to a new machine, and that must open with no alarm.
Keeping the list in another file only changes which two must be lost.

## A changed value in the settings

This argument was [later refuted](settings-damage-passed-for-an-edit.md) for damage in place. `"budget": 0` becomes `"budget": 1` by one flipped bit, and by an editor. With no passphrase the file may be edited, so it must be read in the second case, and is in the first.
A checksum shows that the value changed, but not why. It can only make the editor take one more step, and break the programs that do not.

That price is paid for the addresses of proxies and of the phone app, where a changed digit tells a stranger about a source. A file that an editor or an earlier release left has no checksum until the peer next writes it.
`TestDamagedSettingsNeverDropTheProxy` and `TestDamagedSettingsNeverNameAnotherProxy` flip each bit.
