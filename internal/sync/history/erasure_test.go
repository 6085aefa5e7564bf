package history

import (
	"slices"
	"testing"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
)

// erasure returns the owner's order for one version, and the host's report that it has carried that out.
func (c *cast) erasure(target *item.Item, spared ...*item.Item) (order, report *item.Item) {
	asked := item.Order{Extent: item.Listed, Targets: []item.Target{{ID: target.ID, Parents: target.Parents}}, Spared: idsOf(spared...)}
	order = c.sign(c.owner, authority.Admin, item.Body{Kind: item.Erasure, Sealed: asked.Encode()})
	return order, c.sign(c.host, authority.Hold, item.Body{Kind: item.Erased, Needs: idsOf(order)})
}

func TestADeviceDestroysOnlyOnAHostsWordAndAfterItsObserver(t *testing.T) {
	c := newCast(t)
	p, first := c.peer(c.reader), c.version(c.writer)
	secret := c.version(c.writer, first)
	order, report := c.erasure(secret)
	p.take(first, secret, order)
	ref := p.space.Item(secret.ID).Ref
	p.expectHeads("on the order alone", secret)

	p.take(report)
	p.expectHeads("once the host has reported", first)
	if p.scope.advanceErasures(); len(p.removed) > 0 {
		t.Fatal("the version left the store before the observer could salvage its blobs")
	}
	p.dispatch()
	if p.scope.advanceErasures(); !slices.Equal(p.removed, []store.Ref{ref}) {
		t.Errorf("the store is to remove %v, and the version is at %v", p.removed, ref)
	}
	if !p.scope.Condemns(secret) {
		t.Error("the version would be taken again")
	}
}

func TestWhatBuildsOnAnErasedVersionIsInDoubtUnlessItsEraserHadSeenIt(t *testing.T) {
	c := newCast(t)
	p, first := c.peer(c.reader), c.version(c.writer)
	secret := c.version(c.writer, first)
	seen, unseen := c.version(c.writer, secret), c.version(c.writer, secret)
	order, report := c.erasure(secret, seen)
	p.take(first, order, report, seen, unseen) // The erased version never comes.
	for it, want := range map[*item.Item]bool{seen: false, unseen: true} {
		e := p.space.Item(it.ID)
		if e.InDoubt() != want {
			t.Errorf("in doubt: %v, and it should be %v", e.InDoubt(), want)
		}
		if !slices.Equal(IDs(e.Links), idsOf(first)) || e.depth != 2 {
			t.Errorf("it is linked to %x at depth %d, and should be to the first version at depth 2", IDs(e.Links), e.depth)
		}
	}
}
