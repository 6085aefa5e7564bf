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
	// maxReadable is the largest file whose words are searched, shown and compared.
	maxReadable = 8 << 20
	// maxSearchCache caps the text that is kept in memory between searches.
	maxSearchCache = 128 << 20
	// maxHits caps the results of a search, and maxTerms the words looked for.
	maxHits  = 100
	maxTerms = 16
	// catchUpPatience is how long a search waits for the spaces that are catching up, before it leaves them out.
	catchUpPatience = time.Second
	// maxMessage is the largest text that a conversation shows in place.
	maxMessage = 64 << 10
	// restartTimeout bounds the wait for a peer to come back with a new key.
	restartTimeout = 2 * time.Minute
	// maxRecent caps the list on the first page.
	maxRecent = 30
	// snippetBefore and snippetAfter are the characters shown around a match.
	snippetBefore = 60
	snippetAfter  = 160
	// ticketLife is how long a single-use address stays good. A browser may be slow to start.
	ticketLife = 2 * time.Minute
	// closeGrace is how long a request may still take once the server is closing.
	closeGrace = 200 * time.Millisecond
	// headerTimeout drops a connection that never finishes its request.
	headerTimeout = 10 * time.Second
)
