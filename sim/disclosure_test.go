package sim

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/sync/protocol"
)

// disclosure is what a message tells its receiver.
type disclosure struct {
	// content is set if it carries items or tells of them, which needs a lease.
	content bool
	// sets are those that it tells of without carrying their items.
	sets []protocol.Set
	// heads are the records that it announces.
	heads []authority.RecordID
}

// disclosureOf lists every message, and fails on any other, so that a new one cannot pass unchecked.
func (w *world) disclosureOf(m protocol.Message) disclosure {
	about := func(scope authority.ScopeID) disclosure {
		return disclosure{content: true, sets: []protocol.Set{{Scope: scope}}}
	}
	switch m := m.(type) {
	case *protocol.Item, *protocol.Envelopes, *protocol.Piece, *protocol.Blob, *protocol.Same:
		return disclosure{content: true}
	case *protocol.Compare:
		return disclosure{content: true, sets: []protocol.Set{m.Set}}
	case *protocol.Compared:
		return disclosure{content: true, sets: []protocol.Set{m.Set}}
	case *protocol.Progress:
		told := disclosure{content: len(m.Notes) > 0}
		for _, note := range m.Notes {
			told.sets = append(told.sets, note.Set)
		}
		return told
	case *protocol.Coming:
		return about(m.Scope)
	case *protocol.Skip:
		return about(m.Scope)
	case *protocol.Hint:
		return about(m.Scope)
	case *protocol.Reached:
		return about(m.Scope)
	case *protocol.Preview:
		return about(m.Scope)
	case *protocol.WantPreview:
		return about(m.Scope)
	case *protocol.Confirm:
		return about(m.Scope)
	case *protocol.WantKeys:
		return about(m.Scope)
	case *protocol.Heads:
		return disclosure{heads: slices.Concat(m.Heads, m.Landmarks, m.BeforeGrants)}
	case // These keep up a connection or a channel,
		*protocol.Hello, *protocol.Beat, *protocol.Ping, *protocol.Pong, *protocol.Open, *protocol.Update, *protocol.SetMode, *protocol.Close,
		*protocol.Renew, *protocol.Renewed, *protocol.RunKey, *protocol.Met, *protocol.AskWhen, *protocol.MadeWhen, *protocol.Clock, *protocol.FeedFrom, *protocol.Carry, *protocol.Load,
		// ask, or answer about items that the receiver has named,
		*protocol.Want, *protocol.WantBlobs, *protocol.WantHistory, *protocol.WantAhead, *protocol.Fetch, *protocol.Forward, *protocol.Unforward,
		*protocol.NoBlobs, *protocol.Absent, *protocol.Receipt, *protocol.Dated, *protocol.Evidence,
		// are for anyone,
		*protocol.ReadPublic, *protocol.RawPublic,
		// or are about records, which checkNamed, checkRecord and checkLineage cover.
		*protocol.RawRecords, *protocol.Check, *protocol.Checked, *protocol.WantVotes, *protocol.Votes, *protocol.Voids, *protocol.Dismiss,
		*protocol.Lineage, *protocol.Motion, *protocol.Approval, *protocol.Election:
	default:
		w.t.Fatalf("disclosureOf does not know what a %s discloses", describe(m))
	}
	return disclosure{}
}

// checkScope covers what tells of a scope or a space without carrying its items or records.
func (p *peer) checkScope(to *peer, m protocol.Message) {
	told := p.w.disclosureOf(m)
	for _, id := range told.heads {
		for _, g := range p.graphs {
			if r := g.Record(id); r != nil && g.Membership(to.id) != authority.Member {
				p.checkRecord(to, r.Bytes())
			}
		}
	}
	for _, set := range told.sets {
		p.checkSet(to, m, set)
	}
}

func (p *peer) checkSet(to *peer, m protocol.Message, set protocol.Set) {
	for _, g := range p.graphs {
		if p.handsOverTo(to, g) || g.HasScope(set.Scope) && g.Membership(to.id) == authority.Member && mayHold(g, to.id, set.Scope) &&
			(!set.Envelopes || g.IsHost(to.id)) {
			return
		}
	}
	p.w.t.Fatalf("%s sent %s a %s about a scope that its own records forbid", p.name, to.name, describe(m))
}
