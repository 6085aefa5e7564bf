package vault

import (
	"testing"

	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/seal"
	"harborline/internal/identity"
)

func TestAReplacedOwnersKeysOpenNothingThatFollows(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		successor, writer := r.hire(authority.Admin), r.hire(authority.Write)
		before := r.owner.put(r.root, "before", "old")
		oldKey := ok(ok(r.owner.scope(r.root)).secret(r.owner.epochOf(before)))
		r.settle()
		r.owner.setOffline(true)
		successor.record(func(g *authority.Graph) ([]*authority.Record, error) {
			proposal := ok(g.Propose(successor.device, authority.Charter{Owners: []identity.PersonID{successor.device.Person()}}))
			return g.Enact(successor.device, proposal, []authority.Approval{proposal.Approve(r.owner.recovery)}, nil)
		})
		r.settle()

		// Nobody has made a new key yet, so the writer must.
		after := ok(writer.node.Reader.Item(r.root.Space, writer.put(r.root, "after", "new").Version))
		if _, err := document.Open(after, oldKey); err == nil {
			t.Error("the old key opens a later version")
		}
		epoch := ok(seal.ParseEpoch(ok(writer.node.Reader.Item(r.root.Space, after.Epoch)).Sealed, 1))
		for recipient, opens := range map[seal.Recipient]bool{r.owner.device: false, r.owner.recovery: false, successor.recovery: true} {
			if _, err := epoch.Open(ok(writer.scope(r.root)).domain(seal.ForEpoch), recipient); (err == nil) != opens {
				t.Errorf("%v opens the new epoch: %v", recipient, err == nil)
			}
		}
		r.settle()
		successor.expect(r.root, "before", "old")
		successor.expect(r.root, "after", "new")
	})
}
