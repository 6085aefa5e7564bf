package replicate

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/flat"
	"harborline/internal/identity"
	"harborline/internal/sync/clocks"
	"harborline/internal/sync/store"
)

// moments is when things happened on this device, in a space without hosts. Each is in the store, so a restart loses none. witness.go uses them.
type moments struct {
	watch clocks.Stopwatch
	// grown has how far the store had got when.
	grown clocks.Growth
	// made has this device's cuts by their IDs, and its notices of retirement by their hashes. lastMade is the latest one's place.
	made     map[[32]byte]storedMoment
	lastMade store.Ref
	// met has, for each member's device, the latest reading that it sent, and the last before each of those.
	met map[identity.DeviceID][]storedMeeting
}

type storedMoment struct {
	clocks.Moment
	ref store.Ref
}

type storedMeeting struct {
	clocks.Meeting
	ref store.Ref
}

// momentKind says what a tagMoment is the time of.
type momentKind uint8

const (
	// grownBy is for the entries before it.
	grownBy momentKind = iota
	// madeAt is followed by a key of made.
	madeAt
	// metAt is followed by a device, and the reading that it sent.
	metAt
)

// sample reads the machine's clocks. If it has no boot clock, each process counts as a boot.
func (n *Node) sample() clocks.Sample {
	sample := clocks.Sample{Boot: uint64(n.born.UnixNano()), Uptime: n.now.Sub(n.born), Wall: n.clock().UnixNano()}
	if n.cfg.Uptime == nil {
		return sample
	}
	if boot, since := n.cfg.Uptime(); boot != "" {
		name := sha256.Sum256(append(flat.AppendKey(nil, n.self), boot...))
		sample.Boot, sample.Uptime = binary.BigEndian.Uint64(name[:]), since
	}
	return sample
}

func (s *space) moment() clocks.Moment { return s.moments.watch.Read(s.n.sample()) }

// markMoment stores the present one. On a full disk it is lost, which can only leave a version disputed.
func (s *space) markMoment(kind momentKind, about []byte) {
	s.moment()
	body := append(append(s.moments.watch.AppendTo(nil), byte(kind)), about...)
	if ref, err := s.n.disk.append(append(meta(tagMoment, s.id, len(body)), body...)); err == nil {
		r := flat.NewReader(body)
		s.noteMoment(&r, ref)
	}
}

// noteMoment takes in one that is in the store.
func (s *space) noteMoment(r *flat.Reader, ref store.Ref) {
	ms := &s.moments
	ms.watch = clocks.ReadStopwatch(r)
	switch now := ms.watch.Last(); momentKind(r.Uint8()) {
	case grownBy:
		for _, old := range ms.grown.Note(uint64(ref), now) {
			s.n.disk.discard(store.Ref(old))
		}
	case madeAt:
		put(&ms.made, r.Key(), storedMoment{now, ref})
		ms.lastMade = ref
	case metAt:
		device := identity.DeviceID(r.Key())
		list := ms.met[device]
		if last := len(list) - 1; last >= 0 && list[last].ref > ms.lastMade {
			s.n.disk.discard(list[last].ref)
			list = list[:last]
		}
		put(&ms.met, device, append(list, storedMeeting{clocks.Meeting{Sent: clocks.ReadMoment(r), Came: now}, ref}))
	}
}

// resumeMoments follows a start. It dates the versions that have no moment yet, and after a reboot starts the stopwatch again.
func (s *space) resumeMoments() {
	if !s.hostless() {
		return
	}
	if _, dated := s.moments.grown.Reached(uint64(s.ages.newest)); !dated && s.ages.newest != 0 {
		s.markMoment(grownBy, nil)
	}
	s.moment()
}

// noteMeeting follows a reading of another device's stopwatch.
func (c *channel) noteMeeting(sent clocks.Moment) {
	s := c.space
	if sent.Run == 0 || c.membership != authority.Member || !s.hostless() {
		return
	}
	if person, _ := s.graph.PersonOf(c.link.peer); s.rations.spend(person, usualRecordBytes) { // It can send them without end.
		s.markMoment(metAt, sent.AppendTo(flat.AppendKey(nil, c.link.peer)))
	}
}

// NoteRetiring comes before a new notice leaves this device. In a space without hosts, any record that relays it dates from now.
func (cs *Cuts) NoteRetiring(notice identity.Retirement) {
	n := cs.node
	n.lock()
	defer n.unlock()
	key := sha256.Sum256(notice.Marshal())
	for _, s := range n.order {
		if _, known := s.moments.made[key]; !known && s.graph != nil && s.hostless() {
			s.markMoment(madeAt, key[:])
		}
	}
}

// madeHere returns when this device made a cut, or the notice that the cut relays.
func (s *space) madeHere(cut authority.RecordID) (storedMoment, bool) {
	made, known := s.moments.made[cut]
	if r := s.graph.Record(cut); !known && r != nil && r.Kind() == authority.KindRetire && r.Notice() != nil {
		made, known = s.moments.made[sha256.Sum256(r.Notice().Marshal())]
	}
	return made, known
}

// makersOf returns the members' devices that may have made a cut.
func (s *space) makersOf(cut *authority.Record) []identity.DeviceID {
	return slices.DeleteFunc(slices.Clone(s.graph.Members()), func(device identity.DeviceID) bool {
		return device != cut.Signer() && (cut.Notice() == nil || !cut.Notice().Names(device))
	})
}
