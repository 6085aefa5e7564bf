package replicate

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/protocol"
)

// SyncState is a space's [freshness.State] in the four words that `status` uses.
type SyncState uint8

// The states of a space.
const (
	// Offline means that no peer of the space is in reach.
	Offline SyncState = iota
	// Behind means that this node lacks something, or cannot be sure that it does not.
	Behind
	// Comparing means that content is being reconciled.
	Comparing
	// Synced means that every scope is current, and that all the blobs that should be here are.
	Synced
)

func (st SyncState) String() string {
	return [...]string{"offline", "behind", "comparing", "in sync"}[st]
}

// PeerStatus is how a space stands with one peer.
type PeerStatus struct {
	Device identity.DeviceID
	Host   bool
	// Connected is set if it answers, and Ready if it has caught up.
	Connected, Ready, InSync bool
	Declined, NoRoom         bool
	// Parked is set if its release is too old for the space.
	Parked bool
	// Unproven is set if it is a host that has stopped expecting to prove itself by those in reach.
	Unproven bool
	// Whole is set if it is a host with room, and says that it has all that most hosts have.
	Whole bool
	// Overloaded is set if it is a host that has asked for writes to be held back.
	Overloaded bool
	// Standby is set if the two exchange records, and content goes another way.
	Standby bool
	// LastSync is when a comparison with it last ended, and Heard about when anything last came from it.
	LastSync, Heard time.Time
}

// SpaceStatus is how one space stands.
type SpaceStatus struct {
	Space      authority.SpaceID
	Membership authority.Membership
	State      SyncState
	// Listed is set if it is Synced, or would be but for history or blobs that are to come.
	Listed bool
	// Freshness is that of the scope that stands worst.
	Freshness freshness.Report
	// Lease is the length of the space's lease, and Serving is set while content may go to devices.
	Lease   authority.LeaseSeconds
	Serving bool
	// Pending are the cuts, changes of hosts and settings made here that are not confirmed yet.
	Pending []*authority.Record
	// PendingPublic are the public documents whose latest version made here is not confirmed yet.
	PendingPublic []item.ResourceID
	// ToReview counts the records that wait for an admin.
	ToReview int
	// Peers has every other host, and the other peers that are connected.
	Peers []PeerStatus
	// Unsaved and Unreplicated count this device's versions, and SetAside everyone's.
	Unsaved, Unreplicated, SetAside int
	// UnsavedResources counts those that have an unsaved version.
	UnsavedResources int
	// Checking counts this device's versions that another peer has sent back, and for which no receipt has come yet. They are not among the unsaved.
	Checking int
	// Introduced is set, in a space without hosts, once another device has a note that this one wrote.
	Introduced bool
	// Incomplete are documents with a piece that is damaged here or that no peer has supplied.
	Incomplete []item.ResourceID
	// HandingOver is set while a lost scope is still on disk.
	HandingOver bool
	// Needed is set on a dismissed host until the space can do without it.
	Needed bool
	// Leaving are the dismissed hosts in reach that still hold some of the space.
	Leaving []identity.DeviceID
	// Released is set while this host serves on its operator's word, and not on that of most hosts.
	Released bool
	// Awaited is whom this host waits for before it counts.
	Awaited freshness.Awaited
	// Bytes are held. Absent are those of the blobs that are not here, and ToCome those of them that should be.
	Bytes, Absent, ToCome int64
	// Writes counts the versions added since the start.
	Writes  uint64
	Problem error
}

// Status describes every space, those that are still being joined too.
func (n *Node) Status() []SpaceStatus {
	n.lock()
	spaces := slices.Clone(n.order)
	n.unlock()
	list := make([]SpaceStatus, len(spaces))
	for i, s := range spaces {
		list[i] = s.reporter.status()
	}
	return list
}

// SpaceStatus describes one space.
func (n *Node) SpaceStatus(id authority.SpaceID) (SpaceStatus, bool) {
	n.lock()
	s := n.spaces[id]
	n.unlock()
	if s == nil {
		return SpaceStatus{}, false
	}
	return s.reporter.status(), true
}

// SpaceFreshness is the Freshness of SpaceStatus, at a cost that does not grow with the documents.
func (n *Node) SpaceFreshness(id authority.SpaceID) (report freshness.Report) {
	n.lock()
	defer n.unlock()
	if s := n.spaces[id]; s != nil {
		report = s.standing.overall()
	}
	return report
}

// Unsettled returns the spaces that are not current, and those that have dismissed this node and still need it.
func (n *Node) Unsettled() (ids map[authority.SpaceID]bool) {
	n.lock()
	defer n.unlock()
	for _, s := range n.order {
		if !s.standing.overall().State.Current() || s.needed() {
			collect.Put(&ids, s.id, true)
		}
	}
	return ids
}

