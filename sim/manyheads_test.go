package sim

import (
	"bytes"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/tools/slow"
)

func TestAListingIsNotUpToDateWhileAPreviewLeavesHeadsOut(t *testing.T) {
	slow.Test(t)
	w, a := newOldRoom(t, 1)
	const heads = protocol.MaxPreviewedHeads + 5
	base := a.latest["doc0"].entry
	for i := range heads {
		edit := vault.Write{Resource: base.Resource, Parents: []item.ID{base.Version}}
		_, err := a.ben.vault.Put(t.Context(), base.Scope, edit, bytes.NewReader([]byte{byte(i)}))
		w.must(err)
		a.ben.settle()
	}
	w.run(time.Second)

	a.hosts[0].uplink.rate = mbit(1)
	w.must(a.grant(a.owner, a.newcomer, a.root, authority.Read))
	w.within(10*time.Second, "the newcomer has a listing", a.listed)
	if doc, _ := a.newcomer.node.Latest.Document(a.id, base.Resource); len(doc.Heads) != heads {
		t.Errorf("it shows %d of %d concurrent versions, and calls that up to date", len(doc.Heads), heads)
	}
	a.finish()
}
