package audience

const (
	// maxExamined is the largest file that is held in memory to be examined. A larger one counts as unchecked.
	maxExamined = 256 << 20
	// maxWarnings caps those that are reported for one import.
	maxWarnings = 2000
	// maxNamesInMessage caps the readers that an error's text names. Its disclosure has them all.
	maxNamesInMessage = 5
)
