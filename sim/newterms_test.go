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

// An admin who is cut off from Ada's new terms revokes her old grant. Only that cut sets her a deadline.
func TestAWriteBetweenNewTermsAndARemovalThatCrossedThemStaysTheDocument(t *testing.T) {
	w, n := newBureau(t, 3)
	w.must(n.grant(n.owner, n.ben, n.root, authority.Admin))
	n.converge(20 * time.Second)
	old := n.owner.graphs[n.id].GrantsTo(authority.Audience{Person: n.ada.device.Person()})[0].ID
	revoke := func(by *peer) {
		_, err := n.change(by, func(g *authority.Graph) ([]*authority.Record, error) { return one(g.Revoke(by.device, old, false)) })
		w.must(err)
	}
	w.net.split(n.hosts[0], n.ada, n.ben)
	w.run(10 * time.Second)
	w.must(n.grant(n.owner, n.ada, n.root, authority.Admin))
	revoke(n.owner)
	n.awaitConfirmed()
	w.run(5 * time.Second)
	early := n.edit()
	w.run(20 * time.Second)
	revoke(n.ben)
	w.run(5 * time.Second)
	w.net.heal()
	w.run(30 * time.Second)
	if n.converge(30 * time.Second); !early.currentOn(n.owner) {
		t.Error("it is set aside")
	}
	n.checkRestartChangesNothing()
}
