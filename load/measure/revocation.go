package measure

import (
	"cmp"
	"slices"
	"time"

	"harborline/load/plan"
)

type peerCut struct {
	peer    plan.PeerID
	cascade int32
}

// spread times each cascade's revocation on the local peers of its space that were in reach of the owner.
func (a *analysis) spread(seen map[peerCut]time.Duration) {
	p := a.plan
	for i, c := range p.Cascades {
		space := p.Spaces[c.Space]
		for _, id := range slices.Concat(p.Hosts(c.Space), p.Readers(space.Root, c.At-1)) {
			if !a.local[id] {
				continue
			}
			run, running := plan.Find(a.running(id), c.At)
			together, isTogether := p.Together(id, p.FirstDevice(space.Owner), c.At)
			if !running || !isTogether || c.At < run.From+plan.Settle || !a.member(id, space.Root, c.At) {
				continue
			}
			end, ok := seen[peerCut{id, int32(i)}]
			if !ok {
				end = plan.Forever
			}
			if v, counts := waited(c.At, end, min(run.To, together)); counts {
				a.set.Get(Spread).Add(int32(i), v)
			}
		}
	}
}

type hostSuspension struct {
	host       plan.PeerID
	suspension int32
	space      Tag
}

// suspensions times each on the local hosts that were in reach of the keeper, in the spaces that had most of their hosts so.
// It is confirmed once most have it, so this is an upper bound.
func (a *analysis) suspensions(seen map[hostSuspension]time.Duration) error {
	p, key := a.plan, int32(0)
	for i, s := range p.Suspensions {
		for _, space := range s.Spaces {
			key++
			founded, err := p.Found(space)
			if err != nil {
				return err
			}
			until := map[plan.PeerID]time.Duration{}
			for _, host := range p.Hosts(space) {
				run, running := plan.Find(a.running(host), s.At)
				if together, isTogether := p.Together(host, p.Keeper(), s.At); running && isTogether && s.At >= run.From+plan.Settle {
					until[host] = min(run.To, together)
				}
			}
			for host, end := range until {
				at, ok := seen[hostSuspension{host, int32(i), TagOf(founded.Space())}]
				if !ok {
					at = plan.Forever
				}
				if v, counts := waited(s.At, at, end); counts && a.local[host] && 2*len(until) > len(p.Hosts(space)) {
					a.set.Get(Suspended).Add(key, v)
				}
			}
		}
	}
	return nil
}

// member reports whether a peer is a host, or has had access to a scope for long enough to know of it at time t.
func (a *analysis) member(id plan.PeerID, scope plan.ScopeID, t time.Duration) bool {
	if a.plan.Community(id) {
		return true
	}
	span, ok := plan.Find(a.plan.Access(a.plan.Peers[id].Person)[scope], t-1)
	return ok && a.plan.Settled(span.From) <= t
}

// exposures finds what reached the device after a revocation had been issued against it.
func (d *device) exposures() {
	p := d.plan
	last, blobs := map[time.Duration]time.Duration{}, map[time.Duration]int32{}
	for _, arrivals := range d.arrivals {
		for id, o := range arrivals {
			cut := plan.Forever
			for _, span := range d.access[p.ScopeOf(id)] {
				if span.From <= o.At {
					cut = span.To
				}
			}
			if cut <= o.At && p.Writes[id].Author != d.id {
				last[cut] = max(last[cut], o.At)
				blobs[cut] += p.Writes[id].Blobs
			}
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for cut, at := range last {
		change, _ := slices.BinarySearchFunc(p.Changes, cut, func(c plan.Change, t time.Duration) int { return cmp.Compare(c.At, t) })
		d.set.Get(Exposure).Add(int32(change), Millis(at-cut))
		d.set.Get(ExposedBlobs).Add(int32(change), ValueOf(float64(blobs[cut])))
	}
}
