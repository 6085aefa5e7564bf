package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/sync/votes"
)

// Undecided returns the late records that are in force here only for want of votes. A peer that has the same
// records and more votes may know them to be void. Only a member is sent votes, so any other peer has none to wait for.
func (cs *Cuts) Undecided(id authority.SpaceID) []authority.RecordID {
	n := cs.node
	n.lock()
	defer n.unlock()
	s, err := n.known(id)
	if err != nil || s.membership != authority.Member || !s.late.undecided {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.late.list), func(late authority.RecordID) bool {
		return s.graph.IsVoid(late) || s.late.verdict(s.graph.Record(late)) != votes.Open
	})
}
