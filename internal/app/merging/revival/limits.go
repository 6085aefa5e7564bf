package revival

const (
	// MaxCompared is the size of the largest file whose words are compared.
	MaxCompared = 8 << 20
	// longFrom is the size from which a text is more than an excerpt of one that is too large to compare.
	longFrom = MaxCompared / 8
	// maxReadBytes is how much of a history one question reads. If that does not settle it, the user is asked.
	maxReadBytes = 256 << 20
	// maxReadAhead is how much of one is read before any question needs it.
	maxReadAhead = 32 << 20
	// Versions are read up to batchVersions or batchBytes at a time, so that they share a parser.
	batchVersions, batchBytes = 64, 8 << 20
	// maxWaitingBytes is how much a [Reader] gathers for one parser.
	maxWaitingBytes = 32 << 20
	// maxRemembered is how many words and phrases a [Memory] counts, besides those of its latest document. Each takes about 12 bytes.
	maxRemembered = 1 << 23
	// maxNoted is the largest text that it takes in as it is written. Past that, counting the words costs more than reading it again.
	maxNoted = 512
	// maxStories is of how many documents it keeps the paths and authors, and minStory how many versions make that worthwhile.
	maxStories, minStory = 1 << 14, 4
	// maxStock is the most words in a row that two passages may share by chance.
	maxStock = 5
	// maxPlaces is how many of a change's places are looked for. A save from before it misses the first.
	maxPlaces = 16
	// No phrase is put down to chance if two texts have it over maxRepeats times, or it was cut with over maxPassage words.
	maxRepeats, maxPassage = 64, 1 << 14
	// minNumber is the length from which a number counts as a name.
	minNumber = 4
	// maxRuns is how many an [Outline] has.
	maxRuns = 32
	// maxQuoted is how many words a question quotes.
	maxQuoted = 6
	// workers is how many histories are read at once.
	workers = 8
)
