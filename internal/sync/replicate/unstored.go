package replicate

import (
	"encoding/binary"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/store"
)

// A space's only host serves on its own word, so nobody would tell it of a cut that it had no room for, and forgot at a restart.
// It therefore flags the space outside the log for as long as it cannot store such a cut. A start that finds
// the flag treats the space as it does a restored one. A space shares its flag with one other in 1,024.

// unstoredCuts is the disk's part in that.
type unstoredCuts struct {
	// waiting are the spaces with such a cut that no commit has covered, or is about to.
	waiting store.Flags
	// written is what the store has. Only Commit changes it.
	written store.Flags
}

func flagOf(id authority.SpaceID) (index int, bit byte) {
	at := int(binary.BigEndian.Uint16(id[:])) % (8 * len(store.Flags{}))
	return at / 8, 1 << (at % 8)
}

// hostsAlone reports whether this node is a majority of the hosts by itself.
func (s *space) hostsAlone() bool {
	return s.graph != nil && s.graph.IsHost(s.n.self) && s.pending.voters().Majority([]identity.DeviceID{s.n.self})
}

// noteUnstored follows something that a space's only host must not forget.
func (s *space) noteUnstored() {
	d := &s.n.disk
	if i, bit := flagOf(s.id); d.unstored.waiting[i]&bit == 0 {
		d.unstored.waiting[i] |= bit
		d.wantSync()
	}
}

// begin comes before a commit, and returns the spaces that it is for.
func (u *unstoredCuts) begin() (spaces store.Flags) {
	spaces, u.waiting = u.waiting, store.Flags{}
	return spaces
}

// end follows that commit, and returns the flags that the store should have.
func (u *unstoredCuts) end(spaces store.Flags, allStored bool) store.Flags {
	if allStored {
		return store.Flags{}
	}
	for i := range spaces {
		u.waiting[i] |= spaces[i]
	}
	return u.waiting
}

// writeFlags runs outside the lock. If it fails, the next commit tries again.
func (d *disk) writeFlags(flags store.Flags) {
	if flags != d.unstored.written && d.node.cfg.Store.SetFlags(flags) == nil {
		d.unstored.written = flags
	}
}

// doubtFlagged follows the reading of the store. A flag stays until the log says that its space is no witness.
func (d *disk) doubtFlagged() {
	d.unstored.written = d.node.cfg.Store.Flags()
	for _, s := range d.node.order {
		if i, bit := flagOf(s.id); d.unstored.written[i]&bit != 0 && s.hostsAlone() {
			s.witnessed = false
			d.storeMark(witnessMark(s.id, [16]byte{}))
			s.noteUnstored()
		}
	}
}
