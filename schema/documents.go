package schema

import (
	"strings"
	"time"
)

// Doc names a document within a scope, by path or by resource ID. If both are
// set, Resource picks the document, and a write gives it that path.
type Doc struct {
	Scope    string `json:"scope"`
	Path     string `json:"path,omitempty"`
	Resource string `json:"resource,omitempty"`
}

// ParseDoc reads SCOPE:PATH.
func ParseDoc(s string) (Doc, error) {
	scope, path, _ := strings.Cut(s, ":")
	if scope == "" || path == "" {
		return Doc{}, Errorf(CodeInvalid, "%q does not name a document", s).
			WithHint("write SCOPE:PATH, such as newsroom/desk:drafts/story.md")
	}
	return Doc{Scope: scope, Path: path}, nil
}

// String returns SCOPE:PATH, with the resource ID in place of a missing path.
func (d Doc) String() string {
	if d.Path == "" {
		return d.Scope + ":" + d.Resource
	}
	return d.Scope + ":" + d.Path
}

// State says how safe a write is.
type State string

// The states, in the order in which a write reaches them.
const (
	Pending    State = "pending"    // accepted, not yet on this device's disk
	Local      State = "local"      // durable on this device only
	Saved      State = "saved"      // also durable on another permitted peer
	Replicated State = "replicated" // durable on the space's hosts
)

// Reached reports whether s is want or later.
func (s State) Reached(want State) bool { return s.rank() >= want.rank() }

func (s State) rank() int {
	switch s {
	case Local:
		return 1
	case Saved:
		return 2
	case Replicated:
		return 3
	default:
		return 0
	}
}

// Document is the current version of a document.
type Document struct {
	Path     string `json:"path"`
	Resource string `json:"resource"`
	Version  string `json:"version"`
	Size     int64  `json:"size"`
	Scope    string `json:"scope"`
	// Time is the file's own date, and Written is when the version was made. Both are by the author's clock.
	Time    time.Time `json:"time,omitzero"`
	Written time.Time `json:"written,omitzero"`
	// Author is the person who wrote the version.
	Author string `json:"author"`
	// PassedOn is set if the author only passed the version on, between a guest and the team.
	PassedOn   bool  `json:"passed_on,omitempty"`
	State      State `json:"state"`
	Deleted    bool  `json:"deleted,omitempty"`
	Executable bool  `json:"executable,omitempty"`
	// Moved marks a deleted document that went on in another place. It takes no more writes.
	Moved bool `json:"moved,omitempty"`
	// HeldBack marks a guest's copy that has no text, and so is Deleted, only until the team sends its next one.
	HeldBack bool `json:"held_back,omitempty"`
	// Concurrent lists the other versions that nothing has built on yet.
	Concurrent []string `json:"concurrent,omitempty"`
	// SetAside counts the versions that wait for review.
	SetAside int `json:"set_aside,omitempty"`
	// Disputed are those of them that may be from before their author's removal, the latest first.
	// While there are any, the document's content can be read only by version.
	Disputed []string `json:"disputed,omitempty"`
	// Undecided marks a file that may have what was taken out of a version that it clashed with. Only a listing with [ListOptions.Undecided] tells.
	Undecided bool `json:"undecided,omitempty"`
	// OnlySetAside marks a document that has no others. It is described by the latest, and listed only with [ListOptions.SetAside].
	OnlySetAside bool `json:"only_set_aside,omitempty"`
	// Damaged is set while some of its data awaits repair.
	Damaged bool `json:"damaged,omitempty"`
	// OnlineOnly is set if some of the version's content is not on this device, so that reading it takes a connection.
	OnlineOnly bool `json:"online_only,omitempty"`
	// Pinned is set if this device keeps the document whatever its budget.
	Pinned bool `json:"pinned,omitempty"`
	// Freshness is set by Stat if this peer's copy is not current. See [OnStale] for other answers.
	Freshness *Freshness `json:"freshness,omitempty"`
}