// status takes the lock, and lets go of it after each page of documents.
func (rp *reporter) status() (st SpaceStatus) {
	s := rp.space
	var rest [][]*history.Document
	var short bool
	s.n.inPages(func(from int) bool {
		if from == 0 {
			if st, short = rp.outline(), s.room.short(); st.Absent > 0 {
				s.n.Budget.planIfDue()
			}
			for _, sc := range s.Scopes {
				rest = append(rest, sc.Documents)
			}
		}
		for room := pace.BacklogPage; room > 0 && len(rest) > 0; {
			page := rest[0][:min(room, len(rest[0]))]
			for _, d := range page {
				st.count(d)
			}
			if room, rest[0] = room-len(page), rest[0][len(page):]; len(rest[0]) == 0 {
				rest = rest[1:]
			}
		}
		return len(rest) > 0
	})
	if st.Listed && st.ToCome > 0 {
		if st.State = Comparing; short {
			st.State = Behind
		}
	}
	st.Incomplete = codec.SortIDs(st.Incomplete)
	return st
}

func (st *SpaceStatus) count(d *history.Document) {
	if !d.Scope.Held {
		return
	}
	if st.SetAside += d.SetAside; d.Damaged > 0 {
		st.Incomplete = append(st.Incomplete, d.ID)
	}
	if d.LacksBlobs() {
		st.ToCome += d.Blobs.Absent
	}
}

// reporter describes a space for its status.
type reporter struct{ space *space }

// outline is all of the status that needs no look at each document.
func (rp *reporter) outline() SpaceStatus {
	s := rp.space
	report := s.standing.overall()
	st := SpaceStatus{Space: s.id, Membership: s.membership, State: rp.syncState(report.State), Freshness: report,
		Serving: s.fresh.Serves(s.n.now), Pending: s.pending.own(), ToReview: len(s.review.waiting()),
		Peers: rp.peers(), Incomplete: rp.stuck(), Bytes: s.Bytes, Writes: s.writes, Problem: rp.trouble()}
	st.Needed, st.Leaving, st.Released = s.needed(), s.leaving(), s.fresh.Released()
	st.Listed, st.Absent = st.State == Synced || report.State == freshness.Listed, s.Blobs.Absent
	if s.graph != nil {
		st.Lease, st.Awaited = s.graph.Lease(), s.standing.awaited()
	}
	if st.State == Synced && s.damage.expected(s) {
		st.State, st.Listed = Behind, false
	}
	unsavedIn := map[item.ResourceID]bool{}
	for _, stranded := range s.unsavedStranded() {
		st.Unsaved++
		unsavedIn[stranded.Item.Resource] = true
	}
	st.Unreplicated = st.Unsaved
	for _, e := range s.outbox.list {
		st.Introduced = st.Introduced || e.Kind == item.Note && e.Saved()
		if e.Kind == item.Version && e.Own() && !e.Erased && !e.Replicated() {
			if st.Unreplicated++; !e.Saved() && e.Returned {
				st.Checking++
			} else if !e.Saved() {
				st.Unsaved++
				unsavedIn[e.Doc.ID] = true
			}
			if e.Scope.ID == s.id.Public() && !s.itemConfirmed(e) && slices.Contains(e.Doc.Heads, e) {
				st.PendingPublic = append(st.PendingPublic, e.Doc.ID)
			}
		}
	}
	st.UnsavedResources = len(unsavedIn)
	for _, sc := range s.Scopes {
		st.HandingOver = st.HandingOver || workOf(sc).handOver != nil
	}
	return st
}

func (rp *reporter) syncState(state freshness.State) SyncState {
	s := rp.space
	connected := slices.ContainsFunc(s.channels, func(c *channel) bool {
		return c.records.heard && c.link.well() && (c.opener || c.membership == authority.Member)
	})
	switch {
	case state == freshness.Full, s.needed(), s.outdated.parked:
		return Behind
	case s.membership == authority.Member && state == freshness.Current && connected:
		return Synced
	case !connected || state == freshness.Offline && s.membership == authority.Member:
		return Offline
	case s.membership == authority.Former:
		return Synced
	case s.membership == authority.Member && (state == freshness.Fetching || state == freshness.Connecting || state == freshness.Listed || state == freshness.New):
		return Comparing
	}
	return Behind
}

