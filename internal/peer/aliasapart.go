package peer

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"harborline/internal/app/local/alias"
	"harborline/internal/app/local/home"
	"harborline/internal/app/local/ownlist"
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

// unawareHosts returns the community peers that have seen an alias at this device's address, or may, and have yet to see the everyday key.
func (p *Peer) unawareHosts() (hosts []identity.DeviceID) {
	if p.Aliases.proxy() == "" {
		hosts = slices.DeleteFunc(p.shunned(), p.wasShown)
	}
	for _, e := range p.mesh.Directory() {
		if !p.endpoint.MayShow(e.Key) {
			hosts = append(hosts, e.Key)
		}
	}
	return hosts
}

// wasShown reports whether a community peer has seen the everyday identity.
func (p *Peer) wasShown(key identity.DeviceID) bool {
	return p.everyday().mesh.Get(ownlist.Key(ownlist.ShownEntry, key)) != nil
}

var errKeptApart = errors.New("that community peer knows another of your identities, and could match the two by your address")

// mayShow comes before every dial under this peer's key. Of an alias and the everyday identity, only the first to meet a host dials it.
// A proxy for aliases lifts no guard, since the host remembers the address.
func (p *Peer) mayShow(key identity.DeviceID) error {
	as := p.everyday().Aliases
	switch {
	case !as.everyday.Self.IsEveryday() || p.hidesAddress():
	case p == as.everyday && as.guards(key), p != as.everyday && slices.Contains(p.carriers(p.cover.space), key) && as.passesOver(p, key):
		return errKeptApart
	}
	return nil
}

func (p *Peer) hidesAddress() bool { return p.home.Settings.Get().Proxy != "" }

// caution has the everyday key call a peer under cover, unless this device would know of a guard on it. A confined one never would.
// With no carrier to be had, it still calls a peer that it was given as its way into the network.
func (p *Peer) caution(key identity.DeviceID) mesh.Caution {
	settings, chain, given := p.home.Settings.Get(), p.device.Chain(), p.wasGiven(key)
	switch {
	case p.hidesAddress(), chain.BeganInBrowser(), p.wasShown(key):
		return mesh.Openly
	case chain.IsConfined() && (given || slices.Contains(settings.Cleared, key)), !chain.IsConfined() && p.knowsGuards():
		return mesh.Openly
	case given, len(settings.Peers) == 0:
		return mesh.CoveredIfPossible
	}
	return mesh.Covered
}

func (p *Peer) wasGiven(key identity.DeviceID) bool {
	return slices.ContainsFunc(p.home.Settings.Get().Peers, func(seed home.Peer) bool { return seed.Key == key })
}

// knowsGuards reports whether this computer has the guards that the person's others have made. A list that names no peer as shown is not yet theirs.
func (p *Peer) knowsGuards() bool {
	hasList := !p.home.Settings.Get().HasPast || len(slices.DeleteFunc(ownlist.Shown(p.mesh), p.mesh.HasLeft)) > 0
	others := p.mesh.OtherLists()
	return others == mesh.NoLists || hasList && (others == mesh.ListsRead || len(p.mesh.Card().Unconfined()) <= 1)
}

// awaitGuards holds up the everyday key's first call of a host, which another device may have guarded meanwhile.
func (p *Peer) awaitGuards(ctx context.Context, key identity.DeviceID) error {
	if err := p.mayShow(key); err != nil || p.wasShown(key) || p.hidesAddress() || p.device.Chain().IsConfined() {
		return err
	}
	return cmp.Or(p.mesh.AwaitList(ctx, key), p.mayShow(key))
}

// claimHost comes before an alias syncs with a peer, whether or not its records name that yet. On strict terms it calls only one that is guarded.
func (p *Peer) claimHost(ctx context.Context, key identity.DeviceID) error {
	as := p.everyday().Aliases
	switch kept, _ := as.table.Lookup(p.device.Person()); {
	case p.hidesAddress():
		return nil
	case as.passesOver(p, key):
		return errKeptApart
	case !kept.Terms.Strict() || as.guards(key):
		return nil
	}
	if err := as.everyday.mesh.AwaitList(ctx, key); err != nil {
		return err
	}
	if as.passesOver(p, key) {
		return errKeptApart
	}
	as.guard(key)
	return nil
}

// guard keeps the everyday key from some peers for good, on all the devices that read the list.
func (as *Aliases) guard(keys ...identity.DeviceID) {
	for _, key := range keys {
		if as.everyday.mesh.Get(ownlist.Key(ownlist.GuardedEntry, key)) == nil {
			as.everyday.ownList.Publish(ownlist.GuardedEntry, key, true)
			as.everyday.mesh.SaveProfile()
		}
	}
}

