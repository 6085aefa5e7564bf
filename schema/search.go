package schema

import "time"

// SearchRequest asks for one page of the documents that match a query by their name or text.
type SearchRequest struct {
	// Query is words and "quoted phrases". Case, accents and punctuation do not matter.
	// All must match, unless OR joins two, or a minus or NOT excludes one. The filters are folder:, type:, after: and before:.
	Query string `json:"query"`
	// Scope, if set, keeps to a space or group and the groups inside it.
	Scope string `json:"scope,omitempty"`
	// Skipped asks instead for the documents whose text was not searched, or not all of it. Query is then ignored.
	Skipped bool `json:"skipped,omitempty"`
	// After is the Next of the page before. Limit defaults to 20.
	After string `json:"after,omitempty"`
	Limit int    `json:"limit,omitempty"`
	// Wait bounds the wait for documents to be read and spaces to catch up. It defaults to 10 seconds.
	Wait Duration `json:"wait,omitempty"`
}

// SearchResult is a page of matches: those by name alone first, and then the newest.
type SearchResult struct {
	Hits []Hit `json:"hits"`
	// Total counts the matches of all pages. Next is empty on the last.
	Total int    `json:"total"`
	Next  string `json:"next"`
	// Documents counts all that were looked at. Of those, Unread have yet to be read, and so could match only by name.
	Documents int `json:"documents"`
	Unread    int `json:"unread"`
	// Unscanned have pictures whose words are still being recognised. No search waits for that.
	Unscanned int `json:"unscanned"`
	// Skipped counts, for each reason, the documents whose text was not searched, or not all of it.
	Skipped map[SkipReason]int `json:"skipped"`
	LeftOut []Unsearched       `json:"left_out"`
	// Freshness is set if this peer's copy of some space is not current.
	Freshness *Freshness `json:"freshness,omitempty"`
}

// Hit is a document that a search found, or one message of a mailbox.
type Hit struct {
	Document
	// ScopePath is the scope as a user would type it.
	ScopePath string `json:"scope_path"`
	// Message is set for a message of a mailbox. Several hits can then have the same document.
	Message *MailMessage `json:"message,omitempty"`
	// Snippet is the text around the first match.
	Snippet []Span `json:"snippet"`
	// Skipped says why some or all of its text was not searched. SkippedPart names the first such page or member, unless it is the whole.
	Skipped     SkipReason `json:"skipped,omitempty"`
	SkippedPart string     `json:"skipped_part,omitempty"`
}

// MailMessage is a message of an mbox file.
type MailMessage struct {
	// Number counts from 1. Offset and Size say where it is in the file, in bytes.
	Number  int       `json:"number"`
	Offset  int64     `json:"offset"`
	Size    int64     `json:"size"`
	From    string    `json:"from"`
	Subject string    `json:"subject"`
	Date    time.Time `json:"date,omitzero"`
}

// Span is a stretch of a snippet.
type Span struct {
	Text  string `json:"text"`
	Match bool   `json:"match,omitempty"`
}

// Unsearched is a scope that was not searched, or not all of it.
type Unsearched struct {
	Scope     string `json:"scope"`
	ScopePath string `json:"scope_path"`
	Reason    string `json:"reason"`
}

// SkipReason says why a document's text was not searched.
type SkipReason string

// The reasons.
const (
	SkippedNoText      SkipReason = "no_text"      // a picture, a recording or a scanned page
	SkippedScanned     SkipReason = "scanned"      // words were recognised in a picture, so some may be misread
	SkippedPassword    SkipReason = "password"     // the file is encrypted
	SkippedUnknownType SkipReason = "unknown_type" // no reader knows the format
	SkippedEncoding    SkipReason = "encoding"     // text that is stored in a way that is not understood, so some of it may be missed or misread
	SkippedDamaged     SkipReason = "damaged"      // the file is not what its format requires
	SkippedTooLarge    SkipReason = "too_large"
	SkippedTooHard     SkipReason = "too_hard"    // reading it ran out of time or memory, or failed
	SkippedOnlineOnly  SkipReason = "online_only" // it is not on this device, and search fetches nothing
	SkippedUnavailable SkipReason = "unavailable" // it waits for a key or a repair
	SkippedIndexFull   SkipReason = "index_full"
)
