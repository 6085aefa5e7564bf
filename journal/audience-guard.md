# One guard for new readers

Only `publish` looked at a file before it reached new readers. `mv` printed the new readers after the move, in the command line
alone. The web app worked them out again in the page, and synced folders a third time. `put` into the public scope did neither.

## Where it sits

| Place | Drawback |
|---|---|
| Each interface | What there was. Every new interface, and every program on the API, starts unguarded |
| The vault, under all writes | It has no user to ask, and its own merges and repairs write too |
| The peer, where a request becomes a write | Each operation has to call it. A test walks all of them into the public scope |

A held write fails with what it would disclose, and the caller repeats it with consent. A dry run before each write was the
alternative, but a caller who skips it gets no protection. The cost of repeating is that an upload is sent twice over the local socket.

A move between colleagues asks but does not clean: the moved file is the only current copy, and its metadata may be evidence.

## Deleting a published story

Only an admin can withdraw, and any writer can delete. The first idea was for admins' devices to withdraw every copy whose original
is deleted. That cannot tell a deletion from a move whose other half has not arrived, and on the first start it would have taken down
every story whose draft was tidied away earlier. So the deleter leaves a note that names the public version meant. A later
publication has another version, and the note is then spent.

## Following a move

The note that ties a story to its copy is believed only from an admin, or a writer could aim a correction at someone else's
story. A mover's note names the document that it came from, and is believed if the mover wrote a version of that one. They could
then have changed its text anyway. It names no space, because the new readers may not know that the old one exists.

## Cancelling

Stopping the request is not enough: the slow part is usually the wait for a host, when the version is already written. So a
publication whose caller has gone is undone by a further version.
