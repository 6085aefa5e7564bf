package replicate

import (
	"errors"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/sync/layout"
)

// A host that signs a roster with no proof may have forgotten that another was chosen long ago. If it meets such a rival, it stops serving.
// No other host does, or former hosts could stop any space.

var errForked = errors.New("this peer has stopped serving the space, since it helped to choose its hosts after a start, and others had been chosen too; " +
	"if an owner's `harborline host list` is the same as here, run `harborline host release`, and otherwise restore this peer without its store")

// noteUnproven comes before this host's pledge to sign the roster that follows another.
func (el *elections) noteUnproven(after authority.RosterID) {
	s := el.space
	if (!s.fresh.Witness() || s.fresh.Released()) && !slices.Contains(el.unproven, after) {
		el.setUnproven(append(el.unproven, after))
	}
}

func (el *elections) setUnproven(list []authority.RosterID) {
	el.unproven = list
	el.space.n.disk.storeMark(layout.StateMark(layout.TagSignedUnproven, el.space.id, list))
}

// forked reports whether one of those rosters has a rival, and no owner has signed the hosts in since.
func (el *elections) forked() bool {
	s := el.space
	if len(el.unproven) == 0 || !s.host {
		return false
	}
	for _, own := range slices.Backward(s.graph.RostersSince(nil)) {
		isRival := func(id authority.RecordID) bool {
			r := s.graph.Record(id)
			return r.Warrant() == authority.Elected && r.Roster().Follows == own.Roster().Follows && r.Roster().ID() != own.Roster().ID()
		}
		if own.Warrant() == authority.Recovered {
			break
		} else if slices.Contains(el.unproven, own.Roster().Follows) && slices.ContainsFunc(s.graph.Void(), isRival) {
			return true
		}
	}
	return false
}
