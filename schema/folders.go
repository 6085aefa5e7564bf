package schema

// FolderState is how a synced folder stands with this device's copy of its scope.
type FolderState string

// The states of a folder.
const (
	// FolderInSync means that every file that folders sync matches its document, durably, and none is missing.
	FolderInSync FolderState = "in sync"
	// FolderIncomplete means that all is done but for some files that are held, unsent, in use or have failed. Its problems list them.
	FolderIncomplete FolderState = "incomplete"
	// FolderSyncing means that changes are being read or written.
	FolderSyncing FolderState = "syncing"
	// FolderPaused means that the folder or its disk cannot be used. See [Folder.Reason].
	FolderPaused FolderState = "paused"
	// FolderRemoved means that access to the scope has ended, and its files are gone.
	FolderRemoved FolderState = "removed"
)

// ProblemKind says why a file needs attention.
type ProblemKind string

// The kinds of problem.
const (
	// ProblemHeld is a change that waits for [Client.AllowFile] or [Client.DiscardFile]. Its [HoldKind] says why.
	ProblemHeld ProblemKind = "held"
	// ProblemUnsent is a change that this device has no right to write.
	ProblemUnsent ProblemKind = "unsent"
	// ProblemError is a file that could not be read or written, or whose save a full disk cut short.
	ProblemError ProblemKind = "error"
	// ProblemInUse is a file that is synced once a program has closed it.
	ProblemInUse ProblemKind = "in_use"
	// ProblemConflict is a conflict copy.
	ProblemConflict ProblemKind = "conflict"
	// ProblemClash is a name that some filesystems cannot tell from another.
	ProblemClash ProblemKind = "clash"
	// ProblemRestored is an old copy from a backup, which has given way to later work. It is listed for some minutes.
	ProblemRestored ProblemKind = "restored"
	// ProblemWithdrawn is a file whose deletion has taken its public copy down. It is listed for some minutes.
	ProblemWithdrawn ProblemKind = "withdrawn"
	// ProblemSkipped is a file or document that folders do not sync.
	ProblemSkipped ProblemKind = "skipped"
)

// HoldKind says what the user is asked about a held file.
type HoldKind string

// The questions.
const (
	// HoldReaders is a file that would reach new readers, or carry metadata to them.
	HoldReaders HoldKind = "readers"
	// HoldUndoing is a file that may bring back what was removed, or undo later work.
	HoldUndoing HoldKind = "undoing"
	// HoldDeletion is a missing file that the user may not have deleted. To allow it deletes its document.
	HoldDeletion HoldKind = "deletion"
	// HoldSent is a save that has been sent, and may be a backup's or an old editor's. To discard it takes it back.
	HoldSent HoldKind = "sent"
)

// FolderProblem is a file that needs attention.
type FolderProblem struct {
	Kind ProblemKind `json:"kind"`
	// Path is relative to the folder, with / between its parts.
	Path    string `json:"path"`
	Message string `json:"message"`
	// Hold is set for a [ProblemHeld].
	Hold HoldKind `json:"hold,omitempty"`
	// Question names what is asked about a file from a place with fewer readers, for [AllowRequest.Answers].
	Question string `json:"question,omitempty"`
}

// Folder is a directory that is kept in step with a scope.
type Folder struct {
	Dir string `json:"dir"`
	// Scope is the scope's ID, and ScopeName its name as SPACE[/GROUP...].
	Scope     string      `json:"scope"`
	ScopeName string      `json:"scope_name"`
	State     FolderState `json:"state"`
	// Reason says why the folder is paused, and what to do.
	Reason   string `json:"reason,omitempty"`
	ReadOnly bool   `json:"read_only"`
	// Files counts the synced files, and Pending the changes still to be made.
	Files   int `json:"files"`
	Pending int `json:"pending"`
	// Unsaved counts the files whose latest change is on no other peer yet.
	Unsaved int `json:"unsaved"`
	// Problems has the most urgent first, and MoreProblems counts those left out.
	Problems     []FolderProblem `json:"problems"`
	MoreProblems int             `json:"more_problems,omitempty"`
}

// FolderRequest names a directory by its absolute path. Removing a folder needs no scope.
type FolderRequest struct {
	Dir   string `json:"dir"`
	Scope string `json:"scope,omitempty"`
	// Confirmed adds a directory that was last synced with a scope with fewer readers.
	// Its files that carry metadata are still held back.
	Confirmed bool `json:"confirmed,omitempty"`
}

// AllowRequest names a held file, or a directory of them, by its absolute path.
type AllowRequest struct {
	Path string `json:"path"`
	// Answers is the [FolderProblem.Question] that the user allows. Without it, a question that has changed must have been listed since.
	// A file with another question stays held, and the request fails with [CodeConflict].
	Answers string `json:"answers,omitempty"`
}

// Allowed is the result of an answer about held files.
type Allowed struct {
	Files int `json:"files"`
}