// guards reports whether the everyday key keeps away from a peer. The table still says so if the list has been lost with the store.
func (as *Aliases) guards(key identity.DeviceID) bool {
	for _, kept := range as.table.Get() {
		if slices.Contains(kept.Terms.Guarded, key) {
			return true
		}
	}
	return as.everyday.mesh.Get(ownlist.Key(ownlist.GuardedEntry, key)) != nil
}

// passesOver reports whether an alias keeps away from a peer that has come to serve its space.
// Unless its terms are strict, it does so only while it has a host that is safe.
func (as *Aliases) passesOver(q *Peer, key identity.DeviceID) bool {
	kept, _ := as.table.Lookup(q.device.Person())
	if kept.Terms.Strict() {
		return q.wasShown(key) || !as.guards(key) && q.circle()[key] >= mesh.Shown
	}
	safe := func(host identity.DeviceID) bool { return as.guards(host) && !q.wasShown(host) }
	return q.wasShown(key) && !slices.Contains(slices.Concat(kept.Terms.Shared, kept.Terms.Met), key) &&
		slices.ContainsFunc(q.hostsWithin(kept.Space, nil, mesh.Unrelated), safe)
}

// withTerms returns an alias with what its space's records add to its terms.
func (as *Aliases) withTerms(kept keptAlias) keptAlias {
	q := as.peerOf(kept.Person)
	if q == nil || as.proxy() != "" {
		return kept
	}
	more := alias.Terms{Guarded: q.toGuard(kept.Space, kept.Terms)}
	if kept.Terms.Equal(alias.Terms{}) {
		more.Met = q.hostsWithin(kept.Space, q.circle(), mesh.Acquainted)
	}
	kept.Terms = kept.Terms.Merge(more)
	return kept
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
	return slices.DeleteFunc(fresh, func(key identity.DeviceID) bool {
		return circle[key] > mesh.Fallback && !p.everyday().Aliases.guards(key)
	})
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
	if !as.everyday.Self.IsEveryday() {
		return nil
	}
	if as.everyday.mesh.LacksCarrier() {
		remedy := "bring another of your computers online, or allow that peer with `harborline serve --peer CARD`"
		if as.everyday.device.Chain().IsConfined() {
			remedy = "if this lasts, link it afresh"
		}
		problems = append(problems, "this device cannot tell whether a community peer may see its address, and no other can carry its calls there, so mail or a space may wait: "+remedy)
	}
	circle := as.everyday.circle()
	for _, q := range as.running() {
		kept, _ := as.table.Lookup(q.device.Person())
		untold := func(host identity.DeviceID) bool {
			return !slices.Contains(kept.Terms.Shared, host) && (q.wasShown(host) || !as.guards(host))
		}
		passed := func(host identity.DeviceID) bool { return as.passesOver(q, host) }
		near := q.hostsWithin(kept.Space, circle, mesh.Acquainted)
		switch {
		case q.catalog.Membership(kept.Space) == authority.Former:
		case as.lacksProxy(kept):
			problems = append(problems, "the source's space "+as.nameOf(kept)+" has been used with a proxy, and does not sync without one: "+
				"run `harborline serve --source-proxy ADDR`, or `--source-proxy off` to show its hosts this device's address")
		case as.proxy() == "" && kept.Terms.Strict() && slices.ContainsFunc(q.hostsWithin(kept.Space, nil, mesh.Unrelated), passed):
			problems = append(problems, "a host of the source's space "+as.nameOf(kept)+" knows your everyday key, so this device does not call it for that space, "+
				"which waits if it has too few others: run `harborline serve --source-proxy ADDR`")
		case as.proxy() == "" && slices.ContainsFunc(near, untold):
			problems = append(problems, "a host of the source's space "+as.nameOf(kept)+" has your everyday key or may be sent it, "+
				"and could match the two by your address: run `harborline serve --source-proxy ADDR`")
		}
	}
	for key := range circle { // Mail moves to a fallback before this device hears of that.
		if !as.everyday.endpoint.MayShow(key) {
			return append(problems, "a community peer that has hosted a source's space may now also keep your mail or another of your spaces. "+
				"This device does not call it with your everyday key, so those wait while no other peer has them: "+
				"give the space another host, or run `harborline serve --proxy ADDR`")
		}
	}
	return problems
}
