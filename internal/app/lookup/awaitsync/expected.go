package awaitsync

import (
	"iter"
	"slices"
	"sync"
	"time"

	"harborline/internal/app/local/links"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/authority"
	"harborline/internal/sync/replicate"
)

// expected holds an [expectation] for each space that a link or a notice has named, until it is met.
type expected struct{ spaces sync.Map }

// expectation is word that this device has been given something in a space.
type expectation struct {
	space authority.SpaceID
	// grant is nil if the word named none.
	grant *authority.RecordID
	since time.Time
}

// overdue reports whether requests have stopped waiting for it.
func (e *expectation) overdue() bool { return time.Since(e.since) > JoinWait }

// stale reports whether it has been unmet for so long that it may never be met.
func (e *expectation) stale() bool { return time.Since(e.since) > nameDoubt }

// lack is what has yet to come of an expectation. The parts come in this order, from the last up.
type lack uint8

// What can be lacking.
const (
	lacksNothing lack = iota
	lacksNames
	lacksGrant
	lacksSpace
)

// Expect notes that a link or a notice has promised this device something in a space.
func (a *Waiter) Expect(link links.Link) {
	e := &expectation{link.Space, link.Grant, time.Now()}
	if old, ok := a.expected.spaces.Load(link.Space); ok && e.grant == nil {
		e.grant = old.(*expectation).grant
	}
	a.expected.spaces.Store(link.Space, e)
}

// unmet yields the expectations in a space, or in [catalog.AnySpace], that lack at least so much.
func (a *Waiter) unmet(space authority.SpaceID, least lack) iter.Seq2[*expectation, lack] {
	return func(yield func(*expectation, lack) bool) {
		visit := func(_, value any) bool {
			e := value.(*expectation)
			lacks := a.lackOf(e)
			if lacks == lacksNothing {
				a.expected.spaces.CompareAndDelete(e.space, e)
			}
			return lacks < least || yield(e, lacks)
		}
		if space == catalog.AnySpace {
			a.expected.spaces.Range(visit)
		} else if e, ok := a.expected.spaces.Load(space); ok {
			visit(space, e)
		}
	}
}

func (a *Waiter) lackOf(e *expectation) lack {
	if a.Catalog.Membership(e.space) == authority.Stranger {
		if a.IsCancelled(e.space) {
			return lacksNothing
		}
		return lacksSpace
	}
	lacks := lacksGrant
	if a.Catalog.HoldsGrant(e.space, e.grant) {
		if lacks = lacksNames; a.Catalog.KnowsNames(e.space) {
			return lacksNothing
		}
	}
	// What no peer has by now is not on its way: a crash can leave a notice without its grant.
	// A link that has stalled counts as well for a while, so a peer must have been heard since it fell due.
	if e.overdue() {
		heard := func(p replicate.PeerStatus) bool { return p.Heard.Sub(e.since) > JoinWait }
		if status, _ := a.Node.SpaceStatus(e.space); status.Listed && slices.ContainsFunc(status.Peers, heard) {
			return lacksNothing
		}
	}
	return lacks
}

// IsCancelled reports whether the user gave up on a space that has still not arrived.
func (a *Waiter) IsCancelled(space authority.SpaceID) bool {
	cancelled, _ := a.Cancelled.Lookup(space)
	return cancelled && !slices.Contains(a.Node.Spaces(), space)
}

// AgeExpectations makes every link and notice so far seem older. It is for tests.
func (a *Waiter) AgeExpectations(by time.Duration) {
	a.expected.spaces.Range(func(space, value any) bool {
		e := *value.(*expectation)
		e.since = e.since.Add(-by)
		a.expected.spaces.Store(space, &e)
		return true
	})
}
