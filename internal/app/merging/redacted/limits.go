package redacted

const (
	// MaxVersions is how many of a document's versions one redaction gives the places for. Work on an older one goes by the blanks.
	MaxVersions = 256
	// boxStep is the size to a multiple of which the places in a version are padded, so that a box shows no word's length.
	boxStep = 64
	// maxUnsaved is how many unsaved versions are passed on the way to a saved one.
	maxUnsaved = 4096
)
