// Package findhosts finds a space's hosts for a peer that was away while all those that it knew were replaced.
//
// It names neither a space nor this device to a stranger. It asks the peers that the hosts would have chosen, in a way
// that only one who has the space can read, and calls only those whose answer shows that they know the space already.
package findhosts

import (
	"context"
	"maps"
	"slices"
	"time"

	"harborline/internal/app/local/home"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/local/links"
	"harborline/internal/app/local/ownlist"
	"harborline/internal/app/spaces/replacehosts"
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
	// mostWidenings is how often that doubles, which takes in the largest directory.
	mostWidenings = 9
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
	// Hosted returns the spaces that a community peer has taken on. After a restore it may have nothing else of them.
	Hosted func() []authority.SpaceID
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
	// rounds counts the times that peers have answered.
	rounds int
	// found are the peers that the last round has called.
	found []identity.DeviceID
	// rosters follows those that peers have shown.
	rosters authority.Successors
}

// Run looks until ctx ends.
func (f *Finder) Run(ctx context.Context) {
	for await.Beat(ctx, f.Every) == nil {
		f.look(ctx)
	}
}

func (f *Finder) look(ctx context.Context) {
	before, now := f.lost, time.Now()
	f.lost = map[authority.SpaceID]search{}
	var due []authority.SpaceID
	likely := map[identity.DeviceID]mesh.Entry{}
	doubtful := slices.AppendSeq(f.forgotten(), maps.Keys(f.Node.Unsettled()))
	if len(doubtful) == 0 {
		return
	}
	known := f.links()
	for _, space := range slices.Compact(codec.SortIDs(doubtful)) {
		wait, lost := f.waitFor(space)
		if !lost {
			continue
		}
		s, sought := before[space]
		if !sought {
			s.since = now
		}
		if age := now.Sub(s.since); age >= wait && age >= s.askedAt+min(s.askedAt, longestPause) {
			s.askedAt, s.found, due = age, nil, append(due, space)
			for _, e := range f.likelyHosts(space, known[space], s.rounds) {
				likely[e.Key] = e
			}
			s.rounds++
		}
		f.lost[space] = s
	}
	if len(likely) > 0 {
		f.inquire(ctx, due, known, likely)
	}
	if len(due) > 0 {
		f.followRosters(ctx, due, known)
	}
}

// forgotten returns the spaces that this peer has hosted, and has no record of. If it was dismissed since, nobody will call it.
func (f *Finder) forgotten() []authority.SpaceID {
	return slices.DeleteFunc(slices.Clone(f.Hosted()), func(space authority.SpaceID) bool {
		return f.Node.Graph(space, func(*authority.Graph) {}) == nil
	})
}

// inquire asks some peers whether they host some spaces, and calls those that do.
func (f *Finder) inquire(ctx context.Context, due []authority.SpaceID, known map[authority.SpaceID]links.Link, likely map[identity.DeviceID]mesh.Entry) {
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
		if len(answers) == 0 && !f.Mesh.Status().Attached { // This peer is offline, and should not be slow to ask once it is back.
			f.lost[space] = search{since: time.Now()}
		}
		var hosts []identity.DeviceID
		for key, shown := range answers {
			if slices.Contains(shown, gate.FingerprintOf(space, key)) {
				hosts = append(hosts, key)
			}
		}
		f.call(space, known[space], hosts)
	}
}

// call adds to the hosts that this round has found.
func (f *Finder) call(space authority.SpaceID, link links.Link, hosts []identity.DeviceID) {
	if len(hosts) == 0 {
		return
	}
	s := f.lost[space]
	s.found = withLink(link, slices.Concat(s.found, hosts))
	f.lost[space] = s
	f.Life.LogFailure("calling a space's new hosts", f.Node.Join(space, s.found))
}

