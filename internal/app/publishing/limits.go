package publishing

// MaxPublicSize is the most that a publisher can make a follower store for one document.
const MaxPublicSize = 4 << 30
