package replicate

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/flat"
	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/store"
	"harborline/internal/sync/votes"
)

const milestoneDomain = "milestone"

var errForgedMilestone = errors.New("a milestone is not signed by this peer")

// milestones let a host find out that its whole disk was rolled back, which nothing on the disk can show.
// It stores one at each start and then now and then, and gives it to its fellow hosts once that is durable.
// Each shows it the latest before anything else. So it hears of one that it has forgotten before that host gives it a lease, or takes one.
type milestones struct {
	node *Node
	own  ownMilestones
	// latest is the last that this process stored, and ref where. It is nil until there is one.
	latest *protocol.Milestone
	ref    store.Ref
	// theirs has the latest of each peer that has been a fellow host.
	theirs map[identity.DeviceID]*protocol.Milestone
}

// ownMilestones are the times of those that were stored on a disk, in the order in which they were.
type ownMilestones struct {
	disk  uint64
	times []int64
	// found is the last of them that this process found there, or zero, and started is when it started.
	found, started int64
	// earlier are the disks with which the host had cast the votes that this process found there.
	earlier map[uint64]bool
}

// forgot reports whether a true milestone of this host's shows that its disk has been rolled back. One from another
// disk does if it came between the last one on this disk and this start. Unless this disk knows of that one, only the clock can say so,
// and a false alarm only makes the host catch up. A later one is from a copy that runs beside this peer, and the two would restart each other without end.
func (o ownMilestones) forgot(m *protocol.Milestone) bool {
	if m.Disk == o.disk {
		return !slices.Contains(o.times, m.At)
	}
	return !o.earlier[m.Disk] && o.found != 0 && o.found < m.At && m.At < o.started
}

// diskID changes when the store is lost or restored.
func (n *Node) diskID() uint64 {
	incarnation := n.cfg.Store.Incarnation()
	return binary.BigEndian.Uint64(incarnation[:])
}

func milestoneMark(tag metaTag, host identity.DeviceID, m *protocol.Milestone) []byte {
	return m.AppendTo(meta(tag, authority.SpaceID(host), 0))
}

// restore reads a mark at the start.
func (ms *milestones) restore(tag metaTag, r *flat.Reader) {
	switch host, m := identity.DeviceID(r.Key()), protocol.ReadMilestone(r); {
	case tag == tagTheirMilestone:
		put(&ms.theirs, host, m)
	case m.Disk == ms.own.disk:
		ms.own.times, ms.own.found = append(ms.own.times, m.At), m.At
	}
}

// restoreVotes sees each space's stored votes at the start.
func (ms *milestones) restoreVotes(book *votes.Book) {
	for _, v := range book.After(votes.Mark{Voter: ms.node.self}) {
		put(&ms.own.earlier, v.Disk, true)
	}
}

// layIfDue stores a new milestone, unless this process has done so lately.
func (ms *milestones) layIfDue() {
	n := ms.node
	now := n.clock()
	if ms.latest != nil && now.Sub(time.Unix(0, ms.latest.At)) < milestoneEvery {
		return
	}
	m := &protocol.Milestone{Disk: ms.own.disk, At: now.UnixNano()}
	m.Signature = n.cfg.Device.Sign(milestoneDomain, m.Signed())
	if ref, err := n.disk.append(milestoneMark(tagOwnMilestone, n.self, m)); err == nil { // On a full disk it is tried at the next renewal.
		ms.latest, ms.ref, ms.own.times = m, ref, append(ms.own.times, m.At)
		n.disk.wantSync()
	}
}

// afterCommit follows a commit, with how far the store was durable before it.
func (ms *milestones) afterCommit(before store.Ref) {
	if n := ms.node; before < ms.ref && ms.ref <= n.disk.durable {
		for _, l := range n.links {
			if l.milestones.fellow {
				l.pumpNow.Ring()
			}
		}
	}
}

// startAgain stops the node, and has its store pass for a restored one at the next start.
func (ms *milestones) startAgain() {
	n := ms.node
	if n.closed {
		return
	}
	n.closed = true
	for _, l := range slices.Clone(n.links) {
		l.detach()
	}
	n.cfg.Log.Warn("this peer's disk has been rolled back, so it starts again and catches up before it serves")
	if err := n.cfg.Store.Disown(); err != nil { // It is shown the same milestone again.
		n.cfg.Log.Error("could not mark the store as restored", "error", err)
	}
	n.progress.fire()
	if n.cfg.MustRestart != nil {
		n.cfg.MustRestart()
	}
}

// linkMilestones is one link's exchange of milestones.
type linkMilestones struct {
	link *Link
	// fellow is set if both ends hosted a space when the other last asked for a lease.
	fellow bool
	given  *protocol.Milestone
}

func (l *Link) joinsFellowHosts() bool {
	for _, c := range l.channels {
		if c.host && c.space != nil && c.space.host {
			return true
		}
	}
	return false
}

// remind shows the other end its latest milestone. It must come before anything about a space.
func (lm *linkMilestones) remind() {
	l := lm.link
	if m := l.n.milestones.theirs[l.peer]; m != nil {
		l.send(&protocol.Milestone{Yours: true, Disk: m.Disk, At: m.At, Signature: m.Signature})
	}
}

// afterRenew follows the other end's question for a lease, and so its reminder, which a new milestone would replace.
func (lm *linkMilestones) afterRenew() {
	if lm.fellow = lm.link.joinsFellowHosts(); lm.fellow {
		lm.link.n.milestones.layIfDue()
	}
}

func (lm *linkMilestones) collect() {
	n := lm.link.n
	if ms := &n.milestones; lm.fellow && lm.given != ms.latest && ms.ref <= n.disk.durable {
		lm.given = ms.latest
		lm.link.port.Offer(0, ms.latest)
	}
}

func (lm *linkMilestones) onMilestone(m *protocol.Milestone) error {
	l := lm.link
	n, ms := l.n, &l.n.milestones
	switch had := ms.theirs[l.peer]; {
	case m.Yours && ms.own.forgot(m):
		if !identity.Verify(n.self, milestoneDomain, m.Signed(), m.Signature) {
			return errForgedMilestone
		}
		ms.startAgain()
	case !m.Yours && (had == nil || *had != *m) && l.joinsFellowHosts():
		put(&ms.theirs, l.peer, m)
		n.disk.remember(milestoneMark(tagTheirMilestone, l.peer, m))
	}
	return nil
}
