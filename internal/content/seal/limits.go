package seal

// Size caps.
const (
	// MaxListings is how many fit on one page of an inventory.
	MaxListings = 60
	// MaxInline bounds the envelopes that one Bundle carries.
	MaxInline = 2048
	// MaxTopic bounds a note's topic, in bytes.
	MaxTopic = 160
	// MaxNoteValue bounds a note's value, so that any note fits its item once padded.
	MaxNoteValue = 3500
	// padUnit is the step in which short messages and blobs are padded.
	padUnit = 64
)