// waitFor reports whether a space is in want of its hosts, and how long that should last before they are sought.
func (f *Finder) waitFor(space authority.SpaceID) (wait time.Duration, lost bool) {
	status, known := f.Node.SpaceStatus(space)
	if !known && !slices.Contains(f.Hosted(), space) || status.Membership == authority.Former && !status.Needed && !status.HandingOver {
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

// links returns what this device knows of where spaces are. One that has just been recovered has only its person's list.
func (f *Finder) links() map[authority.SpaceID]links.Link {
	known := map[authority.SpaceID]links.Link{}
	maps.Copy(known, f.Joined.Get())
	for key, value := range f.Mesh.List() {
		space, isSpace := ownlist.ListedSpace(key)
		if !isSpace {
			continue
		}
		if listed, err := links.Unmarshal(value); err == nil {
			link, joined := known[space]
			if link.Owner = listed.Owner; !joined {
				link = listed
			}
			known[space] = link
		}
	}
	return known
}

// Likely returns the peers that the first rounds of a search ask about a space.
func (f *Finder) Likely(space authority.SpaceID, link links.Link) []mesh.Entry {
	shunned := f.Shunned()
	return slices.DeleteFunc(f.likelyHosts(space, link, 1), func(e mesh.Entry) bool { return slices.Contains(shunned, e.Key) })
}

// likelyHosts returns the peers that a space's hosts would have chosen. Without the space's records that is a guess,
// since the link may name no owner or an earlier one, so each round in vain goes twice as far down the ranking.
func (f *Finder) likelyHosts(space authority.SpaceID, link links.Link, rounds int) []mesh.Entry {
	var (
		owners []identity.PersonID
		policy authority.Policy
		hosted bool
	)
	directory, width := f.Mesh.Directory(), peersAsked
	switch held := f.Node.Graph(space, func(g *authority.Graph) { owners, policy, hosted = g.Owners(), g.Policy(), len(g.Hosts()) > 0 }) == nil; {
	case held && !policy.InForce() && f.Node.Cuts.Needed(space): // Hosts that were named by hand may be anywhere, and a host's own address is no secret.
		width <<= min(rounds, mostWidenings)
	case !held && slices.Contains(f.Hosted(), space): // So may those of a space that it has forgotten.
		owners, width = []identity.PersonID{f.Device.Person()}, width<<min(rounds, mostWidenings)
	case held && !policy.InForce() && hosted:
		return f.familiar(directory)
	case held && !policy.InForce(), !held && len(link.Hosts) == 0:
		return nil
	case !held:
		owners, width = []identity.PersonID{likelyOwner(link, f.Device.Person())}, peersAsked<<min(rounds, mostWidenings)
	}
	ranked := replacehosts.Ranking(directory, space, owners, policy)
	return ranked[:min(len(ranked), width)]
}

// familiar returns the peers that this identity deals with anyway: its home peers, and the hosts of its spaces.
// Whoever names hosts by hand may not want any other to see their staff's addresses.
func (f *Finder) familiar(directory []mesh.Entry) []mesh.Entry {
	keys := f.Mesh.Homes(f.Device.Person())
	for _, space := range f.Node.Spaces() {
		_ = f.Node.Graph(space, func(g *authority.Graph) { // One that has yet to come has no hosts to add.
			if g.Membership(f.Device.ID()) == authority.Member {
				keys = append(keys, g.Hosts()...)
			}
		})
	}
	return slices.DeleteFunc(slices.Clone(directory), func(e mesh.Entry) bool { return !slices.Contains(keys, e.Key) })
}

func likelyOwner(link links.Link, self identity.PersonID) identity.PersonID {
	switch {
	case link.Owner != nil:
		return *link.Owner
	case link.Member != nil:
		return link.Member.Person
	}
	return self
}

// withLink adds the peers that a space's link names, which those who were found must not push out.
func withLink(link links.Link, peers []identity.DeviceID) []identity.DeviceID {
	for _, host := range link.Hosts {
		peers = append(peers, host.Key)
	}
	if link.Member != nil {
		peers = append(peers, link.Member.Device)
	}
	return slices.Compact(codec.SortIDs(peers))
}
