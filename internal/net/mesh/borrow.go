package mesh

import (
	"context"
	"errors"

	"harborline/internal/identity/memberlist"
)

// A guest's device, or one that is confined, has joined no list. It may yet serve a space without hosts that follows one.
// It then borrows that list's charters and suspensions, which any device may ask for. They stay in memory, and make it no member.

// BorrowMemberList has this device fetch a list and keep it in step, unless it has or seeks one already. It returns that one.
func (m *Mesh) BorrowMemberList(id memberlist.ID) memberlist.ID {
	ms := m.members
	ms.mu.Lock()
	defer ms.mu.Unlock()
	if ms.list != nil {
		return ms.list.ID()
	} else if ms.borrowed == (memberlist.ID{}) && id != ms.borrowed {
		ms.borrowed, ms.tried = id, [2]uint64{}
		ms.catchUp.kick()
	}
	return ms.borrowed
}

// SuspensionList is [Mesh.MemberList] for a borrowed list too.
func (m *Mesh) SuspensionList(f func(*memberlist.List)) bool { return m.members.with(f) }

func (ms *members) isBorrowed() bool {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	return ms.borrowed != memberlist.ID{}
}

// lags reports whether a comparison with a home peer that has some digest may bring news.
func (ms *members) lags(theirs uint64) bool {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	var own uint64
	if ms.list != nil {
		own = ms.list.Digest(memberlist.Core)
	} else if ms.borrowed == (memberlist.ID{}) {
		return false
	}
	return theirs != own && theirs != 0 && ms.tried != [2]uint64{theirs, own}
}

// fetchBorrowed gets the first charter of the list that this device seeks.
func (ms *members) fetchBorrowed(ctx context.Context) {
	l := ms.mesh.resident.current()
	ms.mu.Lock()
	id, sought := ms.borrowed, ms.list == nil && ms.borrowed != memberlist.ID{}
	ms.mu.Unlock()
	if l == nil || !sought {
		return
	}
	heard := l.members.Load()
	a, err := askAboutMembers(ctx, l.patiently, &membersQuery{List: id, Outline: &memberlist.Outline{List: id}})
	if err != nil && !errors.Is(err, ErrListNotServed) && !refused(err) { // The next ping asks again.
		return
	}
	var list *memberlist.List
	if err == nil && len(a.Entries) > 0 {
		if first, err := memberlist.Parse(a.Entries[0]); err == nil && first.ID() == id {
			list, _ = memberlist.New(first) // It is nil if that is no first charter.
		}
	}
	ms.mu.Lock()
	defer ms.mu.Unlock()
	if ms.list == nil && ms.borrowed == id {
		ms.list, ms.tried = list, [2]uint64{heard, 0}
	}
}
