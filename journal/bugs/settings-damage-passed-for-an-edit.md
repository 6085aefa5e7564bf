# Damage to the settings passed for an edit (H7)

**Found by** a model, by reading. With no passphrase, one wrong bit in `settings.json` could change a number or an address unnoticed.

**Cause.** People may edit the file, so it has no checksum as a whole. [The earlier argument](damage-that-leaves-no-trace.md#a-changed-value-in-the-settings) said that the two cannot be told apart. It looked only at the bytes: an edit also changes the file's time, and damage does not.

**Fix.** The tally keeps the file's checksum and time, from the last write or start. Other bytes under the same time are refused as damaged. The peer sets that time 4 s back, so an edit in the same tick of a coarse clock still has another.

An edit is noted only once the store has opened. The first build noted it earlier, and so changed a home that it then refused as a later release's.

A checksum of the whole file that an editor must delete was rejected, since it breaks the programs that edit it as the manual allows.

**Test.** `TestDamageChangesNoSettingAndAnEditStillDoes` flips each bit, after a write by the peer and after an edit.

**Cost.** One more read of the file for each write of it. An edit that puts the old time back is refused until the file is saved again. Damage still passes if the file gets a new time too, or the tally is lost.
