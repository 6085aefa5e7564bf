package documents

const (
	// maxBufferedFile is the largest file of an import that is read ahead, to be sealed in parallel, and how much of a stream is read before its write begins.
	maxBufferedFile = 1 << 20
	// A listing counts as pageMemory. One that is not paged also counts rowMemory for each document.
	pageMemory, rowMemory = 8 << 20, 512
	// maxCommitChunks caps the chunks, new and kept, of one commit.
	maxCommitChunks = 1 << 20
)
