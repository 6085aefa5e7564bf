package archive

import "time"

const (
	// rowsPerPage is how many consecutive records, or summaries, one page holds.
	rowsPerPage = 64

	// depthsPerPage is how many depths of a shelf's history one page lists.
	depthsPerPage = 64

	// refsPerPage is how many of the store's Refs one page has a bit for.
	refsPerPage = 4096

	// printsPerMove is how many new fingerprints pay for moving one of the recent pages into the main table.
	printsPerMove = 1024

	// presencePages is how many pages say which others exist.
	presencePages = 128

	// bufferSize is more than the usual page of records or fingerprints.
	bufferSize = 32 << 10

	// minFreeBytes is how much of the disk must be free for the archive to grow.
	minFreeBytes = 256 << 20

	// maxMappedBytes is how much of the file may stay mapped into memory. That is looked at once in readsPerLook.
	maxMappedBytes = 3 << 20
	readsPerLook   = 32

	// A commit of more than manyPages gives back what is mapped each restEvery.
	manyPages = 128
	restEvery = time.Millisecond
)
