# A story went up again under its private name

**Found by** a model tester. It had been published with `--as`. Then its copy was erased, or was withdrawn after its publisher had left.

**Cause.** A copy with no name, or with a link that nothing bore out, was taken for none.

**Fix.** A publication notes whether it used the story's own name. If the story has any link whose name is lost, and no such note, `publish` asks for `--as`.

**Tests.** `TestAStoryWhoseChosenNameIsLostDoesNotGoUpUnderItsOwn`.
