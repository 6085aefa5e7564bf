package check

import (
	"slices"
	"time"

	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/load/check/model"
)

// judgeFaults checks that writes kept moving during the run's own faults. It
// pairs each author with the peers that already held the scope when the fault
// began, and leaves out devices whose access was ever in question.
func (t *trial) judgeFaults() {
	undisputed := map[identity.DeviceID]bool{}
	for _, p := range t.peers() {
		undisputed[p.device] = len(t.cutsAgainst(p.device)) == 0
	}
	for _, f := range t.run.Faults {
		from, to := f.From.UnixNano(), f.To.UnixNano()
		holders := map[model.ID]map[*peerHistory]bool{}
		for c, holdings := range t.holdings {
			for _, h := range holdings {
				if h.storedAt < from && undisputed[h.peer.device] && c.Kind == item.Version && t.all.Holds(h.peer.device, c.Scope) {
					if holders[c.Scope] == nil {
						holders[c.Scope] = map[*peerHistory]bool{}
					}
					holders[c.Scope][h.peer] = true
				}
			}
		}
		for _, c := range t.items {
			w, start := t.machine.writes[keyOf(c.ID)], t.storedAt(c, c.Author)
			if w != nil && from <= start && start < to && undisputed[c.Author] {
				t.judgeProgress(c, w, holders[c.Scope], start, to)
			}
		}
	}
}

// judgeProgress checks that one write was saved and delivered in time, as far as it could be.
func (t *trial) judgeProgress(c *content, w *write, holders map[*peerHistory]bool, start, faultEnd int64) {
	hosts, deadline := t.hostsAt(start), start+int64(stall)
	inReach := slices.DeleteFunc(slices.Clone(hosts), func(host identity.DeviceID) bool { return !t.linked(c.Author, host, start, stall) })
	leased := t.leased(c.Author, hosts, inReach, start)
	// A step that ended in time is evidence whatever was in reach.
	expect := func(done int64, possible bool, step string, other identity.DeviceID) {
		if done <= min(deadline, faultEnd) {
			t.found.pass(NoCentre)
		} else if possible && deadline <= faultEnd {
			t.found.fail(NoCentre, "%s, with %d of %d hosts in reach, %v by %v was not %s %v within %v (%s)",
				t.run.moment(start), len(inReach), len(hosts), short(c.ID), short(c.Author), step, short(other), stall, after(start, done))
		}
	}
	// In a partition, saving is promised only with a host in reach.
	canSave, whole := len(inReach) > 0, !t.run.partitioned(start, stall)
	for p := range holders {
		if p.device != c.Author {
			possible := (leased || slices.Contains(hosts, p.device)) && t.linked(c.Author, p.device, start, stall)
			canSave = canSave || whole && possible && t.receiptSaves(p.device, c, hosts)
			expect(t.storedAt(c, p.device), possible && !t.goneBy(c, deadline), "delivered to", p.device)
		}
	}
	expect(w.savedAt, canSave, "saved on", c.Author)
}

// receiptSaves reports whether a peer's receipt would make a write saved. A device's counts only if it may write there too, or in a space without hosts for an owner's write.
func (t *trial) receiptSaves(peer identity.DeviceID, c *content, hosts []identity.DeviceID) bool {
	return slices.Contains(hosts, peer) || t.all.DeviceLevel(peer, c.Scope) >= model.Write || len(hosts) == 0 && t.all.OwnersDevice(c.Author)
}

// leased reports whether those who would pass an author's write on to other devices, the
// hosts in reach or else the author, hold or can get a lease until the write is overdue.
func (t *trial) leased(author identity.DeviceID, hosts, inReach []identity.DeviceID, start int64) bool {
	switch {
	case len(hosts) == 0, 2*len(inReach) > len(hosts):
		return true
	case len(hosts)-len(inReach) == 1 && !t.run.partitioned(start, stall):
		return true // one community peer that is down must stop nothing
	}
	senders := inReach
	if len(senders) == 0 {
		senders = []identity.DeviceID{author}
	}
	renewed := start + int64(stall-leaseKept)
	return !slices.ContainsFunc(senders, func(sender identity.DeviceID) bool {
		met := slices.DeleteFunc(slices.Clone(hosts), func(host identity.DeviceID) bool { return !t.linked(sender, host, renewed, 0) })
		return 2*len(met) <= len(hosts) || !t.linked(sender, sender, renewed, leaseKept) // a lease ends with its process
	})
}

func after(start, at int64) string {
	if at == never {
		return "never"
	}
	return "after " + time.Duration(at-start).Round(time.Millisecond).String()
}

// storedAt returns when a device first stored an item.
func (t *trial) storedAt(c *content, device identity.DeviceID) int64 {
	for _, h := range t.holdings[c] {
		if h.peer.device == device {
			return h.storedAt
		}
	}
	return never
}
