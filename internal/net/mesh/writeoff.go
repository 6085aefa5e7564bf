package mesh

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"harborline/internal/base/codec"
	"harborline/internal/base/osfile"
	"harborline/internal/identity"
)

// A peer that is down is written off once the operators of ExpelQuorum members have each signed for that. Its spaces then
// replace it without a wait. They sign for its present advert, so a peer that comes back, and signs another, is a member as before.

const (
	// maxWriteOffs bounds the signatures that a peer keeps, writeOffsEach those of one member, and maxWrittenOff the peers in one.
	maxWriteOffs  = 64
	writeOffsEach = 8
	maxWrittenOff = 1024

	writeOffDomain = "harborline mesh write off"
)

// writeOff is one member's word that some peers are gone for good.
type writeOff struct {
	_  struct{} `cbor:",toarray"`
	By identity.DeviceID
	// Adverts are the marks of those peers' listings.
	Adverts   []digest
	Signature [64]byte
}

type writeOffQuery struct {
	_    struct{} `cbor:",toarray"`
	List []writeOff
}

// writeOffs are the signatures that a community peer has accepted.
type writeOffs struct {
	mesh *Mesh

	mu   sync.Mutex
	list []writeOff
}

func (m *Mesh) writeOffsFile() string { return m.config.RosterFile + ".gone" }

func (l *listing) mark() digest { return digestOf(l.Signature[:]) }

// standing returns those of some signatures that are by a member, and name a peer that is still down.
func (ws *writeOffs) standing(list []writeOff) []writeOff {
	if len(list) == 0 {
		return nil
	}
	m, down := ws.mesh, map[digest]bool{}
	for _, l := range m.directory.view().filter((*listing).down) {
		down[l.mark()] = true
	}
	return slices.DeleteFunc(slices.Clone(list), func(w writeOff) bool {
		return !m.roster.knows(w.By) || m.expulsions.expelled(w.By) || !slices.ContainsFunc(w.Adverts, func(mark digest) bool { return down[mark] })
	})
}

func (ws *writeOffs) all() []writeOff {
	if ws == nil {
		return nil
	}
	ws.mu.Lock()
	defer ws.mu.Unlock()
	return ws.standing(ws.list)
}

// signers returns, for each advert's mark, the members that have written it off.
func (ws *writeOffs) signers() map[digest][]identity.DeviceID {
	by := map[digest][]identity.DeviceID{}
	for _, w := range ws.all() {
		for _, mark := range w.Adverts {
			if !slices.Contains(by[mark], w.By) {
				by[mark] = append(by[mark], w.By)
			}
		}
	}
	return by
}

// digestFor does not depend on the order. Devices need none.
func (ws *writeOffs) digestFor(d detail) (sum digest) {
	if d == complete {
		for _, w := range ws.all() {
			sum += digestOf(w.Signature[:])
		}
	}
	return sum
}

// take keeps the signatures that are new here, and drops those that no longer stand.
func (ws *writeOffs) take(heard []writeOff) error {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	list := ws.standing(ws.list)
	had := len(list)
	for _, w := range ws.standing(heard[:min(len(heard), maxWriteOffs)]) {
		switch {
		case len(list) >= maxWriteOffs, countIn(list, func(old writeOff) bool { return old.By == w.By }) >= writeOffsEach:
		case slices.ContainsFunc(list, func(old writeOff) bool { return old.Signature == w.Signature }):
		case len(w.Adverts) > maxWrittenOff, !identity.Verify(w.By, writeOffDomain, codec.Marshal(w.Adverts), w.Signature):
			return errProtocol
		default:
			list = append(list, w)
		}
	}
	if len(list) == had {
		return nil
	}
	if err := ws.mesh.writeState(ws.mesh.writeOffsFile(), list, osfile.Durable); err != nil {
		return err
	}
	ws.list = list
	ws.mesh.gossiper.warm()
	return nil
}

// compare swaps signatures with a peer whose digest of them differs.
func (ws *writeOffs) compare(ctx context.Context, call caller, theirs digest) {
	if theirs == ws.digestFor(complete) {
		return
	}
	r, err := call(ctx, &request{WriteOff: &writeOffQuery{List: ws.all()}})
	if err == nil {
		err = ws.take(r.WrittenOff)
	}
	if err != nil {
		ws.mesh.log.Debug("write-offs were not exchanged", "error", osfile.Cause(err))
	}
}

// WriteOff signs that those of a provider's peers which are down are gone for good.
func (m *Mesh) WriteOff(provider Provider) error {
	if err := m.maySign(); err != nil {
		return err
	}
	self, v := m.config.Device.ID(), m.directory.view()
	unsigned := func() (marks []digest) {
		by := m.writeOffs.signers()
		for _, l := range v.filter(func(l *listing) bool { return l.down() && provider.Shares(l.provider()) }) {
			if !slices.Contains(by[l.mark()], self) {
				marks = append(marks, l.mark())
			}
		}
		return marks
	}
	var own []writeOff
	for marks := range slices.Chunk(unsigned(), maxWrittenOff) {
		own = append(own, writeOff{By: self, Adverts: marks, Signature: m.config.Device.Sign(writeOffDomain, codec.Marshal(marks))})
	}
	if err := m.writeOffs.take(own); err != nil || len(unsigned()) == 0 {
		return err
	}
	return fmt.Errorf("%w: a peer has at most %d such signatures in force, and keeps %d", ErrNotSigned, writeOffsEach, maxWriteOffs)
}
