package schema

import "time"

// InboxKind says why an entry is in the inbox.
type InboxKind string

// The kinds of entry. All but the last two are about one thread.
const (
	InboxMention InboxKind = "mention"
	// InboxSuggestion is a suggestion that this person could decide on.
	InboxSuggestion InboxKind = "suggestion"
	// InboxReply, InboxAccepted and InboxDeclined are in a thread that this person took part in.
	InboxReply    InboxKind = "reply"
	InboxAccepted InboxKind = "accepted"
	InboxDeclined InboxKind = "declined"
	// InboxComment is an open thread on a document that this person wrote in, or one of a guest.
	InboxComment InboxKind = "comment"
	// InboxChange is what one person did to one document.
	InboxChange InboxKind = "change"
	// InboxImport is many documents that one person wrote, moved or deleted at once.
	InboxImport InboxKind = "import"
)

// InboxEntry is something that others did, and that this person has not read.
type InboxEntry struct {
	// ID changes when the entry grows.
	ID   string    `json:"entry"`
	Kind InboxKind `json:"kind"`
	// Scope, Resource and Path are of the document, or of the first of an import.
	Scope      string `json:"scope"`
	ScopePath  string `json:"scope_path"`
	Resource   string `json:"resource"`
	Path       string `json:"path"`
	Author     string `json:"author"`
	AuthorName string `json:"author_name,omitempty"`
	// PassedOn is set if Author only carried the change between a guest and the team.
	PassedOn bool `json:"passed_on,omitempty"`
	// Time is by the author's clock.
	Time time.Time `json:"time"`
	// Count is of the comments, the versions or, for an import, the documents.
	Count int `json:"count"`
	// Thread and Text are of a comment.
	Thread string `json:"thread,omitempty"`
	Text   string `json:"text,omitempty"`
	// From is the version before a change, if there is one, and To the version after it.
	From    string `json:"from,omitempty"`
	To      string `json:"to,omitempty"`
	Deleted bool   `json:"deleted,omitempty"`
}

// ToReview is something that stays in the inbox until this person has decided on it.
type ToReview struct {
	Text string `json:"text"`
	// Command shows more of it, and the ways to decide.
	Command string `json:"command"`
}

// InboxOptions narrow an [Inbox].
type InboxOptions struct {
	// Limit is the most entries to give. Zero gives all.
	Limit int `json:"limit,omitempty"`
	// OnlyEntries leaves out ToReview.
	OnlyEntries bool `json:"only_entries,omitempty"`
}

// Inbox is all that waits for a person.
type Inbox struct {
	ToReview []ToReview `json:"to_review"`
	// Entries has the threads and then the changes, each with the newest first.
	Entries []InboxEntry `json:"entries"`
	// More counts the entries beyond the limit.
	More int `json:"more,omitempty"`
	// Unknown counts the documents that may have news, which this device cannot read yet.
	Unknown int `json:"unknown,omitempty"`
}

// MarkReadRequest takes some entries, or all, out of the inbox.
type MarkReadRequest struct {
	// Entries are IDs, or the starts of them.
	Entries []string `json:"entries,omitempty"`
	All     bool     `json:"all,omitempty"`
}

// MarkedRead is the result of a [MarkReadRequest].
type MarkedRead struct {
	// Read counts the entries. One that had been read already, or has grown since it was listed, is not among them.
	Read int `json:"read"`
}
