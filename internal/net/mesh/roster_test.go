package mesh

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"harborline/internal/identity"
)

func membersOnly(c *Config) {
	c.MembersOnly = func() bool { return true }
	c.RosterFile = filepath.Join(filepath.Dir(c.Dir), "members")
}

func alone(c *Config) { c.Bootstrap = nil }

func (p *peer) lists(other *peer) bool { return p.directory.view().find(other.id()) != nil }

// closedWorld starts community peers of which each was admitted by the one before it.
func closedWorld(t *testing.T, hosts int) *world {
	w := newWorld(t, 0, steady)
	for i := range hosts {
		if p := w.host(membersOnly); i > 0 {
			ok(t, w.hosts[i-1].AdmitPeer(p.seed()))
		}
	}
	w.converge()
	return w
}

func TestAPeerThatNobodyAdmittedIsNeverListedOrProposed(t *testing.T) {
	t.Parallel()
	w := closedWorld(t, 3)
	members := slices.Clone(w.hosts)
	stranger := w.host()
	eventually(t, "the stranger to be turned away", func() bool { return stranger.Status().Unadmitted })
	for _, member := range members {
		ok(t, stranger.gossiper.exchange(t.Context(), member.seed()))
	}
	d := w.device(newDevice())
	d.AddSeed(stranger.seed()) // As a link or a card does.
	ok(t, d.Introduce(t.Context(), []identity.DeviceID{members[0].id(), stranger.id()}))
	for _, p := range append(members, d) {
		if p.lists(stranger) {
			t.Error("a member or its device lists the stranger")
		}
	}
	if hosts := must(d.ProposeHosts(t.Context(), []identity.PersonID{d.person()}, [32]byte{}, 4, nil))(t); len(hosts) != len(members) {
		t.Errorf("%d hosts were proposed, of %d members", len(hosts), len(members))
	}

	ok(t, members[2].AdmitPeer(stranger.seed()))
	w.converge()
	eventually(t, "it to know that it is in", func() bool { return !stranger.Status().Unadmitted })
}

func TestAnAdmissionOutlivesAWipedStoreAndWaitsForItsPeer(t *testing.T) {
	t.Parallel()
	w := closedWorld(t, 3)
	first, late := w.hosts[0], w.host(membersOnly, alone)
	late.stop()
	ok(t, first.AdmitPeer(late.seed()))
	first.wipe().start() // It has no bootstrap peer, so only its roster tells members from strangers.
	if awaited := first.Awaited(); !slices.Contains(awaited, late.seed()) {
		t.Errorf("it awaits %v", awaited)
	}
	late.config.Bootstrap = []Seed{w.hosts[2].seed()}
	late.start()
	w.converge()
}

func TestHostsOfTwoNetworksFindEachOtherAndStayApart(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0, steady)
	ours, theirs := w.host(membersOnly), w.host(membersOnly, alone)
	d := w.device(newDevice())
	d.AddSeed(theirs.seed())
	ok(t, d.Introduce(t.Context(), []identity.DeviceID{ours.id(), theirs.id()}))
	for range 2 {
		must(ours.Dial(t.Context(), theirs.id()))(t).Close()
		for range maxGuests {
			ours.guests.put(advert{Key: newDevice().ID(), Address: "flood.example:1"})
		}
		ours.stop()
		ours.start()
	}
	if ours.lists(theirs) || theirs.lists(ours) {
		t.Error("an introduction joined the networks")
	}
}

func TestAPeerThatIsRestoredFromBeforeAnyAdmissionRejoinsItsNetwork(t *testing.T) {
	t.Parallel()
	w := closedWorld(t, 3)
	first := w.hosts[0]
	for _, member := range w.hosts[1:] {
		ok(t, member.gossiper.exchange(t.Context(), first.seed()))
	}
	first.wipe()
	ok(t, os.Remove(first.config.RosterFile))
	first.start()
	eventually(t, "it to list the others", func() bool { return all(w.hosts, first.lists) })

	stranger := w.host(membersOnly, alone)
	if first.roster.vouchFor(stranger.id()).Voucher != nil || first.roster.recall(stranger.id(), w.hosts[1].vouchers.of(first.id())) {
		t.Error("a stranger was given a voucher, or got in with another's")
	}
}
