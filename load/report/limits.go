package report

// MaxSummary is the size limit of a machine's summary without its trace and its evidence for the checks, in bytes.
const MaxSummary = 150_000

const (
	// Each machine's summary takes at most an equal share of allSummaries bytes, if that leaves minSummary for its measurements.
	allSummaries = 60 << 20
	minSummary   = 30_000
	// minTrace is left for a trace whatever the share. packingSlack is what the parts may grow by when they are packed together.
	minTrace, packingSlack = 2_000, 4_000
	// All machines' traces together take maxTraces bytes, as if there were at least fewMachines.
	maxTraces   = 16 << 20
	fewMachines = 12
	// largestSpaces is how many of the largest spaces are reported apart.
	largestSpaces = 3
	// slowestShare is one in how many of a phase's writes count as its slowest.
	slowestShare = 50
	maxUnpacked  = 64 << 20
	maxHalvings  = 32
	// maxListed bounds the problems and notes that a report shows.
	maxListed = 12
	// maxBins bounds the points of a line in the plot.
	maxBins = 240
)
