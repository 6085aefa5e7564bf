package audience

const (
	// StartSize is how much of a file is read to look for it among the synced ones too.
	StartSize = 64 << 10
	// maxExamined is the largest file that is held in memory to be examined. A larger one counts as unchecked.
	maxExamined = 256 << 20
	// smallFile is the size from which requests take turns at that.
	smallFile = 2 << 20
	// maxWarnings caps those that are reported for one import.
	maxWarnings = 2000
	// maxNamesInMessage caps the readers that an error's text names. Its disclosure has them all.
	maxNamesInMessage = 5
)
