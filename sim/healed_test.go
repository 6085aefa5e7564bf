package sim

import (
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
)

// On a slow link an item goes in parts of partSize. A loss holds its connection up for meanStall, as a timeout of TCP's does.
const (
	partSize  = 4 << 10
	meanStall = 400 * time.Millisecond
)

// holding is one peer's whole copy of one item.
type holding struct {
	by *peer
	id item.ID
}

// convergeAfterHealing allows the promised minute, less the second that has passed. The promise is for links that
// can take the backlog in that time. Where they cannot, it allows a quarter more than they need.
func (r *schedule) convergeAfterHealing() {
	w, minute := r.w, 59*time.Second
	w.t.Helper()
	if !slices.ContainsFunc(w.peers, func(p *peer) bool { return p.uplink.rate+p.downlink.rate > 0 }) {
		r.converge(minute)
		return
	}
	had, start := r.wholeCopies(), w.now
	for w.now.Sub(start) < minute && r.divergence() != "" {
		w.run(time.Second)
	}
	r.converge(max(0, r.linksNeed(had)*5/4-w.now.Sub(start)))
}

func (r *schedule) wholeCopies() map[holding]bool {
	held := map[holding]bool{}
	for id := range r.w.items {
		for _, p := range r.w.peers {
			if p.has(r.id, id) && !p.node.Reader.Bare(r.id, id) {
				held[holding{p, id}] = true
			}
		}
	}
	return held
}

// linksNeed returns how long the slowed links take to carry, once each, the blobs that members lacked at the
// healing. Those include the salvages that were made since. All of them may have to come from one host.
func (r *schedule) linksNeed(had map[holding]bool) (need time.Duration) {
	truth, exists, all := r.owner.graphs[r.id], map[item.ID]bool{}, 0
	for held := range r.wholeCopies() {
		exists[held.id] = true
	}
	carry := func(l line, bytes int) {
		if l.rate > 0 {
			stalls := 2 * r.w.net.loss * float64(bytes) / partSize // A part, or its echo, may be lost.
			need = max(need, time.Duration(float64(bytes)/l.rate*float64(time.Second)+stalls*float64(meanStall)))
		}
	}
	for _, p := range r.w.peers {
		lacked := 0
		for id := range exists {
			if it := r.w.items[id]; truth != nil && truth.DeviceLevel(p.id, it.Scope) != authority.None && !had[holding{p, id}] {
				for _, blob := range it.Blobs {
					lacked += int(blob.Size)
				}
			}
		}
		carry(p.downlink, lacked)
		all += lacked
	}
	for _, host := range r.hosts {
		carry(host.uplink, all)
	}
	return need
}
