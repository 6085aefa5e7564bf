package peer

import (
	"cmp"
	"errors"
	"slices"

	"harborline/internal/app/alias"
	"harborline/internal/app/ownlist"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/net/wire"
)

var errNeedsProxy = errors.New("a source's space needs a proxy, and this device has none")

// networkOf returns what lies under every connection of an alias.
func (as *Aliases) networkOf(alias identity.PersonID) wire.Network {
	return wire.Checked{Network: cmp.Or[wire.Network](as.everyday.config.Network, wire.TCP{}), Check: func() error {
		if kept, _ := as.table.Lookup(alias); as.lacksProxy(kept) {
			return errNeedsProxy
		}
		return nil
	}}
}

// lacksProxy reports whether this device must dial nothing for an alias.
func (as *Aliases) lacksProxy(kept keptAlias) bool {
	return kept.Terms.Proxied && as.proxy() == "" && !as.everyday.home.Settings.Get().SourcesDirect
}

// unawareHosts returns the community peers that may see an alias at this device's address, and have yet to see the everyday key.
func (p *Peer) unawareHosts() []identity.DeviceID {
	if p.Aliases.proxy() != "" {
		return nil
	}
	return slices.DeleteFunc(p.shunned(), p.wasShown)
}

// wasShown reports whether a community peer has seen the everyday identity.
func (p *Peer) wasShown(key identity.DeviceID) bool {
	return p.everyday().mesh.Get(ownlist.Key(ownlist.ShownEntry, key)) != nil
}

var errKeptApart = errors.New("that community peer knows another of your identities, and could match the two by your address")

// mayShow comes before every dial under this peer's key. Of an alias and the everyday identity, only the first to meet a host dials it.
func (p *Peer) mayShow(key identity.DeviceID) error {
	as := p.everyday().Aliases
	switch {
	case !as.everyday.Self.IsEveryday() || as.proxy() != "":
	case p == as.everyday && as.guards(key), p != as.everyday && as.passesOver(p, key):
		return errKeptApart
	}
	return nil
}

// guards reports whether the everyday key keeps away from a peer.
func (as *Aliases) guards(key identity.DeviceID) bool {
	for _, kept := range as.table.Get() {
		if slices.Contains(kept.Terms.Guarded, key) {
			return !as.everyday.wasShown(key)
		}
	}
	return false
}

// passesOver reports whether an alias keeps away from a peer that has come to serve its space. It does while it has a host that is safe.
func (as *Aliases) passesOver(q *Peer, key identity.DeviceID) bool {
	kept, _ := as.table.Lookup(q.device.Person())
	safe := func(host identity.DeviceID) bool {
		return !q.wasShown(host) || slices.Contains(kept.Terms.Shared, host)
	}
	guarded := func(host identity.DeviceID) bool { return safe(host) && slices.Contains(kept.Terms.Guarded, host) }
	return !safe(key) && slices.Contains(q.carriers(kept.Space), key) && slices.ContainsFunc(q.hostsWithin(kept.Space, nil, mesh.Unrelated), guarded)
}

// carriers returns the community peers that serve a space, or have.
func (p *Peer) carriers(space authority.SpaceID) (peers []identity.DeviceID) {
	_ = p.node.Graph(space, func(g *authority.Graph) { // One that has not arrived has none.
		peers = slices.Concat(g.Hosts(), g.FormerHosts(), g.Learners(), g.Relays(), g.FormerRelays())
	})
	return peers
}

// toGuard returns the peers of an alias's space that have nothing to do with the everyday identity yet, unless the reporter was told otherwise.
func (p *Peer) toGuard(space authority.SpaceID, terms alias.Terms) []identity.DeviceID {
	fresh := slices.DeleteFunc(p.carriers(space), func(key identity.DeviceID) bool {
		return slices.Contains(terms.Guarded, key) || slices.Contains(terms.Shared, key)
	})
	if len(fresh) == 0 {
		return nil
	}
	circle := p.circle()
	return slices.DeleteFunc(fresh, func(key identity.DeviceID) bool { return circle[key] > mesh.Fallback })
}

// hostsWithin returns the hosts of a space that are at least so close to the everyday identity.
func (p *Peer) hostsWithin(space authority.SpaceID, circle mesh.Circle, least mesh.Closeness) (hosts []identity.DeviceID) {
	_ = p.node.Graph(space, func(g *authority.Graph) { // One that has not arrived has none.
		hosts = slices.DeleteFunc(slices.Clone(g.Hosts()), func(host identity.DeviceID) bool { return circle[host] < least })
	})
	return hosts
}

// exposures says which aliases lack their proxy, and which have a host that has come close to the everyday identity since the reporter was asked.
func (as *Aliases) exposures() (problems []string) {
	running := as.running()
	if len(running) == 0 {
		return nil
	}
	circle := as.everyday.circle()
	needed := func(host identity.DeviceID) bool { return circle[host] >= mesh.Fallback } // Mail moves before this device hears of that.
	for _, q := range running {
		kept, _ := as.table.Lookup(q.device.Person())
		untold := func(host identity.DeviceID) bool {
			return !slices.Contains(kept.Terms.Shared, host) && !as.guards(host)
		}
		near := q.hostsWithin(kept.Space, circle, mesh.Acquainted)
		switch {
		case q.catalog.Membership(kept.Space) == authority.Former:
		case as.lacksProxy(kept):
			problems = append(problems, "the source's space "+as.nameOf(kept)+" has been used with a proxy, and does not sync without one: "+
				"run `harborline serve --source-proxy ADDR`, or `--source-proxy off` to show its hosts this device's address")
		case as.proxy() == "" && slices.ContainsFunc(near, untold):
			problems = append(problems, "a host of the source's space "+as.nameOf(kept)+" has your everyday key or may be sent it, "+
				"and could match the two by your address: run `harborline serve --source-proxy ADDR`")
		case as.proxy() == "" && slices.ContainsFunc(kept.Terms.Guarded, func(host identity.DeviceID) bool { return needed(host) && as.guards(host) }):
			problems = append(problems, "a host of the source's space "+as.nameOf(kept)+" may now also keep your mail or another of your spaces. "+
				"This device does not call it with your everyday key, so those wait while no other peer has them: run `harborline serve --source-proxy ADDR`")
		}
	}
	return problems
}
