package search

import "time"

const (
	// defaultPage is the hits of one answer.
	defaultPage = 20
	// maxQuery bounds a query, in bytes.
	maxQuery = 4096
	// maxConditions bounds its words, phrases and filters.
	maxConditions = 16
	// defaultWait is how long a search waits for documents to be read.
	defaultWait = 10 * time.Second
	// maxUnstored bounds the memory for batches that the disk refuses. Documents that come after it are found by name only, and reported.
	maxUnstored = 1 << 30
	// edition changes with the stored format, and whenever a file would be read as other words. All is then read again.
	edition = 7
	// listingRows bounds the documents of a batch that has not been read.
	listingRows = 1 << 14
	// mergeWidth batches are merged at a time. Those below leastFullness count as of one size.
	mergeWidth, leastFullness = 4, 1.0 / 256
	// handInEvery is how long what has been read may wait to be searchable.
	handInEvery = 5 * time.Second
	// catchUpEvery is how often changes are indexed unasked, and cleanEvery how often the words of replaced versions leave the disk.
	catchUpEvery, cleanEvery = time.Minute, 10 * time.Minute
	// maxAskedSingly is how many new documents are looked up one by one, before the whole scope is listed instead.
	maxAskedSingly = 2000
	// maxReaders bounds the goroutines that read documents. They also keep to a quarter of the cores.
	maxReaders = 4
	// batchFiles and batchBytes bound what one run of the parser is offered.
	batchFiles = 256
	batchBytes = 32 << 20
	// A document that has failed twice is read again after firstPause or more, and each later pause is pauseGrowth times as long.
	firstPause, pauseGrowth = 2 * time.Second, 3
	// maxRetries bounds the documents that were out of reach and that one search tries again without a sign that they have come.
	maxRetries = 200
)
