package check

import (
	"crypto/ed25519"
	"sort"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/load/check/history"
	"harborline/load/check/model"
)

type scopeRef struct {
	id    authority.ScopeID
	space *space
}

// peerHistory is the lives of one device, oldest first.
type peerHistory struct {
	device    identity.DeviceID
	community bool
	lives     []*life
}

type life struct {
	// light is set if the peer had a budget.
	light   bool
	peer    *peerHistory
	start   int64
	wiped   bool
	stopped bool
	events  []history.Event
	lists   []key // events with a list keep its offset in B and its length in C
	syncs   []history.Event
	routed  int // events before this are in their space's trails
}

func (l *life) list(e history.Event) []key { return l.lists[e.B:][:e.C] }

// durableAt returns when an fsync of this life first covered ref.
func (l *life) durableAt(ref uint64) int64 {
	i := sort.Search(len(l.syncs), func(i int) bool { return l.syncs[i].A >= ref })
	if ref == 0 || i == len(l.syncs) {
		return never
	}
	return l.syncs[i].At
}

type record struct {
	*model.Record
	space *space
	raw   []byte
	node  *model.Node
}

type content struct {
	*item.Item
	space *space
	// heads is the item's Heads in the model's type.
	heads []model.ID
}

// signature is stored with the item and nowhere else, unlike its ID.
func (c *content) signature() []byte { return c.Raw[len(c.Raw)-ed25519.SignatureSize:] }

type write struct {
	Write
	savedAt int64
}
