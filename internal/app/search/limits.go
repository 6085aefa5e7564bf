package search

import "time"

const (
	// defaultPage and maxPage are the hits of one answer.
	defaultPage = 20
	maxPage     = 200
	// maxQuery bounds a query, in bytes.
	maxQuery = 4096
	// maxConditions bounds its words, phrases and filters.
	maxConditions = 16
	// defaultWait is how long a search waits for documents to be read.
	defaultWait = 10 * time.Second
	// maxIndex bounds the memory for words. Documents that come after it are found by name only, and reported.
	maxIndex = 1 << 30
	// maxReaders bounds the goroutines that read documents. They also keep to a quarter of the cores.
	maxReaders = 4
	// batchFiles and batchBytes bound what one run of the parser is offered.
	batchFiles = 256
	batchBytes = 32 << 20
	// maxRetries bounds the documents that were out of reach and that one search tries again without a sign that they have come.
	maxRetries = 200
)
