# `rm` and `put` undid a cut

Found by testers, which are models. A story was replaced offline while a colleague cut a name. The name was current for as long as the replacer's device was off, and for good once someone replaced it again.

Only the author's device checked a replacement, and only against its own deletion.

Now every writer's device does, from the first replacement in the row. Until then the replacement is undecided, so no newcomer gets its key.

Test: `TestAReplacementGetsACutWhileItsAuthorIsAway`.
