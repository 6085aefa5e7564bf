package sim

import (
	"slices"
	"testing"
	"time"

	"harborline/internal/sync/clocks"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// passOn sends a message on each of a peer's connections, as a changed program could.
func (p *peer) passOn(m protocol.Message) {
	for _, e := range p.ends {
		e.transmit(slices.Concat(protocol.Encode(1, m)...))
	}
}

func (wr *write) frame() *protocol.Item {
	it, blobs, err := wr.author.node.Reader.Load(wr.entry.Scope.Space, wr.entry.Version)
	wr.author.w.must(err)
	return &protocol.Item{Item: it, Payload: blobs}
}

func TestARemovedWritersOwnWordDisputesADocumentOnlyOnce(t *testing.T) {
	signed := func(body func(bureau) item.Body) func(bureau, *item.Item) {
		return func(n bureau, edit *item.Item) {
			b := body(n)
			b.Stamp, b.Needs = edit.Stamp, []item.ID{edit.ID}
			it, err := item.Sign(n.ada.device, b)
			n.w.must(err)
			n.ben.passOn(&protocol.Item{Item: it})
		}
	}
	for name, givesWord := range map[string]func(bureau, *item.Item){
		"in a vouch": signed(func(bureau) item.Body { return item.Body{Kind: item.Vouch} }),
		"in a verdict": signed(func(n bureau) item.Body {
			return item.Body{Kind: item.Verdict, Sealed: item.Finding{Disputed: true, Holder: n.cam.id}.Encode()}
		}),
		"in a receipt": func(n bureau, edit *item.Item) {
			n.ben.passOn(&protocol.Evidence{Signer: n.ada.id, Dated: protocol.SignDated(n.ada.device, clocks.Date{}, []item.ID{edit.ID})})
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newBureau(t, 3)
			w.net.split(n.ada)
			n.cut(n.ada)
			backdate := func() *write {
				edit := n.write(n.ada, n.root, "first")
				n.ben.passOn(edit.frame())
				w.run(10 * time.Second)
				givesWord(n, edit.frame().Item)
				w.run(time.Minute)
				return edit
			}
			w.run(time.Minute)
			first := backdate()
			first.mustBeDisputed(n.cam)
			kept, err := n.cam.vault.Decline(t.Context(), first.entry.Scope, first.entry.Resource, first.entry.Version)
			w.must(err)
			n.cam.settle()
			second := backdate()
			if r, err := n.owner.vault.Open(kept.Scope, kept.Resource, item.ID{}); err != nil || r.Entry.Version != kept.Version || !second.lateOn(n.owner) {
				t.Errorf("her second edit is late: %t; reading gives %v", second.lateOn(n.owner), err)
			}
			n.checkRestartChangesNothing()
		})
	}
}
