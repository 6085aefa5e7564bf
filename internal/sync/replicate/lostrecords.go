package replicate

import (
	"fmt"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/sync/history"
	"harborline/internal/sync/lostrecords"
)

// A space that is known to have lost a record has no graph until that is back. It answers nothing, serves nothing and
// signs nothing, and asks its peers for their records as if it were joining. Then its start goes on from where it stopped.

// errLostRecords is ErrNotFound too, so that the space is treated as one that has yet to arrive.
var errLostRecords = fmt.Errorf("%w: some of the space's access records were %w on the disk, so it stays closed until a peer that has them is in reach; "+
	"if none has, see `harborline verify --help`", ErrDamaged, ErrNotFound)

// lostRecords is a start that waits for records.
type lostRecords struct {
	*lostrecords.Gap
	found   *storedRecords
	sources []identity.Chain
}

// cited returns records that the space's items show it to have had. The last record is named by no other, but what was written after it cites it.
func (ld *loader) cited() (list []authority.RecordID) {
	s := ld.space
	for _, sc := range s.Scopes {
		for _, sg := range sc.Signers {
			list = append(list, sg.Grants...)
		}
		for _, entries := range [][]*history.Entry{sc.Entries, sc.KeysAndNotes, sc.OwnEnvelopes} {
			for _, e := range entries[max(0, len(entries)-citingItems):] {
				if it, err := s.n.history.ReadStoredItem(e.ID, e.Ref, e.RawSize); err == nil { // Whoever reads a damaged one next has it repaired.
					list = append(list, it.Heads...)
				}
			}
		}
	}
	return list
}

// citingItems is how many of the latest items of each sort are read for that.
const citingItems = 8

// awaitsRecords reports whether some are lost, and starts waiting for them if so. A device that is alone in its space has nobody to wait for.
func (ld *loader) awaitsRecords(found *storedRecords, intact []*authority.Record) bool {
	s := ld.space
	lost := &lostRecords{Gap: lostrecords.Find(intact, ld.cited()), found: found}
	alone := len(lost.Sources(s.n.self, true)) == 0 && len(collect.Remove(slices.Clone(s.routes.seeds), s.n.self)) == 0 && slices.ContainsFunc(intact, isGenesis)
	if lost.Len() == 0 || alone {
		return false
	}
	ld.lost, lost.sources = lost, lost.Sources(s.n.self, !s.n.cfg.HostsOnly && !s.n.cfg.Community)
	return true
}

// asked returns the peers that are called for lost records.
func (ld *loader) asked() (peers []identity.DeviceID) {
	if ld.lost != nil {
		for _, chain := range ld.lost.sources {
			peers = append(peers, chain.Device())
		}
	}
	return peers
}

// AskedFor returns the person of a device that is called for a space's lost records. The space has no graph to say so.
func (n *Node) AskedFor(space authority.SpaceID, device identity.DeviceID) (person identity.PersonID, asked bool) {
	n.lock()
	defer n.unlock()
	if s := n.spaces[space]; s != nil {
		if i := slices.Index(s.loader.asked(), device); i >= 0 {
			return s.loader.lost.sources[i].Person(), true
		}
	}
	return person, false
}

// AwaitingLostRecords lists the spaces that are closed until some are back. [Node.Spaces] leaves them out.
func (n *Node) AwaitingLostRecords() (closed []authority.SpaceID) {
	n.lock()
	defer n.unlock()
	for _, s := range n.order {
		if s.loader.lost != nil {
			closed = append(closed, s.id)
		}
	}
	return closed
}

// takeLost looks among some records for those that are lost.
func (ld *loader) takeLost(records []*authority.Record) error {
	if err := ld.lost.Fill(records); err != nil || ld.lost.Len() > 0 {
		return err
	}
	ld.stopWaiting()
	return nil
}

// stopWaiting finishes the space's start. Its connections end, since nothing that was said on them had a graph to be judged by.
func (ld *loader) stopWaiting() {
	s, lost := ld.space, ld.lost
	for _, c := range slices.Clone(s.channels) {
		c.link.detach()
	}
	ld.lost, s.n.opening = nil, true
	ld.restoreGraph(lost.found, lost.Records())
	s.n.opening = false
	s.fresh.Resume(s.n.now, false)
	s.restep()
	s.n.disk.wantSync()
}

// GiveUpLostRecords is the user's word that no peer has them. Each space that waits for some opens without them, and loses the records that build on them.
func (n *Node) GiveUpLostRecords() {
	n.lock()
	defer n.unlock()
	for _, s := range n.order {
		if ld := &s.loader; ld.lost != nil && slices.ContainsFunc(ld.lost.Records(), isGenesis) {
			ld.stopWaiting()
			ld.discardRecords(func(r *authority.Record) bool { return s.graph != nil && !s.graph.Has(r.ID()) })
		}
	}
}
