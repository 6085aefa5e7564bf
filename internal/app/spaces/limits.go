package spaces

const (
	// maxGroupDepth caps how deep groups nest, so that their names fit in a note.
	maxGroupDepth = 24
	// hintSample is about how many of a space's devices announce their
	// address. Every note goes to every reader, so all of them cannot.
	hintSample = 32
	// maxNamedDevices is the largest space in which every member announces their name.
	maxNamedDevices = 500
)
