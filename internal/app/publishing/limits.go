package publishing

const (
	// MaxPublicSize is the most that a publisher can make a follower store for one document.
	MaxPublicSize = 4 << 30
)
