package peer

import (
	"iter"
	"sync"
	"time"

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
func (e *expectation) overdue() bool { return time.Since(e.since) > joinWait }

// stale reports whether it has been unmet for so long that it may never be met.
func (e *expectation) stale() bool { return time.Since(e.since) > nameDoubt }

// lack is what has yet to come of an expectation. The parts come in this order, from the last up.
type lack uint8

const (
	lacksNothing lack = iota
	lacksNames
	lacksGrant
	lacksSpace
)

// anySpace stands for a space that a request does not identify.
var anySpace authority.SpaceID

func (p *Peer) expect(link Link) {
	e := &expectation{link.Space, link.Grant, time.Now()}
	if old, ok := p.expected.spaces.Load(link.Space); ok && e.grant == nil {
		e.grant = old.(*expectation).grant
	}
	p.expected.spaces.Store(link.Space, e)
}

// unmet yields the expectations in a space, or in [anySpace], that lack at least so much.
func (p *Peer) unmet(space authority.SpaceID, least lack) iter.Seq2[*expectation, lack] {
	return func(yield func(*expectation, lack) bool) {
		visit := func(_, value any) bool {
			e := value.(*expectation)
			lacks := p.lackOf(e)
			if lacks == lacksNothing {
				p.expected.spaces.CompareAndDelete(e.space, e)
			}
			return lacks < least || yield(e, lacks)
		}
		if space == anySpace {
			p.expected.spaces.Range(visit)
		} else if e, ok := p.expected.spaces.Load(space); ok {
			visit(space, e)
		}
	}
}

func (p *Peer) lackOf(e *expectation) lack {
	if p.membership(e.space) == authority.Stranger {
		if p.isCancelled(e.space) {
			return lacksNothing
		}
		return lacksSpace
	}
	lacks := lacksGrant
	if p.holdsGrant(e.space, e.grant) {
		if lacks = lacksNames; p.knowsNames(e.space) {
			return lacksNothing
		}
	}
	// What no peer has by now is not on its way: a crash can leave a notice without its grant.
	if e.overdue() {
		if status, _ := p.node.SpaceStatus(e.space); status.State == replicate.Synced {
			return lacksNothing
		}
	}
	return lacks
}

// holdsGrant reports whether a space's records are here, with the grant if one is named.
func (p *Peer) holdsGrant(space authority.SpaceID, grant *authority.RecordID) bool {
	held, _ := inGraph(p, space, func(g *authority.Graph) (bool, error) { return grant == nil || g.Has(*grant), nil })
	return held
}
