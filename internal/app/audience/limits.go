package audience

const (
	// headSize is how much of its start a file is recognised by. One shorter than minRecognised could be anybody's.
	headSize      = 32 << 10
	minRecognised = 16
	// StartSize is how much of a file is read to look for it among the synced ones too.
	StartSize = 64 << 10
	// maxLately and maxRecently are how many handouts the last two shelves take, before the one before is stored again.
	maxLately, maxRecently = 128, 2048
	// maxHandouts is how many of the documents that were last read are remembered.
	maxHandouts = 8192
	// maxExamined is the largest file that is held in memory to be examined. A larger one counts as unchecked.
	maxExamined = 256 << 20
	// maxWarnings caps those that are reported for one import.
	maxWarnings = 2000
	// maxNamesInMessage caps the readers that an error's text names. Its disclosure has them all.
	maxNamesInMessage = 5
)
