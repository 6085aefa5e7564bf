package history

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/base/flat"
	"harborline/internal/identity"
	"harborline/internal/sync/clocks"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/store"
)

// Moments is when things happened on this device, in a space without hosts. Each is in the store, so a restart loses none. witness.go uses them.
type Moments struct {
	watch    clocks.Stopwatch
	Meetings Meetings
	// grown has how far the store had got when.
	grown clocks.Growth
	// Made has this device's revocations by their IDs, and its notices of retirement by their hashes.
	Made map[[32]byte]StoredMoment
	// Inquiries are the questions of bystander.go that are open, and leads has the answers for each revocation.
	Inquiries []Inquiry
	leads     map[[32]byte][]clocks.Lead
}

// StoredMoment is a moment, and its entry in the store.
type StoredMoment struct {
	clocks.Moment
	ref store.Ref
}

// MomentKind says what a TagMoment is the time of.
type MomentKind uint8

// The kinds.
const (
	// GrownBy is for the entries before it.
	GrownBy MomentKind = iota
	// MadeAt is followed by a key of made.
	MadeAt
	// MetAt is followed by a device, and the reading that it sent.
	MetAt
)

// sample reads the machine's clocks. If it has no boot clock, each process counts as a boot.
func (n *Node) sample() clocks.Sample {
	sample := clocks.Sample{Boot: uint64(n.born.UnixNano()), Uptime: n.process.Now().Sub(n.born), Wall: n.process.Clock().UnixNano()}
	if n.cfg.Uptime == nil {
		return sample
	}
	if boot, since := n.cfg.Uptime(); boot != "" {
		name := sha256.Sum256(append(flat.AppendKey(nil, n.self), boot...))
		sample.Boot, sample.Uptime = binary.BigEndian.Uint64(name[:]), since
	}
	return sample
}

// Moment reads this device's stopwatch.
func (s *Space) Moment() clocks.Moment { return s.Moments.watch.Read(s.n.sample()) }

// MarkMoment stores the present one. On a full disk it is lost, which can only leave a version disputed.
func (s *Space) MarkMoment(kind MomentKind, about []byte) {
	s.Moment()
	body := append(append(s.Moments.watch.AppendTo(nil), byte(kind)), about...)
	if ref, err := s.n.disk.Append(append(layout.Meta(layout.TagMoment, s.id, len(body)), body...)); err == nil {
		r := flat.NewReader(body)
		s.NoteMoment(&r, ref)
	}
}

// NoteMoment takes in one that is in the store.
func (s *Space) NoteMoment(r *flat.Reader, ref store.Ref) {
	ms := &s.Moments
	ms.watch = clocks.ReadStopwatch(r)
	switch now := ms.watch.Last(); MomentKind(r.Uint8()) {
	case GrownBy:
		for _, old := range ms.grown.Note(uint64(ref), now) {
			s.n.disk.Discard(store.Ref(old))
		}
	case MadeAt:
		collect.Put(&ms.Made, r.Key(), StoredMoment{now, ref})
	case MetAt:
		s.keepMeeting(storedMeeting{clocks.Meeting{From: r.Key(), Sent: clocks.ReadMoment(r), Came: now}, ref})
	}
}

// resumeMoments follows a start. It dates the versions that have no moment yet, and after a reboot starts the stopwatch again.
func (s *Space) resumeMoments() {
	if !s.Hostless() {
		return
	}
	if _, dated := s.Moments.grown.Reached(uint64(s.NewestVersion)); !dated && s.NewestVersion != 0 {
		s.MarkMoment(GrownBy, nil)
	}
	s.Moment()
}

// madeHere returns when this device made a revocation, or the notice that the revocation relays.
func (s *Space) madeHere(revocation authority.RecordID) (StoredMoment, bool) {
	made, known := s.Moments.Made[revocation]
	if r := s.auth.Graph().Record(revocation); !known && r != nil && r.Kind() == authority.KindRetire && r.Notice() != nil {
		made, known = s.noticeMade(sha256.Sum256(r.Notice().Marshal()))
	}
	return made, known
}

// makersOf returns the members' devices that may have made a revocation.
func (s *Space) makersOf(revocation *authority.Record) []identity.DeviceID {
	return slices.DeleteFunc(slices.Clone(s.auth.Graph().Members()), func(device identity.DeviceID) bool { return !mayHaveMade(device, revocation) })
}

func mayHaveMade(device identity.DeviceID, revocation *authority.Record) bool {
	return device == revocation.Signer() || revocation.Notice() != nil && revocation.Notice().Names(device)
}