func (rp *reporter) peers() []PeerStatus {
	s := rp.space
	var list []PeerStatus
	at := map[identity.DeviceID]int{}
	add := func(p PeerStatus) {
		if i, seen := at[p.Device]; !seen {
			at[p.Device], list = len(list), append(list, p)
		} else if !list[i].InSync {
			list[i] = p
		}
	}
	if s.graph != nil {
		for _, host := range s.graph.Hosts() {
			if host != s.n.self {
				add(PeerStatus{Device: host, Host: true})
			}
		}
	}
	for _, c := range s.channels {
		if c.membership == authority.Member && c.records.heard && c.link.well() {
			add(PeerStatus{Device: c.link.peer, Host: c.host, Connected: true, Ready: c.theirs&protocol.Ready != 0,
				InSync: c.inSync(), Declined: c.theirs&protocol.Declined != 0, NoRoom: c.theirs&protocol.NoRoom != 0,
				Parked:     c.theirs&protocol.Parked != 0,
				Whole:      c.host && c.theirs&unwilling == 0 && c.theirs&(protocol.Current|protocol.Lagging) != 0,
				Unproven:   c.host && c.theirs&(protocol.Witness|protocol.CatchingUp|protocol.Saving) == protocol.Saving,
				Overloaded: c.progress().heldBack() && c.mode == protocol.Full,
				Standby:    c.mode != protocol.Full, LastSync: c.compare.lastSync, Heard: c.link.liveness.heardAt})
		}
	}
	return list
}

// stuck returns the documents with a version that lacks something it needs.
func (rp *reporter) stuck() []item.ResourceID {
	s := rp.space
	var list []item.ResourceID
	for resource, id := range s.parked.stuck {
		if s.Item(id) == nil {
			list = append(list, resource)
		} else {
			delete(s.parked.stuck, resource)
		}
	}
	for _, stranded := range s.Stranded {
		for _, st := range stranded {
			if st.Item.Kind.OfDocument() {
				list = append(list, st.Item.Resource)
			}
		}
	}
	return list
}

var errDeclined = errors.New("a host's operator does not host this space: choose another host")

// ErrOutdated reports a space that is not parked, but in which a host or an owner has gone ahead of this release.
var ErrOutdated = errors.New("this space has a record that only a later version can read: upgrade Harborline")

// provesOutdated reports whether a host or an owner has sent a record that this version cannot read.
func (c *channel) provesOutdated() bool {
	return c.records.unreadable && (c.host || c.space.graph != nil && c.space.graph.IsOwner(c.link.peer))
}

// trouble returns what is keeping the space's writes from being stored, if anything is known to.
func (rp *reporter) trouble() error {
	s := rp.space
	says := func(bit protocol.Standing) bool {
		return slices.ContainsFunc(s.channels, func(c *channel) bool { return c.host && c.theirs&(bit|protocol.Parked) == bit })
	}
	switch {
	case s.problem != nil:
		return s.problem
	case s.outdated.parked:
		return ErrParked
	case slices.ContainsFunc(s.channels, (*channel).provesOutdated):
		return ErrOutdated
	case s.elections.forked():
		return errForked
	case s.loader.lost != nil:
		return errLostRecords
	case s.outbox.duties.failure() != nil:
		return s.outbox.duties.failure()
	case s.n.disk.err != nil:
		return s.n.disk.err
	case s.room.unwelcome:
		return errUnwelcome
	case s.room.short():
		return fmt.Errorf("%w on this peer", ErrNoRoom)
	case s.damage.vanished && s.membership == authority.Member:
		return errVanished
	case s.damage.expected(s):
		return ErrDamaged
	case says(protocol.NoRoom):
		return fmt.Errorf("%w on a host", ErrNoRoom)
	case says(protocol.Declined):
		return errDeclined
	case s.routes.primary != nil && s.routes.primary.progress().heldBack():
		return errOverloaded
	}
	return nil
}

// Stats are a node's totals.
type Stats struct {
	Links, Spaces, Items int
	// Archived is how many of the items are indexed on disk, and not in memory.
	Archived int
	// The rest count from the start. Refused items were not stored, and a failover
	// is a device leaving a host that failed it.
	ItemsSent, ItemsReceived, BlobsSent, BlobsReceived, Refused, Failovers uint64
	// BytesLent have gone to neighbours, and BytesBorrowed have come from them.
	BytesLent, BytesBorrowed uint64
	// HostChanges are the motions of this host's that were carried.
	HostChanges uint64
}

// Stats returns the node's totals.
func (n *Node) Stats() Stats {
	n.lock()
	defer n.unlock()
	st := n.stats
	st.Items = n.history.ItemCount
	st.Links, st.Spaces = len(n.links), len(n.order)
	for _, s := range n.order {
		st.Archived += s.Archived
	}
	return st
}
