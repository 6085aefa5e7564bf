package wants

import (
	"cmp"
	"slices"
	"time"

	"harborline/internal/sync/item"
)

// account is what the table remembers of one source of blobs.
type account[P comparable] struct {
	Source[P]
	// window is the bytes that it may owe, and owes what it does at each urgency.
	window int
	owes   [urgencies]int
	// aside is set if live writes come from another source. This one cannot let them go first, so it is asked for less at a time.
	aside bool
	// since is when it began to owe, or last brought blobs. checked is what had been received at checkedAt.
	since, checkedAt time.Time
	checked          uint64
	// movedAt is when it was last found to have sent more than a trickle while it owed blobs.
	owingSince, movedAt time.Time
	// lacks are what it has refused since refusedAt. One that let a request lapse is left alone until restUntil.
	lacks                map[item.ID]bool
	refusedAt, restUntil time.Time
	// refusals counts those since it last brought blobs.
	refusals int
}

func (a *account[P]) owed() int { return a.load(Backlog) }

// load is what counts against the window at some urgency. Neither live writes nor readers wait for what is less urgent.
func (a *account[P]) load(urgency Urgency) (bytes int) {
	if urgency == Current {
		urgency = Backlog
	}
	for _, owed := range a.owes[urgency:] {
		bytes += owed
	}
	return bytes
}

func (a *account[P]) offers(now time.Time, row *blobRow[P]) bool {
	if row.urgency == Read {
		return a.Holds(row.Scope) && !slices.Contains(row.tried, a.Peer) && !now.Before(row.restUntil)
	}
	return a.Holds(row.Scope) && !a.lacks[row.ID] && !now.Before(a.restUntil)
}

// pace widens the window while blobs come promptly, which doubles it in a round trip, and otherwise narrows it.
func (a *account[P]) pace(now time.Time, row *blobRow[P]) {
	span := windowTime
	if a.aside {
		span = asideWindowTime
	}
	if now.Sub(row.askedAt) > span+2*a.RoundTrip {
		a.window = max(a.window-row.Size/2, minWindow)
	} else if 2*a.load(row.askedAs) >= a.window {
		a.window = min(a.window+row.Size, maxWindow)
	}
}

// update brings the accounts in line with the sources, and takes back what was asked of those that have gone.
func (b *blobRows[P]) update(now time.Time, sources []Source[P]) {
	old := make(map[P]*account[P], len(b.accounts))
	for _, a := range b.accounts {
		old[a.Peer] = a
	}
	b.accounts = b.accounts[:0]
	someUsual := slices.ContainsFunc(sources, func(src Source[P]) bool { return src.Usual })
	for _, src := range sources {
		if a := old[src.Peer]; src.Tier > 0 && src.Well {
			aside := someUsual && !src.Usual
			if a == nil && aside {
				a = &account[P]{window: asideFirstWindow}
			} else if a == nil {
				a = &account[P]{window: firstWindow}
			}
			a.Source, a.aside, b.accounts = src, aside, append(b.accounts, a)
			delete(old, src.Peer)
		}
	}
	slices.SortStableFunc(b.accounts, func(x, y *account[P]) int { return cmp.Compare(x.Tier, y.Tier) })
	if len(old) > 0 {
		orphaned := b.askedOf(func(a *account[P]) bool { return old[a.Peer] == a })
		for _, row := range orphaned {
			row.keptUntil = now.Add(askAgainAfter)
		}
		b.takeBack(orphaned)
	}
}

func (b *blobRows[P]) askedOf(test func(*account[P]) bool) []*blobRow[P] {
	return slices.DeleteFunc(slices.Clone(b.asked), func(row *blobRow[P]) bool { return row.of == nil || !test(row.of) })
}

// inspect gives up on the sources that send nothing, forgets old refusals, and repeats what a relay may have lost, or has been left with.
func (b *blobRows[P]) inspect(now time.Time, r *Ready[P]) {
	for _, a := range b.accounts {
		if now.Sub(a.refusedAt) >= askAgainAfter {
			a.lacks = nil
		}
		if !b.lapsed(now, a) {
			continue
		}
		if a.owes[Read] > 0 {
			r.Silent = append(r.Silent, a.Peer)
		}
		lapsed := b.askedOf(func(other *account[P]) bool { return other == a })
		for _, row := range lapsed {
			if !slices.Contains(row.lapsed, a.Peer) {
				row.lapsed = append(row.lapsed, a.Peer)
			}
		}
		b.takeBack(lapsed)
		a.window, a.restUntil = minWindow, now.Add(silentFor)
	}
	// A host that has been left would send them itself, and so a copy for each of a crowd.
	left := slices.DeleteFunc(b.askedOf(func(a *account[P]) bool { return a.aside }), func(row *blobRow[P]) bool { return !row.reminderDue(now) })
	for _, row := range left {
		request(&r.Recalled, Request[P]{To: row.of.Peer}, row.ID)
	}
	b.takeBack(left)
	b.asked = slices.DeleteFunc(b.asked, func(row *blobRow[P]) bool {
		if a := row.of; a != nil && a.mayHaveLost(now, row) {
			row.remindedAt, row.remindAt = now, time.Time{}
			request(&r.Blobs, Request[P]{To: a.Peer, Urgency: row.askedAs}, row.ID)
		}
		row.listed = row.of != nil
		return !row.listed
	})
}

// mayHaveLost reports whether it is time to repeat a request.
func (a *account[P]) mayHaveLost(now time.Time, row *blobRow[P]) bool {
	return row.reminderDue(now) && a.Holds(row.Scope) ||
		a.relayed() && now.Sub(row.remindedAt) >= askAgainAfter+2*a.RoundTrip
}

func (row *blobRow[P]) reminderDue(now time.Time) bool {
	return !row.remindAt.IsZero() && !now.Before(row.remindAt)
}

// lapsed reports whether to give up on a source. What it owes may be queued behind much else.
func (b *blobRows[P]) lapsed(now time.Time, a *account[P]) bool {
	patience := silentFor
	if a.owes[Read] > 0 {
		patience = silentForReader
	}
	if patience = max(patience, 2*a.RoundTrip); a.owed() == 0 || now.Sub(a.checkedAt) < patience {
		return false
	}
	silent := a.Received-a.checked < trickleBytes
	if a.checked, a.checkedAt = a.Received, now; !silent {
		a.movedAt = now
	}
	// What it has sent may be queued behind the others' on this node's own link, and asking elsewhere would bring it twice and no sooner.
	if at := b.othersMovedAt(a); a.load(Live) == 0 && now.Sub(at) < 2*patience && now.Sub(later(a.movedAt, a.owingSince)) < busyFor {
		a.since = later(a.since, at)
		return false
	}
	// A relay is silent while it waits for its own copy. Every reader who then went to a host would cost that a copy more.
	return now.Sub(a.since) >= busyFor || silent && (!a.relayed() || a.owes[Read] > 0) && now.Sub(a.since) >= patience
}

// othersMovedAt returns when blobs last came, or another source was last seen to be sending some.
func (b *blobRows[P]) othersMovedAt(a *account[P]) time.Time {
	at := b.cameAt
	for _, other := range b.accounts {
		if other != a {
			at = later(at, other.movedAt)
		}
	}
	return at
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
