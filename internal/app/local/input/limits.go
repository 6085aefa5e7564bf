package input

const (
	// maxName caps the name of a person, space or group, in bytes.
	maxName = 128
	// MinIDPrefix is the shortest start of an ID that stands for it.
	MinIDPrefix = 8
)
