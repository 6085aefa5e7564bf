package report

// MaxSummary is the size limit of a machine's summary, in bytes.
const MaxSummary = 150_000

const (
	maxUnpacked = 16 << 20
	maxHalvings = 32
	// maxListed bounds the problems and notes that a report shows.
	maxListed = 12
	// maxBins bounds the points of a line in the plot.
	maxBins = 240
)
