package schema

// Limits that an application has to keep to, or can count on.
const (
	// MaxCommitBytes caps the new chunks of one commit. Put and Import stream, and have no cap.
	MaxCommitBytes = 64 << 20
	// MaxEventBytes caps the chunks that one event carries.
	MaxEventBytes = 4 << 20
)
