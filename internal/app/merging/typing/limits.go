package typing

import "time"

const (
	// MaxText is the largest text that can be edited. Each save sends all of it to the peer.
	MaxText = 1 << 20
	// maxState bounds a whole editing state, unpacked.
	maxState = 16 << 20
	maxCaret = 64
	// maxDepth is how many saves in a row may hold only their own edits. It bounds the work of opening a document.
	maxDepth = 500
	// A plain version is a new origin if there are freshAfter before it, and an editor made none of them.
	freshAfter = 8
	// maxPlainSteps and maxStepBytes bound one answer. Past them the editor begins afresh.
	maxPlainSteps = 1024
	maxStepBytes  = 64 << 20
	// maxJoinsSearched and maxVersionsSearched are how far back undecided conflicts are looked for.
	maxVersionsSearched = 4 * maxJoinsSearched
	maxJoinsSearched    = 4096
	// An edit that a colleague's version still lacks after this long was made apart from it. Other devices' clocks get more room.
	ownApart    = 3 * time.Second
	othersApart = 15 * time.Second
	// typingPause is how long after a save its author counts as still typing.
	typingPause = 3 * time.Second
	// passageMargin is how many bytes around a change tell where it is.
	passageMargin = 2
	// caretLife is how long after a save its caret is still handed out.
	caretLife = time.Minute
)
