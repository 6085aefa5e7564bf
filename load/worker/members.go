package worker

import (
	"context"
	"fmt"
	"slices"
	"time"

	"harborline/client"
	"harborline/internal/app/people/members"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity/memberlist"
	"harborline/internal/peer"
	"harborline/load/check"
	"harborline/load/measure"
)

// listSecret opens the names on a run's list of members.
var listSecret = memberlist.Secret{1}

func (m *member) listing(i int) (*memberlist.Entry, error) {
	s := memberlist.Statement{Kind: memberlist.Listing, Under: m.plan.Charter().ID(), Person: m.plan.Member(i)}
	s.Name, s.Tags = listSecret.Seal(s.Person, fmt.Sprintf("%s %d", check.Marker, i))
	return memberlist.Sign(s, m.device())
}

// takeUpList has a community peer carry the list, and the keeper join it.
func (m *member) takeUpList(p *peer.Peer) error {
	if m.Charter == nil || m.plan != nil && m.id != m.plan.Keeper() {
		return nil
	} else if m.plan == nil {
		first, err := memberlist.Parse(m.Charter)
		if err != nil {
			return err
		}
		return p.Members.Mesh.KeepMemberList(first, false)
	}
	own, err := m.listing(0)
	if err != nil {
		return err
	}
	return p.Members.Learn(codec.Marshal(members.Membership{Name: "load", First: m.Charter, Listing: own.Bytes(), Secret: listSecret}))
}

// listMembers is the keeper's part of set-up. The gossip takes the listings on from its home peer.
func (w *worker) listMembers(ctx context.Context) error {
	m := w.members[w.plan.Keeper()]
	if m == nil || w.Charter == nil {
		return nil
	}
	listings := make([]*memberlist.Entry, w.Workload.Members)
	for i := range listings {
		var err error
		if listings[i], err = m.listing(i); err != nil {
			return err
		}
	}
	l, _ := m.current()
	if err := l.peer.Members.Mesh.Ready(ctx); err != nil {
		return err
	}
	return l.peer.Members.Mesh.PutMembers(ctx, listings...)
}

// suspend does not count it as a failure if some community peer has yet to confirm it, as in a partition.
func (m *member) suspend(ctx context.Context, id int32) {
	if !m.sleepUntil(ctx, m.plan.Suspensions[id].At) {
		return
	}
	_, err := m.client.Suspend(ctx, client.SuspendRequest{Who: m.Suspended[id].String(), Waiting: client.Waiting{Timeout: client.Duration(5 * time.Second)}})
	if err != nil && client.CodeOf(err) != client.CodeTimeout && ctx.Err() == nil {
		m.failed.Add(1)
		m.problem(m.id, "suspend", err)
	}
}

func (m *member) noteSuspension(r *authority.Record) {
	if id := slices.Index(m.Suspended, r.Person()); id >= 0 && m.plan == nil {
		m.observed.Add(measure.Observation{Kind: measure.SuspensionSeen, Peer: m.id, ID: int32(id), At: m.now(), Item: measure.TagOf(r.Space())})
	}
}
