package schema

import (
	"time"
)

// CodeNotText is the error of editing what an editor would not give back unchanged.
const CodeNotText Code = "not_text"

// TypedSave is a version that an editor made, with the edits that led to it.
// The edits are Yjs updates of one Y.Text, named "text", whose lines end in a line feed.
type TypedSave struct {
	// Doc must have the resource ID.
	Doc
	// Base and Origin are those of the last [Typed] that the editor took in, or Base is its own last save.
	Base   []string `json:"base"`
	Origin string   `json:"origin"`
	// Text is what every reader gets.
	Text string `json:"text"`
	// Update has the edits since Base or, with Whole, all of the editor's state. It must hold no text that is not in Text.
	Update []byte `json:"update"`
	Whole  bool   `json:"whole,omitempty"`
	// Since is when the first of the edits was made. It is zero if the save only joins the versions of Base.
	Since time.Time `json:"since,omitzero"`
	// Revises is set if an edit changed a sentence that was there, rather than writing on.
	Revises bool `json:"revises,omitempty"`
	// Caret is an encoded Yjs relative position.
	Caret []byte `json:"caret,omitempty"`
	// Revive undoes a deletion of the document. Without it, the save fails with [CodeConflict].
	Revive bool `json:"revive,omitempty"`
}

// TypedRequest says what an editor holds. With no Base it holds nothing.
type TypedRequest struct {
	Doc
	Base   []string `json:"base,omitempty"`
	Origin string   `json:"origin,omitempty"`
	// Afresh asks for a new origin at the current text, because the recorded edits do not lead to it.
	Afresh bool `json:"afresh,omitempty"`
}

// Typed brings an editor up to date.
type Typed struct {
	Document Document `json:"document"`
	// Sum is the SHA-256 of the current version's text, as an editor has it. A deletion has none.
	Sum string `json:"sum,omitempty"`
	// Base is the versions that the editor holds after the steps. If there are several, a save joins them.
	Base []string `json:"base"`
	// Origin is the version at whose text the edits begin. Edits of different origins never mix.
	Origin string `json:"origin"`
	// Reset is set if the steps build a new state, in place of the editor's.
	Reset bool        `json:"reset,omitempty"`
	Steps []TypedStep `json:"steps"`
	// BaseGone is set if a version that the editor held has been erased. Its unsaved edits must move to the new state.
	BaseGone bool `json:"base_gone,omitempty"`
	// Erasures counts those of the document's versions. When it changes, the editor must forget what it keeps for undo.
	Erasures int `json:"erasures,omitempty"`
	// Whole is set if a save on Base must be [TypedSave.Whole].
	Whole bool `json:"whole,omitempty"`
	// Overlap is set if the versions of Base changed one sentence, in a way that a person should check.
	Overlap bool `json:"overlap,omitempty"`
	// Conflicts are those among the versions that are new to the editor, and whose copies nobody has deleted.
	Conflicts []TypedConflict `json:"conflicts,omitempty"`
}

// TypedConflict is a version whose wording did not merge, and waits in a conflict copy for a person's decision.
type TypedConflict struct {
	// Kept is the version that settled the conflict, and Other the one that lost.
	Kept  string   `json:"kept"`
	Other string   `json:"other"`
	Copy  Document `json:"copy"`
}

// TypedStep is the edits of one version.
type TypedStep struct {
	Version string `json:"version"`
	// Update is empty for a version that no editor made. Its edits are then the difference
	// between its text and the text that the steps After, given by their index, come to.
	Update []byte `json:"update,omitempty"`
	After  []int  `json:"after,omitempty"`
	// Caret and Author are set for a recent save on another device.
	Caret  []byte `json:"caret,omitempty"`
	Author string `json:"author,omitempty"`
}
