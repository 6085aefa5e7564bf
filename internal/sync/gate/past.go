package gate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// Keys keep a private scope's past from a newcomer. Two things are beyond their reach: public versions, which have
// none, and epochs that were sealed to the newcomer in an earlier time. Of those the gate lets out only stubs.

// Editions is what a peer holds of a space's public documents.
type Editions interface {
	// Current reports whether a version is a head of its document that has not lost to another, or a part was written for one.
	Current(*item.Item) bool
	// Heads returns the heads of an item's document, and whether all could be read. It has none if every version is set aside.
	Heads(*item.Item) (heads []*item.Item, known bool)
	// Mended returns the versions that a salvage was made for, or none if one cannot be read.
	Mended(salvage *item.Item) []*item.Item
}

// Withholds reports whether a device that holds an item's scope may have only the item's stub.
func (v View) Withholds(to identity.DeviceID, it *item.Item) bool {
	g := v.Graph
	switch {
	case g == nil || v.Successor || !it.HasStub() || !TakesStubs(g, to):
		return false
	case it.Kind == item.Epoch:
		return v.withholdsEpoch(to, it)
	case g.MayOpen(to, g.Space().Root(), g.Heads(), true):
		return !v.isDue(to, it) && v.withdrawnBefore(to, it)
	}
	return !v.isDue(to, it)
}

// TakesStubs reports whether anything can be withheld from a device. Nothing is from hosts, relays and owners.
func TakesStubs(g *authority.Graph, device identity.DeviceID) bool {
	return !g.IsHost(device) && !g.IsOwner(device) && g.DeviceLevel(device, g.Space().Root()) != authority.Hold
}

// GivesStubs reports whether a device is believed about a stub, which nobody can verify.
func GivesStubs(g *authority.Graph, device identity.DeviceID) bool {
	return g.IsHost(device) || g.DeviceLevel(device, g.Space().Root()) == authority.Admin
}

// withholdsEpoch is true of one that is sealed to a person who may no longer open it. Without hosts it is not,
// since their device may come to have the only copy, and no other could take the scope without it.
func (v View) withholdsEpoch(to identity.DeviceID, epoch *item.Item) bool {
	chain, _ := v.Graph.ChainOf(to)
	return (epoch.Stub || epoch.SealedTo(chain.EncryptionKey()) || epoch.SealedTo(chain.RecoveryKey())) &&
		len(v.Graph.Hosts()) > 0 && !v.Graph.MayOpen(to, epoch.Scope, epoch.Heads, epoch.ForHistory())
}

// isDue reports whether even a holder without history gets an item of a public document: it is current,
// or was written since they came. A salvage has old text, so it goes by the versions that it was made for.
func (v View) isDue(to identity.DeviceID, it *item.Item) bool {
	if it.Kind != item.Salvage {
		return cameBefore(v.Graph, to, it.Heads) || v.Editions != nil && v.Editions.Current(it)
	} else if v.Editions == nil || it.Blind() {
		return false
	}
	mended := v.Editions.Mended(it)
	return len(mended) > 0 && !slices.ContainsFunc(mended, func(version *item.Item) bool { return !v.isDue(to, version) })
}

// withdrawnBefore reports whether an item's document may have been withdrawn before a device's person came.
func (v View) withdrawnBefore(to identity.DeviceID, it *item.Item) bool {
	if v.Editions == nil {
		return true
	}
	heads, known := v.Editions.Heads(it)
	return !known || len(heads) > 0 && !slices.ContainsFunc(heads, func(head *item.Item) bool {
		return !head.Withdraws() || cameBefore(v.Graph, to, head.Heads)
	})
}

// cameBefore reports whether an item's author knew of a live grant to a device's person.
func cameBefore(g *authority.Graph, to identity.DeviceID, heads []authority.RecordID) bool {
	person, _ := g.PersonOf(to)
	return g.CitesLiveGrant(heads, person)
}

// DueByRecords reports whether a public version or part with some heads is withheld from a device by no sender, whatever that holds.
func DueByRecords(g *authority.Graph, to identity.DeviceID, heads []authority.RecordID) bool {
	return !TakesStubs(g, to) || cameBefore(g, to, heads)
}
