package schema

import (
	"io"
	"time"
)

// The error codes of writes alone.
const (
	CodeMoved   Code = "moved"    // the document has gone to another scope
	CodeInDoubt Code = "in_doubt" // all of the request was sent and no answer came, so it may have taken effect
)

// DefaultTimeout is how long a write waits for its state unless told otherwise.
const DefaultTimeout = 30 * time.Second

// WriteOptions controls a write. The zero value builds on whatever is current
// and waits up to [DefaultTimeout] for [Saved].
type WriteOptions struct {
	// Wait is the state to wait for. If it is not reached in time, the write
	// stands, and its result is returned together with an error of [CodeTimeout].
	Wait    State
	Timeout time.Duration
	// Base is the version that the application edited. If another has become
	// current since, the write fails with [CodeConflict], unless Fork is set.
	Base string
	// Fork writes on Base even if it is no longer current, which makes
	// concurrent versions.
	Fork bool
	// Merge lists further parents: concurrent versions that this write resolves.
	Merge []string
	// Create fails with [CodeConflict] if the path is taken.
	Create bool
	// Time is the modification time to record (default: now).
	Time time.Time
	// Executable marks the document as a program, for synced folders.
	Executable bool
	// Size is that of the content, if it is known, so that too much is refused before it is sent. Less makes no version.
	Size int64
	// BringBack also imports the files that would be [LeftOut] as held, and puts a file that may undo a change since its download.
	BringBack bool
	// Consent answers an error of [CodeHeld].
	Consent
}

// Check returns an error of [CodeTimeout] if got is short of the state to wait for.
func (o WriteOptions) Check(got State) error { return o.Explain(got, "") }

// Explain is Check for a write whose result may have a Trouble.
func (o WriteOptions) Explain(got State, trouble string) error {
	want := o.Wait
	if want == "" {
		want = Saved
	}
	if got.Reached(want) {
		return nil
	}
	if trouble != "" {
		trouble = ": " + trouble
	}
	return Errorf(CodeTimeout, "done here, not yet confirmed: the write is %s, but not yet %s%s", got, want, trouble).
		WithHint("the peer keeps trying; `harborline status` shows which peers are in reach")
}

// Written is the result of a write.
type Written struct {
	Resource string `json:"resource"`
	Version  string `json:"version"`
	State    State  `json:"state"`
	// Blobs are the hashes of the blobs that the write added.
	Blobs []string `json:"blobs"`
	Path  string   `json:"path"`
	// Removed is the metadata that was left out, if a cleaned copy was written.
	Removed []Warning `json:"removed,omitempty"`
	// Takedown is set if the write withdraws a public document.
	Takedown *Takedown `json:"takedown,omitempty"`
	// ConflictCopy is the path of a new document that has what did not merge.
	ConflictCopy string `json:"conflict_copy,omitempty"`
	// Trouble is what kept the write from its state, if more than time did.
	Trouble string `json:"trouble,omitempty"`
	Outstanding
}

// Outstanding is part of the answer to a write that was waited for.
type Outstanding struct {
	// Unfinished says what was left when the wait ended, such as a share that has yet to end. Its code is [CodeTimeout].
	Unfinished *Error `json:"unfinished,omitempty"`
}

// Leave sets that.
func (o *Outstanding) Leave(unfinished *Error) { o.Unfinished = unfinished }

// Err returns that, or nil.
func (o Outstanding) Err() error {
	if o.Unfinished == nil {
		return nil
	}
	return o.Unfinished
}

// Progress is the state of one version.
type Progress struct {
	State State `json:"state"`
}

// Piece is part of a commit: one new chunk, or a run of the base version's
// chunks. Make one with [NewChunk], [Keep] or [KeepAll].
type Piece struct {
	// Size is the length of a new chunk.
	Size int `json:"size,omitempty"`
	// From and Count select chunks of the base. A Count of -1 runs to the end.
	From  int `json:"from,omitempty"`
	Count int `json:"count,omitempty"`
	// Data is the new chunk.
	Data []byte `json:"-"`
}

// NewChunk is a piece that becomes exactly one new blob.
func NewChunk(data []byte) Piece { return Piece{Size: len(data), Data: data} }

// Keep is a piece that reuses count chunks of the base, starting at index from.
func Keep(from, count int) Piece { return Piece{From: from, Count: count} }

// KeepAll is a piece that reuses every chunk of the base, if there is a base.
func KeepAll() Piece { return Piece{Count: -1} }

// CommitHeader is the JSON line that starts the body of a commit. The bytes of
// the new chunks follow it, in order.
type CommitHeader struct {
	Pieces []Piece `json:"pieces"`
}

// File is one file of an import. In the request it is a JSON line followed by Size bytes.
type File struct {
	Path string `json:"path"`
	Size int64  `json:"size"`
	// Time and Executable are as in [WriteOptions].
	Time       time.Time `json:"time,omitzero"`
	Executable bool      `json:"executable,omitempty"`
	// Content is read before the next file is asked for, and is not closed.
	Content io.Reader `json:"-"`
}

// Imported is the result of an import.
type Imported struct {
	// State is the lowest state among the documents.
	State     State     `json:"state"`
	Documents []Written `json:"documents"`
	// Removed is the metadata that was left out of cleaned copies.
	Removed []Warning `json:"removed,omitempty"`
	// LeftOut are the files that could not be imported.
	LeftOut []LeftOut `json:"left_out"`
	// Skipped counts, when the results of a search were copied, the documents that it could not wholly read. They may match too.
	Skipped map[SkipReason]int `json:"skipped,omitempty"`
	// Trouble is as in [Written].
	Trouble string `json:"trouble,omitempty"`
}

// LeftOut is a file that an import went on without.
type LeftOut struct {
	Path   string `json:"path"`
	Reason string `json:"reason"`
	// Held is set if the file may bring back what was removed, or undo later work. [WriteOptions.BringBack] imports it.
	Held bool `json:"held"`
}
