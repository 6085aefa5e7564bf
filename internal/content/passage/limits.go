package passage

const (
	// half and nearlyAll are shares of a sentence's words, by their length.
	half      = 0.5
	nearlyAll = 0.8
	// distinct is how many bytes of words are too many to be the same by chance.
	distinct = 24
	// maxReworded is how many sentences from either end of a passage are looked for if they have changed. Those between only lie within it.
	maxReworded = 32
)
