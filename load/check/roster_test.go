//go:build unix

package check

import (
	"slices"
	"testing"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/sync/protocol"
)

// dismissal is a stage on which a relay was made a second host, and has been dismissed. The roster still names it.
type dismissal struct {
	*stage
	leaver *dummy
}

func newDismissal(t *testing.T) dismissal {
	s := newStage(t)
	d := dismissal{s, s.addRelay()}
	s.admit(d.leaver.Device, authority.Hold)
	s.add(must(s.graph.FoundRoster(s.owner.Device)))
	for i := range s.graph.Len() {
		if r := s.graph.At(i); r.Kind() == authority.KindGrant && r.Person() == d.leaver.Person() {
			s.add(must(s.graph.Revoke(s.owner.Device, r.ID(), false)))
		}
	}
	s.host.catchUp()
	return d
}

// unseat elects the roster that does without the leaver.
func (d dismissal) unseat() {
	next := d.graph.Roster().Next(d.graph.Appointed())
	approvals := []authority.HostApproval{next.Approve(d.host.Device, 1), next.Approve(d.leaver.Device, 1)}
	slices.SortFunc(approvals, func(a, b authority.HostApproval) int { return codec.CompareIDs(a.By, b.By) })
	d.add(must(d.graph.Elect(d.host.Device, next.Hosts, 1, approvals)))
	d.host.catchUp()
}

func (d dismissal) admitReader() {
	d.admit(newDevice(), authority.Read)
	d.host.catchUp()
}

func (d dismissal) recoverRoster() {
	d.add(must(d.graph.RecoverRoster(d.owner.recovery)))
	d.host.catchUp()
}

func (d dismissal) sendHeads() { d.host.say(d.leaver.ID(), &protocol.Heads{Heads: d.graph.Heads()}) }

func (d dismissal) sendDigest() {
	d.host.say(d.leaver.ID(), &protocol.Compare{Set: protocol.Set{Scope: d.epoch.Scope}})
}

func TestADismissedHostIsOneUntilTheNextRosterAndIsSentThat(t *testing.T) {
	d := newDismissal(t)
	d.admitReader()
	d.sendDigest()
	d.sendHeads()
	d.unseat()
	d.sendHeads()
	found := d.judge()
	for _, id := range []ID{PermittedSends, RemovalEndsNews} {
		if got := found.of(id); got.Examined == 0 || got.Violations > 0 {
			t.Errorf("%s: %+v", id, got)
		}
	}
	if !found.clean() {
		t.Error(found.firstNote())
	}
}

func TestAFormerHostIsSentNothingFromAfterThatRoster(t *testing.T) {
	for _, c := range []struct {
		check ID
		name  string
		steps []func(dismissal)
	}{
		{PermittedSends, "a digest", []func(dismissal){dismissal.sendDigest}},
		{RemovalEndsNews, "a later grant", []func(dismissal){dismissal.admitReader, dismissal.sendHeads}},
		{RemovalEndsNews, "a later roster as a head", []func(dismissal){dismissal.recoverRoster, dismissal.sendHeads}},
	} {
		t.Run(c.name, func(t *testing.T) {
			d := newDismissal(t)
			d.unseat()
			for _, step := range c.steps {
				step(d)
			}
			if d.judge().of(c.check).Violations == 0 {
				t.Errorf("%s passes", c.check)
			}
		})
	}
}
