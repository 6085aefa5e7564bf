package schema

// EventKind says what happened.
type EventKind string

// The kinds of event. Ignore those that you do not know.
const (
	// EventReady opens a stream: whatever happens later is reported.
	// [Client.Watch] consumes it.
	EventReady EventKind = "ready"
	// EventVersion is a version that has become readable on this device,
	// whoever wrote it.
	EventVersion EventKind = "version"
	// EventDocument is a change of a document's current version without a new
	// version, because one was set aside or vouched for.
	EventDocument EventKind = "document"
	// EventErased is the destruction of some versions of a document. With Deleted, nothing of it is left.
	EventErased EventKind = "erased"
	// EventState is one of this device's writes becoming saved or replicated.
	EventState EventKind = "state"
	// EventAccess is the arrival of authority records; the first marks a new space.
	EventAccess EventKind = "access"
	// EventName is a change in the name of a scope or a member.
	EventName EventKind = "name"
	// EventScopeLost is the loss of access to a scope.
	EventScopeLost EventKind = "scope_lost"
	// EventExported is unsaved work written to a folder, because its scope was lost.
	EventExported EventKind = "exported"
	// EventInSync is a space found equal to another peer's copy.
	EventInSync EventKind = "in_sync"
	// EventNotice is a stranger's grant that waits for consent.
	EventNotice EventKind = "notice"
	// EventHeld is a file that a synced folder keeps back, because it came from
	// a scope with fewer readers. [Client.Folders] names it.
	EventHeld EventKind = "held"
	// EventMissed stands for events that were dropped because the reader fell
	// behind. List again to learn the present state.
	EventMissed EventKind = "missed"
)

// Event is one entry of the event stream. Which fields are set depends on the kind.
type Event struct {
	Kind     EventKind `json:"kind"`
	Space    string    `json:"space,omitempty"`
	Scope    string    `json:"scope,omitempty"`
	Resource string    `json:"resource,omitempty"`
	Version  string    `json:"version,omitempty"`
	Path     string    `json:"path,omitempty"`
	Size     int64     `json:"size,omitempty"`
	Deleted  bool      `json:"deleted,omitempty"`
	// Device signed the version, or is the peer of an EventInSync.
	Device string `json:"device,omitempty"`
	// Own marks a version that this device wrote.
	Own   bool  `json:"own,omitempty"`
	State State `json:"state,omitempty"`
	// Records are the IDs of the new authority records; of a large batch, the cuts and the last ones.
	Records []string `json:"records,omitempty"`
	// Exported is the folder of an EventExported.
	Exported string `json:"exported,omitempty"`
	// Missed counts the dropped events.
	Missed int `json:"missed,omitempty"`
	// Chunks are the chunks that the version added, in order, if they were
	// asked for. In the stream their bytes follow the event's line.
	Chunks []Chunk `json:"chunks,omitempty"`
	// ChunksOmitted is set if the new chunks were too many to carry. Use [Client.Get].
	ChunksOmitted bool `json:"chunks_omitted,omitempty"`
}

// WatchOptions selects events.
type WatchOptions struct {
	// Scope keeps the events of a scope and its groups, and those of its space as a whole.
	Scope string
	// Kinds keeps only these kinds. EventMissed is always sent.
	Kinds []EventKind
	// Chunks adds the new chunks to each EventVersion.
	Chunks bool
}
