# Devices in sync showed different texts

Found by testers, which are models. With no writer online, a reader's folder kept a name that her `get` no longer gave. A member without history stayed on another head than the team's.

Only `get` compared the heads' words, after the vault had picked one. And a newcomer who had one head was never given another.

The vault's own choice now compares the words, so every caller gets the same head. A newcomer is given the current head unless it may undo a cut.
If each head has a name that the other cut, one of them shows until a writer's device has joined them.

Tests: `TestWithNoWriterOnlineEveryAnswerIsTheHeadThatLacksTheName` and `TestANewcomerWithoutHistoryHasTheTeamsCurrentText`.
