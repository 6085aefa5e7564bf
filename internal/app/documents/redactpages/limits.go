package redactpages

const (
	// maxNames bounds the names of one search, and maxNameSize the bytes of each.
	maxNames, maxNameSize = 200, 200
	// maxBoxes bounds those of one redaction.
	maxBoxes = 5000
)
