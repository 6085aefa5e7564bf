package foldersync

import (
	"cmp"
	"encoding/hex"
	"errors"

	"harborline/internal/app/local/input"
	"harborline/schema"
)

// The question about a file with new readers can change while the user reads it. So an answer names its question.
// One that does not is to the question that was last listed, or else to the file's first.

// question returns the [schema.FolderProblem.Question] of a hold, which may be nil.
func (r *record) question() string {
	if r == nil || !r.hasNewReaders() {
		return ""
	}
	return hex.EncodeToString(r.Hold.Terms[:16])
}

// Show is List for someone who reads the questions.
func (m *Manager) Show() []schema.Folder {
	list := m.List()
	for _, f := range m.siblings() {
		for _, listed := range list {
			for _, problem := range listed.Problems {
				if listed.Dir == f.location && problem.Question != "" {
					f.shown.Store(f.Naming.key(problem.Path), problem.Question)
				}
			}
		}
	}
	return list
}

// checkShown fails unless an answer is to the present question of each held file under some roots. The failure shows the question.
func (f *folder) checkShown(roots set[key], answers string) (refusal error) {
	for k, r := range f.index.records[held] {
		c := f.changes[k]
		if c == nil || !r.hasNewReaders() || !f.isHeld(k, c) || !within(roots, k) {
			continue
		}
		fits := answers == r.question()
		if answers == "" {
			shown, listed := f.shown.Swap(k, r.question())
			fits = !r.Hold.Renewed || listed && shown == r.question()
		}
		if why, _ := errors.AsType[heldError](c.err); !fits {
			refusal = schema.Errorf(schema.CodeConflict, "the question about %q has changed since you were asked: %s", input.Clip(r.Name), cmp.Or(why.quoting, r.Hold.Reason)).
				WithHint("nothing was sent; read the questions as they are now, and answer again")
		}
	}
	return refusal
}
