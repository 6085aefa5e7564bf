package members

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/base/codec"
	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/identity/memberlist"
)

// No community peer speaks for a space without hosts, and no lease stops a device that has been away from serving it.
// So before such a device syncs with another, it hears of the suspensions, and brings in those that would cut the other off.

// Clear returns once this device may sync with a peer that it has reached. With no home peer in reach it goes by the list that it has.
func (e *Enforcer) Clear(ctx context.Context, peer identity.DeviceID) error {
	if !e.IsEveryday {
		return nil
	}
	list := e.listFor(e.Node.Spaces())
	if list == (memberlist.ID{}) {
		return nil
	}
	people := e.peopleWithoutHosts(list, peer)
	if len(people) == 0 {
		return nil
	}
	e.awaitList(ctx, e.meetings.with(peer))
	for space, all := range people {
		for _, person := range all {
			if err := e.settleBefore(ctx, debt{space, person}, peer); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// listFor returns the list whose suspensions this device brings in, or zero. One that has joined none
// borrows that of the first of some spaces which has no hosts.
func (e *Enforcer) listFor(spaces []authority.SpaceID) (list memberlist.ID) {
	if !e.IsEveryday {
		return list
	}
	for list = e.Mesh.BorrowMemberList(list); list == (memberlist.ID{}) && len(spaces) > 0; spaces = spaces[1:] {
		_ = e.Node.Graph(spaces[0], func(g *authority.Graph) { // One that has not arrived is served to nobody.
			if len(g.Hosts()) == 0 && g.Membership(e.Device.ID()) == authority.Member {
				list = g.Following()
			}
		})
		list = e.Mesh.BorrowMemberList(list)
	}
	return list
}

// awaitList waits for word of the list from after a meeting began, or until the home peers have been called in vain since then.
func (e *Enforcer) awaitList(ctx context.Context, met *meeting) {
	if met.unheard.Load() {
		return
	}
	ctx, cancel := context.WithDeadline(ctx, met.began.Add(listWait)) // One that is this slow counts as out of reach.
	var calling sync.WaitGroup
	calling.Go(func() {
		if e.Mesh.HomesAreSilent(ctx) {
			met.unheard.Store(true)
			cancel()
		}
	})
	_ = e.Mesh.AwaitMembers(ctx, met.began) // Failing that, the list that is here counts.
	cancel()
	calling.Wait()
}

// peopleWithoutHosts returns who else is in each of this device's spaces that follow a list and have no hosts.
// For a community peer it leaves out the spaces that that is not in.
func (e *Enforcer) peopleWithoutHosts(list memberlist.ID, peer identity.DeviceID) map[authority.SpaceID][]identity.PersonID {
	_, isCommunity := e.Mesh.Address(peer)
	people := map[authority.SpaceID][]identity.PersonID{}
	for _, space := range e.Node.Spaces() {
		_ = e.Node.Graph(space, func(g *authority.Graph) { // One that has not arrived is served to nobody.
			if len(g.Hosts()) > 0 || g.Following() != list || isCommunity && g.Membership(peer) != authority.Member {
				return
			}
			for _, device := range g.Members() {
				if person, _ := g.PersonOf(device); e.turn(g, person) >= 0 {
					people[space] = append(people[space], person)
				}
			}
		})
	}
	for space, all := range people {
		people[space] = codec.SortIDs(all)
	}
	return people
}

// settleBefore brings in a person's suspension, if the space owes one and that may end a peer's access. A device that is not known may be theirs.
func (e *Enforcer) settleBefore(ctx context.Context, d debt, peer identity.DeviceID) error {
	var number uint64
	if e.Mesh.SuspensionList(func(l *memberlist.List) { number = l.Suspensions(d.person) }); number == 0 {
		return nil
	}
	turn := -1
	_ = e.Node.Graph(d.space, func(g *authority.Graph) { // One that has gone owes nothing.
		if other, known := g.PersonOf(peer); g.Owes(d.person, number) && (!known || g.ReliesOn(other, authority.Audience{Person: d.person})) {
			turn = e.turn(g, d.person)
		}
	})
	if turn < 0 || e.isUndone(ctx, d, number) {
		return nil
	} else if err := await.Sleep(ctx, time.Duration(turn)*turnWait); err != nil {
		return err
	}
	e.awaitRecords(ctx, d.space)
	return e.bringIn(ctx, d)
}

// meeting is this device's reaching another, over any number of connections.
type meeting struct {
	began time.Time
	// unheard is set once the home peers have been called in vain.
	unheard atomic.Bool
}

// meetings has the recent ones.
type meetings struct {
	mu sync.Mutex
	at map[identity.DeviceID]*meeting
}

// with returns the present meeting with a peer. It goes by the wall clock too, since the other stops in a sleep.
func (m *meetings) with(peer identity.DeviceID) *meeting {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(m.at, func(_ identity.DeviceID, met *meeting) bool {
		return max(now.Sub(met.began), now.Round(0).Sub(met.began)) > meetingLasts
	})
	if _, has := m.at[peer]; !has {
		collect.Put(&m.at, peer, &meeting{began: now})
	}
	return m.at[peer]
}
