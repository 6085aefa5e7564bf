package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/votes"
)

// doubtUnnamedHosts follows the last records of a device's first copy. Whoever named the hosts to it vouches for them and for
// those before them. A later one may be a thief's, though an honest peer gave the copy, so the device treats it as a member would.
func (ps *pendingRecords) doubtUnnamedHosts() {
	s := ps.space
	named := s.voting.past.firstAppointments(s.routes.seeds)
	if len(named) == 0 || s.graph.IsHost(s.n.self) || s.graph.Membership(s.n.self) != authority.Member {
		return
	}
	unnamed := func(host identity.DeviceID) bool { return !slices.Contains(s.routes.seeds, host) }
	var doubted []authority.RecordID
	for _, p := range ps.list {
		if ps.cameWithFirstCopy(p) && slices.ContainsFunc(p.change.Added, unnamed) && !s.graph.Covers(named, p.id) {
			p.trusted, doubted = false, append(doubted, p.id)
		}
	}
	if len(doubted) > 0 {
		s.n.disk.storeMark(stateMark(tagDoubted, s.id, doubted))
	}
}

// firstAppointments returns the records that first made hosts of some peers.
func (h *hostHistory) firstAppointments(peers []identity.DeviceID) (ids []authority.RecordID) {
	for _, peer := range peers {
		first := slices.IndexFunc(h.terms, func(t votes.Term) bool { return slices.Contains(t.Hosts, peer) })
		if first < 0 && slices.Contains(h.hosts, peer) {
			first = len(h.terms)
		}
		if first > 0 {
			ids = append(ids, h.terms[first-1].EndedBy)
		}
	}
	return ids
}
