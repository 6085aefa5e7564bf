package schema

import "time"

// EventComment is a comment, a reply or a resolving on the document in Resource.
const EventComment EventKind = "comment"

// Passage names a stretch of a document's current text, whose line ends count as line feeds.
type Passage struct {
	Quote string `json:"quote"`
	// Occurrence says which, from 1, where the text has the quote several times. Overlapping ones count.
	Occurrence int `json:"occurrence,omitempty"`
	// Line is where it begins, from 1. A request does not need it.
	Line int `json:"line,omitempty"`
}

// Comment is what one person said.
type Comment struct {
	ID         string `json:"comment"`
	Author     string `json:"author"`
	AuthorName string `json:"author_name,omitempty"`
	// Written is by the author's clock.
	Written time.Time `json:"written"`
	Text    string    `json:"text"`
	State   State     `json:"state"`
	// RedactedBy names who has taken words out of it. The rest is then the author's only by that person's word.
	RedactedBy string `json:"redacted_by,omitempty"`
}

// Thread is a comment with its replies.
type Thread struct {
	Comment
	Replies []Comment `json:"replies"`
	// Passage is where it is now. It has none if it is about the whole document, or Detached.
	Passage *Passage `json:"passage,omitempty"`
	// Detached is set if its passage has been cut, or cannot be found on this device.
	Detached bool `json:"detached,omitempty"`
	// Unsought is set with Detached if the current text was not searched for it: that is too long, is no text or is not on this device.
	Unsought bool `json:"unsought,omitempty"`
	// Was is how the passage read when the comment was made, if that differs and this device may read that version.
	Was      string `json:"was,omitempty"`
	Resolved bool   `json:"resolved,omitempty"`
	// Suggestion is set if the thread proposes other words for its passage.
	Suggestion *Suggestion `json:"suggestion,omitempty"`
	// Guest is the name of the guest whose thread this is, and who sees every reply in it. Only admins are shown such threads.
	Guest string `json:"guest,omitempty"`
	// GuestLeft is set once the share has ended, so that the guest sees no more of it.
	GuestLeft bool `json:"guest_left,omitempty"`
}

// SuggestionStatus is where a suggestion stands.
type SuggestionStatus string

// The statuses of a suggestion.
const (
	SuggestionOpen SuggestionStatus = "open"
	// SuggestionOutdated cannot be accepted: its passage has changed or cannot be read here, or it has a word that has been cut since.
	SuggestionOutdated SuggestionStatus = "outdated"
	SuggestionAccepted SuggestionStatus = "accepted"
	SuggestionDeclined SuggestionStatus = "declined"
)

// Suggestion is a change that waits for a writer.
type Suggestion struct {
	Status SuggestionStatus `json:"status"`
	// Original is the passage as it was, and Replacement what should stand there. Both are empty if that version cannot be read here.
	Original    string `json:"original"`
	Replacement string `json:"replacement"`
}

// DecideRequest puts a suggestion into the text, or without Accept declines it.
type DecideRequest struct {
	Doc    Doc    `json:"doc"`
	Thread string `json:"thread"`
	Accept bool   `json:"accept,omitempty"`
	Consent
	Wait    State    `json:"wait,omitempty"`
	Timeout Duration `json:"timeout,omitempty"`
}

// Comments are the threads of a document, in the order of their passages, after those that have none.
type Comments struct {
	Threads []Thread `json:"threads"`
	// Locked counts what waits for its key, and is left out.
	Locked int `json:"locked,omitempty"`
	// SetAside counts what waits for review because its author was removed, and is left out.
	SetAside int `json:"set_aside,omitempty"`
}

// CommentRequest begins a thread, or adds to one.
type CommentRequest struct {
	Doc Doc `json:"doc"`
	// Thread is the ID of any comment in a thread, or the start of one. Empty begins a new thread.
	Thread string `json:"thread,omitempty"`
	// Passage is what a new thread is about. None means the whole document.
	Passage *Passage `json:"passage,omitempty"`
	Text    string   `json:"text"`
	// Replacement makes it a suggestion of these words for Passage, or of cutting it if there are none. Text may then be empty.
	Replacement *string `json:"replacement,omitempty"`
	Consent
	Wait    State    `json:"wait,omitempty"`
	Timeout Duration `json:"timeout,omitempty"`
}

// ResolveRequest closes a thread, or with Reopen opens it again. So does a reply that its resolver had not seen.
type ResolveRequest struct {
	Doc     Doc      `json:"doc"`
	Thread  string   `json:"thread"`
	Reopen  bool     `json:"reopen,omitempty"`
	Wait    State    `json:"wait,omitempty"`
	Timeout Duration `json:"timeout,omitempty"`
}

// Commented is the result of a [CommentRequest], a [ResolveRequest] or a [DecideRequest].
type Commented struct {
	// ID is that of what was written.
	ID     string `json:"comment"`
	Thread string `json:"thread"`
	State  State  `json:"state"`
	// Unmatched are the words after an @ that name nobody who can be mentioned, or several people.
	Unmatched []string `json:"unmatched,omitempty"`
}

// Mentionable is someone whom a comment can mention, by an @ and their name or the start of their ID.
type Mentionable struct {
	Person string `json:"person"`
	Name   string `json:"name"`
}

// EraseCommentRequest asks for a reply, or a comment with its replies, to be destroyed on every peer.
type EraseCommentRequest struct {
	Doc     Doc    `json:"doc"`
	Comment string `json:"comment"`
	Waiting
}
