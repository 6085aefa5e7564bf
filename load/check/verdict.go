// Package check decides whether a run kept Harborline's promises, which
// docs/checks.md lists.
//
// While peers run, a Recorder on each writes down what it applied, stored,
// synced and sent. Afterwards Finish waits for the peers to settle, questions
// them, plays a drill against them, and replays every history against the
// checker's own model of the rules. Merge joins the summaries of all machines
// into verdicts.
package check

import (
	"fmt"
	"slices"
	"sync"
)

// ID names a check.
type ID string

// The checks.
const (
	SameAnswers            ID = "same-answers"
	PermittedSends         ID = "permitted-sends"
	HashGrantsNothing      ID = "hash-grants-nothing"
	NothingAfterRevocation ID = "nothing-after-revocation"
	NoNewEnemy             ID = "no-new-enemy"
	NoSideDoor             ID = "no-side-door"
	SavedMeansTwo          ID = "saved-means-two"
	NothingLost            ID = "nothing-lost"
	ExactHoldings          ID = "exact-holdings"
	FullCascade            ID = "full-cascade"
	NoCentre               ID = "no-centre"
	BoundedExposure        ID = "bounded-exposure"
	HonestAnswers          ID = "honest-answers"
	NoMetadata             ID = "no-metadata"
	EntitledAuthors        ID = "entitled-authors"
	KeysToReaders          ID = "keys-to-readers"
	RemovalEndsNews        ID = "removal-ends-news"
	NoBackdating           ID = "no-backdating"
	IntactContent          ID = "intact-content"
)

// IDs lists the checks in the order in which to show them.
func IDs() []ID {
	return []ID{
		SameAnswers, PermittedSends, HashGrantsNothing, NothingAfterRevocation, NoNewEnemy, NoSideDoor,
		SavedMeansTwo, NothingLost, ExactHoldings, FullCascade, NoCentre, BoundedExposure, HonestAnswers, NoMetadata,
		EntitledAuthors, KeysToReaders, RemovalEndsNews, NoBackdating, IntactContent,
	}
}

// Verdict is the outcome of a check.
type Verdict string

// The verdicts.
const (
	Pass       Verdict = "pass"
	Fail       Verdict = "fail"
	NotChecked Verdict = "not checked"
)

// Result is the evidence for one check.
type Result struct {
	Verdict Verdict `json:"verdict,omitempty"`
	// Examined counts the cases that could have broken the promise.
	Examined   int64 `json:"examined"`
	Violations int64 `json:"violations"`
	// Unread lists those violations of NothingLost in which a saved version could not be read, and Late counts the ones of that fate.
	Unread []Unread `json:"unread,omitempty"`
	Late   int64    `json:"late,omitempty"`
	// Gaps counts the times that data which the check needs was missing.
	Gaps int64 `json:"gaps,omitempty"`
	// Notes describe the first few violations, then the first few gaps.
	Notes []string `json:"notes,omitempty"`
}

func (r *Result) add(other Result) {
	notes := slices.Concat(r.Notes, other.Notes)
	if r.Violations == 0 && other.Violations > 0 {
		notes = slices.Concat(other.Notes, r.Notes)
	}
	r.Notes = notes[:min(len(notes), maxNotes)]
	r.Examined += other.Examined
	r.Violations += other.Violations
	r.Gaps += other.Gaps
}

func (r *Result) decide() {
	switch {
	case r.Violations > 0:
		r.Verdict = Fail
	case r.Gaps > 0 || r.Examined == 0:
		r.Verdict = NotChecked
	default:
		r.Verdict = Pass
	}
}

// tally gathers evidence on one goroutine.
type tally map[ID]*Result

func (t tally) of(id ID) *Result {
	if t[id] == nil {
		t[id] = &Result{}
	}
	return t[id]
}

// pass counts a case in which the promise held.
func (t tally) pass(id ID) { t.of(id).Examined++ }

// fail counts a case in which it did not.
func (t tally) fail(id ID, format string, args ...any) {
	r := t.of(id)
	if r.Violations >= maxNotes {
		r.Examined++
		r.Violations++
		return
	}
	r.add(Result{Examined: 1, Violations: 1, Notes: note(format, args...)})
}

// expect counts a case either way.
func (t tally) expect(ok bool, id ID, format string, args ...any) {
	if ok {
		t.pass(id)
	} else {
		t.fail(id, format, args...)
	}
}

// gap records that checks lack some of their data, so that they cannot pass.
func (t tally) gap(why error, ids ...ID) {
	for _, id := range ids {
		t.of(id).add(Result{Gaps: 1, Notes: note("not checked: %v", why)})
	}
}

func (t tally) add(other tally) {
	for id, r := range other {
		t.of(id).add(*r)
	}
}

func (t tally) clean() bool {
	for _, r := range t {
		if r.Violations > 0 || r.Gaps > 0 {
			return false
		}
	}
	return true
}

func note(format string, args ...any) []string {
	text := fmt.Sprintf(format, args...)
	return []string{text[:min(len(text), maxNoteSize)]}
}

// inParallel calls work for every element, on several goroutines, and adds up
// what they find.
func inParallel[T any](all []T, workers int, work func(T, tally)) tally {
	next := make(chan T)
	found := make([]tally, workers)
	var wg sync.WaitGroup
	for i := range found {
		found[i] = tally{}
		wg.Go(func() {
			for element := range next {
				work(element, found[i])
			}
		})
	}
	for _, element := range all {
		next <- element
	}
	close(next)
	wg.Wait()
	total := tally{}
	for _, t := range found {
		total.add(t)
	}
	return total
}
