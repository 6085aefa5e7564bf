package peer

import (
	"cmp"
	"errors"
	"slices"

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
	return slices.DeleteFunc(p.shunned(), func(key identity.DeviceID) bool { return p.mesh.Get(ownlist.Key(ownlist.ShownEntry, key)) != nil })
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
	for _, q := range running {
		kept, _ := as.table.Lookup(q.device.Person())
		untold := func(host identity.DeviceID) bool { return !slices.Contains(kept.Terms.Shared, host) }
		switch {
		case q.catalog.Membership(kept.Space) == authority.Former:
		case as.lacksProxy(kept):
			problems = append(problems, "the source's space "+as.nameOf(kept)+" has been used with a proxy, and does not sync without one: "+
				"run `harborline serve --source-proxy ADDR`, or `--source-proxy off` to show its hosts this device's address")
		case as.proxy() == "" && slices.ContainsFunc(q.hostsWithin(kept.Space, circle, mesh.Acquainted), untold):
			problems = append(problems, "a host of the source's space "+as.nameOf(kept)+" has your everyday key or may be sent it, "+
				"and could match the two by your address: run `harborline serve --source-proxy ADDR`")
		}
	}
	return problems
}
