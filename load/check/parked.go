package check

import (
	"slices"
	"time"

	"harborline/internal/identity"
	"harborline/load/check/history"
	"harborline/load/check/model"
)

// judgeParked checks that a peer which has parked the space only asks for records, and sends none but its own cuts and their past.
func (r *replay) judgeParked(e history.Event, to identity.DeviceID) {
	if r.parked {
		r.found.expect(e.Kind == evSentHeads || e.Kind == evSentSpace || e.Kind == evSentRecords && r.ownCutsCover(r.life.list(e)), PermittedSends,
			"peer %v sent %v something of space %v, which it had parked (event type %d)", r.name(), short(to), short(r.id), e.Kind)
	}
}

func (r *replay) ownCutsCover(copies []key) bool {
	var own []model.ID
	for _, cut := range r.cuts {
		if cut.Key == model.ID(r.peer.device) || cut.Key == (model.ID{}) && !r.peer.community {
			own = append(own, cut.ID)
		}
	}
	past := r.rules.Past(own)
	return past != nil && !slices.ContainsFunc(copies, func(k key) bool {
		rec := r.machine.copies[k]
		return rec == nil || !past.Has(rec.node)
	})
}

// linked is [Run.linked], but false for a peer that has yet to be upgraded once the space has a raise.
func (t *trial) linked(a, b identity.DeviceID, from int64, span time.Duration) bool {
	behind := func(peer identity.DeviceID) bool {
		at, upgrades := t.run.Upgrades[peer]
		return upgrades && from < at.UnixNano() && t.raisedAt != 0 && t.raisedAt < from+int64(span)
	}
	return t.run.linked(a, b, from, span) && !behind(a) && !behind(b)
}
