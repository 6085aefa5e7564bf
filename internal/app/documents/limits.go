package documents

const (
	// maxBufferedFile is the largest file of an import that is read ahead, to be sealed in parallel, and how much of a stream is read before its write begins.
	maxBufferedFile = 1 << 20
	// maxImportedContents is how many of the contents that a file was imported with are recognised once they have been erased.
	maxImportedContents = 64
	// maxCommitChunks caps the chunks, new and kept, of one commit.
	maxCommitChunks = 1 << 20
)
