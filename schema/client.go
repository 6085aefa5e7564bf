package schema

// Content types of the API's bodies.
const (
	ContentJSON   = "application/json"
	ContentBinary = "application/octet-stream"
	// ContentFrames is a series of JSON lines, each followed directly by as
	// many raw bytes as it announces.
	ContentFrames = "application/vnd.harborline.frames"
)
