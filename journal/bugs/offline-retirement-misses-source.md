# An offline retirement missed a source that only the lost device knew of

**Found by** a tester, a model, on the real programs.

**How it showed.** A reporter met a source on her laptop while her desktop was off. She retired the stolen laptop before the desktop had connected. Once online, the command exited 0, and the laptop went on reading what the source sent.

**Cause.** A device ignores the list of a retired one, which a thief may have written. That list alone named the alias. Everyday spaces were missed in the same way.

**Fix.** A retirement notes in the person's list that the lost device's list is still to be read, and is pending until it has been, after restarts too. `Mesh.Salvage` reads it once. It takes only entries that lead to spaces, and changes or deletes none. An alias does the same with its retired keys. After an upgrade, a device does so for the retirements that it made before, if the list is sealed to it. Otherwise `recover` brings those spaces.

The test also showed that a space which arrived during the command counted as confirmed before the retirement was in it. It is now put in first.

Reading retired lists always would have been simpler, but a thief with one home peer's help could then add spaces for ever.

**Tests.** `TestARetirementReachesWhatOnlyTheLostDeviceKnewOf` and `TestARetiredDevicesListOnlyAddsSpaces` in `internal/peer`.

**Cost.** A retirement reads the mailbox once more, and exits 3 while no home peer answers.
