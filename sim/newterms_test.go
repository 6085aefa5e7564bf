package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
)

func TestWorkThatAnEarlierReleasesNewTermsSetAsideStaysInReview(t *testing.T) {
	w, n := newBureau(t, 3)
	saved := n.save(n.ada, n.root, "saved")
	w.run(time.Minute)
	w.net.split(n.ada)
	old := n.owner.graphs[n.id].GrantsTo(authority.Audience{Person: n.ada.device.Person()})[0].ID
	w.must(n.grant(n.owner, n.ada, n.root, authority.Admin))
	_, err := n.change(n.owner, func(g *authority.Graph) ([]*authority.Record, error) {
		now, err := g.Revoke(n.owner.device, old, false)
		w.must(err)
		return one(authority.Draft{Kind: now.Kind(), Space: n.id, Seen: now.Seen(), DeviceRecord: now.DeviceRecord(), Target: old}.Sign(n.owner.device))
	})
	w.must(err)
	n.awaitConfirmed()
	n.write(n.ada, n.root, "first")
	offline := n.write(n.ada, n.root, "first")
	redacted := n.save(n.owner, n.root, "first")
	w.net.heal()
	n.converge(time.Minute)
	if w.run(20 * time.Second); !redacted.currentOn(n.ben) || !offline.setAsideOn(n.ben) || !saved.currentOn(n.ben) {
		t.Error("her offline edit counts over the owner's, or her saved work does not")
	}
	n.checkRestartChangesNothing()
}
