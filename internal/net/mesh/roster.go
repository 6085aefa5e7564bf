package mesh

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"sync"
	"sync/atomic"

	"harborline/internal/base/osfile"
	"harborline/internal/identity"
)

// In a network for members only, a community peer takes gossip only from members. So a
// key gets into the directory only if some member's operator has admitted it, or joined through it.

// ErrRosterFull reports that a community peer can remember no more members.
var ErrRosterFull = fmt.Errorf("a community peer remembers at most %d members", maxMembers)

// roster is the members that a community peer knows of: those that were admitted here, and all that its
// directory has ever listed. It outlives the directory, which forgets a peer that stays down and is lost with the store.
type roster struct {
	mesh *Mesh
	// turnedAway is set from a member's refusal of this peer's gossip until the network lists it.
	turnedAway atomic.Bool

	mu sync.Mutex
	// members has an address for each one that was admitted and has yet to be listed.
	members map[identity.DeviceID]string
}

// savedMember is a member in the roster's file. A field more or less makes the files of earlier releases unreadable.
type savedMember struct {
	Key     identity.DeviceID
	Address string
	// Bridge is unused. Only release 0.6.0 wrote it.
	Bridge *string `cbor:",omitempty"`
}

// openRoster refuses a damaged file, since no other peer knows of those that were admitted here and have yet to join.
func openRoster(m *Mesh) (*roster, error) {
	saved, err := readState[[]savedMember](m, m.config.RosterFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("cannot read %s: %w; restore it from a backup, or delete it and admit again the peers that have yet to join",
			m.config.RosterFile, osfile.Cause(err))
	}
	r := &roster{mesh: m, members: map[identity.DeviceID]string{}}
	for _, member := range saved {
		r.members[member.Key] = member.Address
	}
	return r, nil
}

func (m *Mesh) membersOnly() bool { return m.config.MembersOnly != nil && m.config.MembersOnly() }

// believes reports whether a peer may add to this one's directory.
func (r *roster) believes(peer identity.DeviceID) bool {
	return (!r.mesh.membersOnly() || r.knows(peer)) && !r.mesh.expulsions.expelled(peer)
}

// knows reports whether a peer is or was a member. An open network has none.
func (r *roster) knows(peer identity.DeviceID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, known := r.members[peer]
	return r.mesh.membersOnly() && (known || r.mesh.directory.view().find(peer) != nil)
}

// awaited returns the peers that were admitted, and have yet to be listed.
func (r *roster) awaited() (peers []Seed) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for key, address := range r.members {
		if address != "" && r.mesh.directory.view().find(key) == nil {
			peers = append(peers, Seed{Key: key, Address: address})
		}
	}
	return peers
}

// add takes effect only once it is on disk.
func (r *roster) add(peers ...Seed) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	members := maps.Clone(r.members)
	for _, peer := range peers {
		members[peer.Key] = peer.Address
	}
	if maps.Equal(members, r.members) {
		return nil
	} else if len(members) > maxMembers {
		return ErrRosterFull
	}
	list := make([]savedMember, 0, len(members))
	for key, address := range members {
		list = append(list, savedMember{Key: key, Address: address})
	}
	err := r.mesh.writeState(r.mesh.config.RosterFile, list, osfile.Durable)
	if err == nil {
		r.members = members
	}
	return err
}

// enrolListed remembers the directory's peers. An open network's could be anyone's, in any number.
func (r *roster) enrolListed() {
	if !r.mesh.membersOnly() {
		return
	}
	var listed []Seed
	for _, l := range r.mesh.directory.view().listings {
		listed = append(listed, Seed{Key: l.key()})
	}
	if err := r.add(listed...); err != nil {
		r.mesh.log.Warn("cannot save the network's members", "error", osfile.Cause(err))
	}
}

// AdmitPeer makes a community peer a member of this one's network. It need not be online.
func (m *Mesh) AdmitPeer(peer Seed) error {
	if m.roster == nil {
		return errors.New("only a community peer admits others")
	} else if err := checkAddress(peer.Address); err != nil {
		return err
	}
	if m.expulsions.expelled(peer.Key) {
		return ErrExpelled
	}
	err := m.roster.add(peer)
	if err == nil {
		m.tasks.start(func(ctx context.Context) { m.gossiper.join(ctx, peer) })
	}
	return err
}

// Awaited returns the peers that were admitted here, and have not been heard from yet.
func (m *Mesh) Awaited() []Seed {
	if m.roster == nil {
		return nil
	}
	return m.roster.awaited()
}
