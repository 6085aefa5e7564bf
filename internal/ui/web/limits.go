package web

import "time"

const (
	// maxRequest holds a text of the editor with every character escaped, and its edits.
	maxRequest = 16 << 20
	// What a preview may cost: bytes searched, open blocks visited, cells of tables, and bytes of HTML.
	maxPreviewSearch = 1 << 30
	maxPreviewVisits = 1 << 24
	maxPreviewCells  = 200_000
	maxPreviewBytes  = 16 << 20
	// maxPreviewTime and maxPreviewMemory bound the process that renders it.
	maxPreviewTime   = 20 * time.Second
	maxPreviewMemory = 1 << 30
	// maxReadable is the most text that is shown or compared.
	maxReadable = 8 << 20
	// messagesAtOnce is a page of a mailbox.
	messagesAtOnce = 100
	// maxRecordings is how many a player can go on with. The one that was played longest ago has to be opened again.
	maxRecordings = 32
	// catchUpPatience is how long the first page waits for the spaces that are catching up, before it leaves them out.
	catchUpPatience = time.Second
	// maxMessage is the largest text that a conversation shows in place.
	maxMessage = 64 << 10
	// restartTimeout bounds the wait for a peer to come back with a new key.
	restartTimeout = 2 * time.Minute
	// maxRecent caps the list on the first page.
	maxRecent = 30
	// ticketLife is how long a single-use address stays good. A browser may be slow to start.
	ticketLife = 2 * time.Minute
	// closeGrace is how long a request may still take once the server is closing.
	closeGrace = 200 * time.Millisecond
	// headerTimeout drops a connection that never finishes its request.
	headerTimeout = 10 * time.Second
)
