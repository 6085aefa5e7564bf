package votes

const (
	// MaxListed bounds the withheld records in a vote, and the void ones.
	MaxListed = 2048
	// MinSize is the length of a vote whose lists are empty.
	MinSize = 32 + 4*8 + 4 + 16 + 3*2 + 1 + 64
)
