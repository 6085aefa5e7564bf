// Package successors finds a space's hosts for a peer that was away while all those that it knew were replaced.
//
// It names neither a space nor this device to a stranger. It asks the peers that the hosts would have chosen, in a way
// that only one who has the space can read, and calls only those whose answer shows that they know the space already.
package successors

import (
	"context"
	"maps"
	"slices"
	"time"

	"harborline/internal/app/home"
	"harborline/internal/app/lifetime"
	"harborline/internal/app/links"
	"harborline/internal/app/repair"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/replicate"
)

const (
	// peersAsked is how many of the best-ranked peers are asked. Balancing keeps the hosts among the first half of them.
	peersAsked = 2 * mesh.OwnerPool
	// longestPause is the most time between two searches for one space.
	longestPause = time.Hour
)

// Finder looks for the hosts of the spaces that have lost theirs.
type Finder struct {
	Device *identity.Device
	Joined home.Table[authority.SpaceID, links.Link]
	Life   *lifetime.Lifetime
	Mesh   *mesh.Mesh
	Node   *replicate.Node
	// Everyday is set on a person's ordinary identity. Only that asks about a space whose policy it does not have.
	Everyday bool
	// Shunned returns the peers that must not see this identity, since they know another of the same person's.
	Shunned func() []identity.DeviceID
	// Every is how often it looks. Patience is how long it waits for hosts that answer but are of no use, as all are in a partition.
	Every, Patience time.Duration

	lost map[authority.SpaceID]search
}

// search is how long a space has been without hosts, and how long it had been when they were last asked for.
type search struct {
	since   time.Time
	askedAt time.Duration
}

// Run looks until ctx ends.
func (f *Finder) Run(ctx context.Context) {
	for await.Sleep(ctx, f.Every) == nil {
		f.look(ctx)
	}
}

func (f *Finder) look(ctx context.Context) {
	before, now := f.lost, time.Now()
	f.lost = map[authority.SpaceID]search{}
	var due []authority.SpaceID
	likely := map[identity.DeviceID]mesh.Entry{}
	for _, space := range slices.Compact(codec.SortIDs(slices.AppendSeq(f.Node.Spaces(), maps.Keys(f.Joined.Get())))) {
		wait, lost := f.waitFor(space)
		if !lost {
			continue
		}
		s, known := before[space]
		if !known {
			s.since = now
		}
		if age := now.Sub(s.since); age >= wait && age >= s.askedAt+min(s.askedAt, longestPause) {
			s.askedAt, due = age, append(due, space)
			for _, e := range f.likelyHosts(space) {
				likely[e.Key] = e
			}
		}
		f.lost[space] = s
	}
	if len(likely) == 0 {
		return
	}
	for _, key := range f.Shunned() {
		delete(likely, key)
	}
	answers := f.Mesh.AskForSpaces(ctx, slices.Collect(maps.Values(likely)), func(peer identity.DeviceID) (inquiries [][]byte) {
		for _, space := range due {
			inquiry, err := gate.Inquire(f.Device, space, peer)
			if f.Life.LogFailure("asking for a space's hosts", err); err == nil {
				inquiries = append(inquiries, inquiry)
			}
		}
		return inquiries
	})
	for _, space := range due {
		if len(answers) == 0 { // This peer is offline, and should not be slow to ask once it is back.
			f.lost[space] = search{since: now}
		}
		var hosts []identity.DeviceID
		for key, shown := range answers {
			if slices.Contains(shown, gate.FingerprintOf(space, key)) {
				hosts = append(hosts, key)
			}
		}
		if len(hosts) > 0 {
			f.Life.LogFailure("calling a space's new hosts", f.Node.Join(space, f.withLink(space, hosts)))
		}
	}
}

// waitFor reports whether a space is in want of its hosts, and how long that should last before they are sought.
func (f *Finder) waitFor(space authority.SpaceID) (wait time.Duration, lost bool) {
	if f.Node.SpaceFreshness(space).State.Current() && !f.Node.Cuts.Needed(space) {
		return 0, false
	}
	status, known := f.Node.SpaceStatus(space)
	if !known || status.Membership == authority.Former && !status.Needed {
		return 0, false
	}
	wait = f.Every / 2
	for _, p := range status.Peers {
		if p.Whole {
			return 0, false
		} else if p.Host && p.Connected {
			wait = f.Patience
		}
	}
	return wait, true
}

// likelyHosts returns the peers that a space's hosts would have chosen.
func (f *Finder) likelyHosts(space authority.SpaceID) (likely []mesh.Entry) {
	var (
		owners []identity.PersonID
		policy authority.Policy
	)
	best := func(owners ...identity.PersonID) {
		ranked := repair.Ranking(f.Mesh.Directory(), space, owners, policy)
		likely = append(likely, ranked[:min(len(ranked), peersAsked)]...)
	}
	if f.Node.Graph(space, func(g *authority.Graph) { owners, policy = g.Owners(), g.Policy() }) == nil {
		if policy.InForce() {
			best(owners...)
		}
	} else if link, _ := f.Joined.Lookup(space); f.Everyday && len(link.Hosts) > 0 { // A link does not say who owns the space.
		if best(f.Device.Person()); link.Member != nil {
			best(link.Member.Person)
		}
	}
	return likely
}

// withLink adds the peers that a space's link names, which those who were found must not push out.
func (f *Finder) withLink(space authority.SpaceID, peers []identity.DeviceID) []identity.DeviceID {
	link, _ := f.Joined.Lookup(space)
	for _, host := range link.Hosts {
		peers = append(peers, host.Key)
	}
	if link.Member != nil {
		peers = append(peers, link.Member.Device)
	}
	return slices.Compact(codec.SortIDs(peers))
}
