// Package control plays a plan's writes over a bare tree of relays, to show what the load tool, the links and the
// machines allow. It has the product's TLS, and no access control, encryption, catching up or repair.
package control

import (
	"math"
	"slices"

	"harborline/load/plan"
)

const (
	// A space's share of the community peers is its share of all deliveries, as far as that leaves each relay from fewestDevices to mostDevices.
	fewestDevices, mostDevices = 6, 24
	// A relay feeds up to fanOut others.
	fanOut = 6
)

// tree is one space's relays and devices. The first relay is the root, to which authors send.
// The others follow level by level, and share out the devices.
type tree struct {
	relays []plan.PeerID
	// devices are all that ever have access, in order.
	devices []plan.PeerID
}

// treesOf gives each space the next few community peers.
func treesOf(p *plan.Plan) []tree {
	trees, next := make([]tree, len(p.Spaces)), 0
	for id, space := range p.Spaces {
		trees[id].devices = slices.Clone(p.People[space.Owner].Devices)
	}
	for _, grant := range p.Grants {
		t := &trees[p.Scopes[grant.Scope].Space]
		t.devices = append(t.devices, p.People[grant.Person].Devices...)
	}
	deliveries := func(id int) float64 { return p.Spaces[id].WritesPerSecond * float64(len(trees[id].devices)) }
	all, community := math.SmallestNonzeroFloat64, p.Workload.CommunityPeers
	for id := range trees {
		slices.Sort(trees[id].devices)
		trees[id].devices = slices.Compact(trees[id].devices)
		all += deliveries(id)
	}
	for id := range trees {
		t, share := &trees[id], int(deliveries(id)/all*float64(community))
		for range min(max(share, 1+len(t.devices)/mostDevices), 1+len(t.devices)/fewestDevices, community) {
			t.relays, next = append(t.relays, plan.PeerID(next%community)), next+1
		}
	}
	return trees
}

// feederOf returns the relay of the device with some index. A relay that feeds fanOut others takes no devices.
func (t tree) feederOf(device int) plan.PeerID {
	feeders := t.relays[(len(t.relays)-1)/fanOut:]
	return feeders[device%len(feeders)]
}

// below returns whom a peer feeds, relays first.
func (t tree) below(id plan.PeerID) []plan.PeerID {
	at := slices.Index(t.relays, id)
	if at < 0 {
		return nil
	}
	fed := slices.Clone(t.relays[min(at*fanOut+1, len(t.relays)):min((at+1)*fanOut+1, len(t.relays))])
	for i, device := range t.devices {
		if t.feederOf(i) == id {
			fed = append(fed, device)
		}
	}
	return fed
}

// dialledBy returns whom a peer connects to. A relay dials those that it feeds, and a device its relay and the root.
func (t tree) dialledBy(id plan.PeerID) []plan.PeerID {
	if at, isDevice := slices.BinarySearch(t.devices, id); isDevice {
		return []plan.PeerID{t.feederOf(at), t.relays[0]}
	}
	return slices.DeleteFunc(t.below(id), func(fed plan.PeerID) bool { return !slices.Contains(t.relays, fed) })
}
