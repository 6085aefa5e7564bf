package phrases

const (
	// maxGap is how many bytes of spaces and punctuation may stand between two words of a phrase.
	maxGap = 24
	// leastSplit is the fewest bytes of a phrase that is also found with a gap inside one of its words.
	leastSplit = 5
	// stride is how many bytes of two texts are compared at a time.
	stride = 128
	// setting is how many bytes on either side of a blank show where it stands, and leastSetting how many of those an edit must have left.
	setting      = 24
	leastSetting = 8
	// maxRedacted bounds the bytes that one blank is taken to stand for, and maxBlanks the blanks of a text that are followed.
	maxRedacted = 200
	maxBlanks   = 1000
	// maxReworded is how many sentences in a row may have changed around a blank that is traced to a name.
	maxReworded = 5
)
