package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
)

// When the hosts that would make a majority are gone for good, a person has to say so.

const overrideDomain = "override"

// trust takes the records that are here to be all that were ever confirmed, and their hosts to be the voters.
func (ps *pendingRecords) trust() {
	s := ps.space
	s.fresh.Trust(s.n.now)
	for _, p := range slices.Clone(ps.list) {
		if !p.change.IsZero() {
			ps.confirm(p)
		}
	}
	s.standing.step()
}

func (ps *pendingRecords) overridesOf(ids []authority.RecordID) []protocol.Override {
	return slices.DeleteFunc(slices.Clone(ps.overrides), func(o protocol.Override) bool { return !slices.Contains(ids, o.Record) })
}

// takeOverride keeps an override, since it stands in for votes and is passed on like them.
// A former owner's counts for a change that their successors took over.
func (ps *pendingRecords) takeOverride(o protocol.Override) {
	s := ps.space
	if !s.graph.Has(o.Record) || !s.graph.OwnedWith(o.Owner, o.Record) ||
		!identity.Verify(identity.DeviceID(o.Owner), overrideDomain, o.Record[:], o.Signature) {
		return
	}
	if len(ps.overridesOf([]authority.RecordID{o.Record})) == 0 {
		ps.overrides = append(ps.overrides, o)
		s.n.disk.remember(o.AppendTo(meta(tagOverride, s.id, 0)))
	}
	if p := ps.find(o.Record); p != nil && !p.change.IsZero() {
		ps.confirm(p)
	}
}
