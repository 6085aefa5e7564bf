package history

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/sync/clocks"
)

// A host that had an item before its own vote for a revocation is a witness, and enough witnesses outweigh any vote with no clock.
// One may be away when the others rule. So each witness's word is counted once in each run of a judge, whatever the verdicts say,
// and a witness whom only a minority's votes came before shows its word to every host that it meets, until the item counts.

// isWitness reports whether a receipt is a present host's word that it had not voted for any cut which it did not know of.
func (ev *Evidence) isWitness(r *DatedReceipt) bool {
	return r.Date.Witness && ev.Space.auth.Graph().IsHost(r.Signer)
}

// testifies reports whether such a word is by that host's own clock, and about a revoked signer's items.
func (ev *Evidence) testifies(r *DatedReceipt) bool {
	return r.Due && ev.isWitness(r) && !r.Date.IsZero() && r.Date.Readings[0].Host == clocks.HostOf(r.Signer) && !ev.Space.auth.Doubts(r.Signer)
}

// inQuestion returns a receipt's items that are not known to be older than their signers' revocations.
func (ev *Evidence) inQuestion(r *DatedReceipt) []*Entry {
	return slices.DeleteFunc(ev.Space.Entries(r.IDs), func(e *Entry) bool { return e.Signer.Live || len(e.unproven()) == 0 || e.Scope.InTime()(e) })
}

func (ev *Evidence) isUncounted(r *DatedReceipt) bool {
	return ev.testifies(r) && slices.ContainsFunc(ev.inQuestion(r), func(e *Entry) bool { return !r.counted[e.ID] })
}

func (h *hearing) noteWitnesses() {
	for _, r := range h.space.Evidence.List {
		if h.space.Evidence.testifies(r) {
			for _, id := range r.IDs {
				collect.Put(&h.witnessed, id, append(h.witnessed[id], r))
			}
		}
	}
}

// witnessesOf returns the dates of an item's witnesses that count against a revocation.
func (h *hearing) witnessesOf(e *Entry, revocation authority.RecordID) (dates []clocks.Date) {
	for _, r := range h.witnessed[e.ID] {
		if e.Scope.believes(r.Signer, revocation) {
			dates = append(dates, r.Date)
		}
	}
	return dates
}

// countWitnesses proves what enough of them had, and marks this host's own words that the others need.
func (h *hearing) countWitnesses() {
	ev := &h.space.Evidence
	for _, r := range ev.List {
		if !ev.testifies(r) {
			continue
		}
		for _, e := range ev.inQuestion(r) {
			collect.Put(&r.counted, e.ID, true)
			for _, d := range h.deadlinesOf(e) {
				switch ballot := h.ballotOn(d.Revocation); {
				case d.metBy(e):
				case ballot.WaitedFor(h.witnessesOf(e, d.Revocation)):
					h.prove(e, d)
				case r.Signer == h.space.n.self && h.present.Split(h.held(r), ballot):
					r.forFellows, ev.called = true, true
				}
			}
		}
	}
}

// showFellows follows a new way to a peer.
func (ev *Evidence) showFellows() {
	ev.called, ev.recalled = false, false
	for _, r := range ev.List {
		r.forFellows = r.forFellows && len(ev.inQuestion(r)) > 0
		ev.called = ev.called || r.forFellows
	}
	if ev.called {
		ev.Space.effects.ShowEvidence(ev)
	}
}

// IsForFellows reports whether a receipt is shown as a witness's word. That takes no clock, so it outlasts a restart.
func (r *DatedReceipt) IsForFellows() bool { return r.forFellows }