// Version is one entry of a document's history.
type Version struct {
	Version  string   `json:"version"`
	Resource string   `json:"resource"`
	Scope    string   `json:"scope"`
	Parents  []string `json:"parents"`
	Path     string   `json:"path"`
	Size     int64    `json:"size"`
	// Time is when the version was made, and Modified is the file's own date. Both are by the author's clock.
	Time     time.Time `json:"time,omitzero"`
	Modified time.Time `json:"modified,omitzero"`
	Action   Action    `json:"action,omitempty"`
	// Typed marks a version from the editor.
	Typed bool `json:"typed,omitempty"`
	// Spell is the last version of the spell of work that this one belongs to.
	Spell string `json:"spell"`
	// Author is a person, and Device the device that signed.
	Author     string `json:"author"`
	AuthorName string `json:"author_name,omitempty"`
	Device     string `json:"device"`
	State      State  `json:"state"`
	Deleted    bool   `json:"deleted,omitempty"`
	Current    bool   `json:"current,omitempty"`
	// SetAside marks a version that arrived after its author lost access.
	SetAside bool `json:"set_aside,omitempty"`
	// Disputed marks a set-aside version that may be from before then. Its document has no current text until it is accepted or declined.
	Disputed bool `json:"disputed,omitempty"`
	// Comment is set, only in the list of what waits for review, if this is no version but a comment on the document. It has its words, or says what it does.
	Comment string `json:"comment,omitempty"`
	// LeftBehind marks an edit that was made while the document was being deleted or moved away. It waits for review too.
	LeftBehind bool `json:"left_behind,omitempty"`
	// CrossedDeletion marks one that a deletion left behind. Accepting it brings the document back.
	CrossedDeletion bool `json:"crossed_deletion,omitempty"`
	// Locked marks a version whose key has not arrived. It has no path, size or time.
	Locked bool `json:"locked,omitempty"`
	// Damaged marks one that is Locked because it awaits repair, and not for want of a key.
	Damaged bool `json:"damaged,omitempty"`
	// AfterGap marks a version whose own parent has been erased or thinned, so that Parents are the nearest ancestors left.
	AfterGap bool `json:"after_gap,omitempty"`
	// Was has the first IDs of the saves that it stands for, which were made again before they were sent. Only their own device knows those.
	Was []string `json:"was,omitempty"`
}

// Action is how a version came about, unless by an edit, a rename or a deletion.
type Action string

// The actions.
const (
	MovedHere  Action = "moved_here" // it came from another scope
	MovedAway  Action = "moved_away" // it went on as another document
	Restored   Action = "restored"   // it repeats an earlier version
	Accepted   Action = "accepted"   // it takes in a version that was set aside
	Declined   Action = "declined"   // it ends the review of one, and changes nothing
	Merged     Action = "merged"     // it joins concurrent versions
	Conflicted Action = "conflicted" // it joins versions that did not merge, or begins the conflict copy
	Mirrored   Action = "mirrored"   // it was written on the other side of a share, and its author only passed it on
)

// ListOptions narrows or widens a listing.
type ListOptions struct {
	// Prefix keeps the paths that start with it.
	Prefix string
	// Deleted includes deleted documents.
	Deleted bool
	// SetAside includes the documents that have no version but those which wait for review.
	SetAside bool
	// Undecided fills in [Document.Undecided], which takes reading the files that have clashed.
	Undecided bool
	// Partial lists what can be read, even if some latest versions wait for their key.
	Partial bool
}

// Headers that describe the body of GET /v1/content.
const (
	HeaderResource = "Harborline-Resource"
	HeaderVersion  = "Harborline-Version"
	// HeaderSetAside comes with the current version, and counts the others that wait for review, if there are any.
	HeaderSetAside = "Harborline-Set-Aside"
	// HeaderClashes comes with the current version, and counts the texts that were written at the same time and are not part of it, if there are any.
	HeaderClashes = "Harborline-Clashes"
)

// Chunk is a piece of a version's content, stored as one blob.
type Chunk struct {
	// Index is the chunk's position in the version.
	Index int `json:"index"`
	// Blob is the hash of the chunk's ciphertext. Events leave it out.
	Blob string `json:"blob,omitempty"`
	// Size is the length of the plaintext.
	Size int `json:"size"`
	// Data is the plaintext. Only events carry it.
	Data []byte `json:"-"`
}

// Duration is a [time.Duration] that is written as in "1.5s".
type Duration time.Duration

// MarshalText implements [encoding.TextMarshaler].
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	*d = Duration(parsed)
	return err
}
