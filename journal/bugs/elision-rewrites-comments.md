# A writer's own `[...]` and an erasure rewrite colleagues' comments

A tester (a model) shortened a quotation with `[...]`, and erased the earlier version for another reason. "We must of course call the mayor" became "We must [...] call the mayor" in a colleague's comment.

The commenter's device took every new blank after an erasure for a redaction. Redact now leaves a note in the scope, which has only the ID of a version that it erased. Without a new note, the device leaves its sent comments alone.

The cost is one small item for each document of a redaction. It tells the scope's readers that Redact was used there, as its blanks and its comments' marks already do.

Test: `TestAWritersOwnBlankAndAnErasureChangeNoComment`.
