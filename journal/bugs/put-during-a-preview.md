# A put during a preview made a second document

**Found by** the `wave` benchmark with slow hosts, in which a commit to an existing path found no base.

**Cause.** A previewed document cannot always be shown from its heads, as when a rename crossed an edit, or a live write has come ahead of the preview.
It then has no path until its history comes, and a write took the path for free. So it did while the preview's list was still coming.
The API waited for a scope that was being fetched, but only before the write began, and not if the document was there at that moment.

**Fix.** The vault decides, where it looks up the path. A write or a move that finds no document there waits for the rest of the list, and for the history of the documents that cannot be shown.
After 30 s it is refused as `unavailable`. It does not wait for a preview whose host has gone, since a device must be able to write offline, nor with `put --new`.

| Other option, not built | Why |
|---|---|
| The index keeps the document's last known path | A newcomer has never known one |
| Wait for the whole history of the scope | A newcomer could make no document for minutes |

**Tests.** `TestAPutWaitsForAPreviewedDocumentThatCannotBeShown` and `TestAPutWaitsForTheRestOfAPreviewsList`. Each made a second document without the fix.
