package revival

const (
	// MaxCompared is the size of the largest file whose words are compared. A larger one is known by its bytes alone.
	MaxCompared = 8 << 20
	// maxVersions is how far back a document's history is followed.
	maxVersions = 4096
	// The words of maxRead versions are compared with a file's, or of about maxReadBytes of them.
	// For a format that takes a parser, it is maxParsed versions.
	maxRead, maxReadBytes, maxParsed = 64, 32 << 20, 8
	// maxQuoted is how many words a question quotes.
	maxQuoted = 6
	// workers is how many histories are read at once.
	workers = 8
)
