package schema

// RedactRequest asks for some words to be taken out of a story, and out of all that was made from it.
type RedactRequest struct {
	Doc Doc `json:"doc"`
	// Words are names or phrases. Each is found as a whole, whatever its case, its accents and the punctuation inside it. The peer keeps none of them.
	Words []string `json:"words"`
	// DryRun lists the places, and takes nothing out.
	DryRun bool `json:"dry_run,omitempty"`
	// Shown is the yes: that of the dry run which the user saw. If the places have changed since, the request fails with conflict.
	Shown string `json:"shown,omitempty"`
	Waiting
}

// Redaction lists the places that have some words, and what becomes of each.
type Redaction struct {
	// Resource is the story's.
	Resource string `json:"resource"`
	// Shown stands for this list until the peer restarts. It is empty if there is nothing that this user can take out, and after the yes.
	Shown  string           `json:"shown,omitempty"`
	Places []RedactionPlace `json:"places"`
	// Similar are words that stay, and may be a part or another form of what was named. Only a dry run has them.
	Similar []string `json:"similar"`
	// Stale is set if this device is out of touch, so that colleagues may have written more.
	Stale bool `json:"stale,omitempty"`
	// Erasure is how far it has come. It is zero after a dry run.
	Erasure
}

// RedactionPlace is one part of one document.
type RedactionPlace struct {
	Scope     string `json:"scope"`
	ScopePath string `json:"scope_path"`
	Resource  string `json:"resource"`
	// Path is empty if it cannot be read. After the yes it lacks the words.
	Path     string        `json:"path"`
	Relation Relation      `json:"relation"`
	Part     RedactionPart `json:"part"`
	// Count is of the times in a text or a title, or else of versions or comments.
	Count int           `json:"count"`
	Fate  RedactionFate `json:"fate"`
	// Summary says all that in a sentence, with the reason if it stays.
	Summary string `json:"summary"`
	// Who names some of the people who can take out what stays.
	Who []string `json:"who,omitempty"`
	// Excerpts show the first of the places in a text or in comments. Only a dry run has them.
	Excerpts []Excerpt `json:"excerpts,omitempty"`
}

// Excerpt is some words with what stands around them.
type Excerpt struct {
	Before string `json:"before"`
	Words  string `json:"words"`
	After  string `json:"after"`
}

// Relation is what a document is to the story that is redacted.
type Relation string

// The relations.
const (
	RelationStory Relation = "story"
	// RelationMoved is where the story was before a move, or is after one.
	RelationMoved Relation = "moved"
	// RelationCopy is a copy of it, or what it was copied from.
	RelationCopy         Relation = "copy"
	RelationConflictCopy Relation = "conflict_copy"
	// RelationNamesake has or had one of the story's paths.
	RelationNamesake Relation = "namesake"
	RelationGuest    Relation = "guest"
	RelationPublic   Relation = "public"
	// RelationNone is any other document in which a search finds the words. It is never changed.
	RelationNone Relation = "none"
)

// RedactionPart is where in a document the words are.
type RedactionPart string

// The parts.
const (
	PartText     RedactionPart = "text"
	PartTitle    RedactionPart = "title"
	PartVersions RedactionPart = "versions"
	// PartAutosaves are the editor's saves that have the words, or may have them half typed.
	PartAutosaves RedactionPart = "autosaves"
	// PartUnreviewed are edits that wait for review.
	PartUnreviewed  RedactionPart = "unreviewed"
	PartComments    RedactionPart = "comments"
	PartSuggestions RedactionPart = "suggestions"
	// PartFragment is one word of a phrase that stands alone, and is written like a name.
	PartFragment RedactionPart = "fragment"
	// PartAll is the document as a whole.
	PartAll RedactionPart = "all"
	// PartUnread is what could not be searched.
	PartUnread RedactionPart = "unread"
)

// RedactionFate is what a redaction does to a place.
type RedactionFate string

// The fates.
const (
	// FateBlanked puts "[...]" in place of the words.
	FateBlanked   RedactionFate = "blanked"
	FateErased    RedactionFate = "erased"
	FateWithdrawn RedactionFate = "withdrawn"
	FateStays     RedactionFate = "stays"
)
