package mesh

import (
	"context"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"harborline/internal/base/codec"
	"harborline/internal/base/osfile"
	"harborline/internal/identity/memberlist"
)

// Two changes of keepers that cross leave rival charters. Nothing in the two can say which is to stand, since former keepers can sign
// a rival at any time. So the one stands that most community peers hold. What the other had decided is kept, for the keepers to be told.

const (
	// forkSample is how many community peers a device asks about a rival charter.
	forkSample = 16
	// forkPings is the least time between two counts, in pings.
	forkPings = 2
)

// errForkOpen reports rival charters between which too few community peers have spoken.
var errForkOpen = errors.New("two changes of its keepers have crossed, and too few community peers have said which stands")

// giveWay takes up another copy's rival charter if that is the one to stand, and fails with ErrListNotServed if it has none that is.
func (ms *members) giveWay(ctx context.Context, call caller) error {
	var own []memberlist.ID
	if !ms.with(func(l *memberlist.List) { own = l.Line() }) {
		return ErrListNotServed
	}
	a, err := askAboutMembers(ctx, call, &membersQuery{List: own[0], Line: true})
	if err != nil {
		return err
	}
	at := memberlist.Fork(own, a.Line)
	if at == 0 {
		return ErrListNotServed
	}
	switch standing, known := ms.standingCharter(ctx, own[0], at); {
	case !known:
		return errForkOpen
	case standing != a.Line[at]:
		return ErrListNotServed
	}
	theirs, err := askAboutMembers(ctx, call, &membersQuery{List: own[0], Outline: &memberlist.Outline{Charters: uint64(at)}})
	if err != nil {
		return err
	}
	rivals, err := parseEntries(theirs.Entries[:min(len(theirs.Entries), 1)])
	if err != nil || len(rivals) == 0 || rivals[0].ID() != a.Line[at] {
		return errProtocol
	}
	if ms.with(func(l *memberlist.List) { err = l.GiveWay(rivals[0]) }); err != nil {
		return err
	}
	return ms.changed()
}

// standingCharter returns the charter with some number that most peers hold, or of equals the lowest. Over half of those asked have to hold one.
func (ms *members) standingCharter(ctx context.Context, list memberlist.ID, number int) (standing memberlist.ID, known bool) {
	m, due := ms.mesh, false
	ms.with(func(*memberlist.List) {
		if due = time.Since(ms.counted) >= forkPings*m.timing.ping; due {
			ms.counted = time.Now()
		}
	})
	if !due {
		return standing, false
	}
	peers := m.activePeers()
	if m.config.Role != RoleCommunity {
		rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
		peers = peers[:min(len(peers), forkSample)]
	}
	held, holders := map[memberlist.ID]int{}, 0
	for _, r := range survey(peers, func(peer Seed) (*reply, error) {
		r, _, err := m.ask(ctx, peer, &request{Members: &membersQuery{List: list, Line: true}})
		return r, err
	}) {
		if r.Members != nil && len(r.Members.Line) > number {
			held[r.Members.Line[number]]++
			holders++
		}
	}
	for id, count := range held {
		if count > held[standing] || count == held[standing] && codec.CompareIDs(id, standing) < 0 {
			standing = id
		}
	}
	return standing, 2*holders > len(peers)
}

// activePeers returns the community peers that have not been put out or given up.
func (m *Mesh) activePeers() []Entry {
	return slices.DeleteFunc(m.Directory(), func(e Entry) bool { return e.Expelled || e.WrittenOff })
}

func (ms *members) lapsesPath() string { return filepath.Join(ms.mesh.config.Dir, "lapses") }

// noteLapses moves the list's new lapses to those that the next save writes.
func (ms *members) noteLapses() {
	ms.with(func(l *memberlist.List) {
		for _, lapse := range l.TakeLapses() {
			ms.lapses, ms.lapsesUnsaved = append(ms.lapses, lapse.Bytes()), true
		}
	})
}

// Lapses returns the encoding of each [memberlist.Lapse] that this peer has seen and not yet forgotten.
func (m *Mesh) Lapses() (lapses [][]byte) {
	m.members.with(func(*memberlist.List) { lapses = slices.Clone(m.members.lapses) })
	return lapses
}

// ForgetLapse is for one that the keepers have been told of.
func (m *Mesh) ForgetLapse(lapse []byte) error {
	ms := m.members
	ms.with(func(*memberlist.List) {
		ms.lapses, ms.lapsesUnsaved = slices.DeleteFunc(ms.lapses, func(kept []byte) bool { return slices.Equal(kept, lapse) }), true
	})
	return ms.save(memberlist.Suspension)
}

func (ms *members) saveLapses() error {
	ms.noteLapses()
	var lapses [][]byte
	var unsaved bool
	ms.with(func(*memberlist.List) {
		lapses, unsaved, ms.lapsesUnsaved = slices.Clone(ms.lapses), ms.lapsesUnsaved, false
	})
	if !unsaved {
		return nil
	}
	err := ms.mesh.writeState(ms.lapsesPath(), lapses, osfile.Durable)
	if err != nil {
		ms.with(func(*memberlist.List) { ms.lapsesUnsaved = true })
	}
	return err
}
