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
	// since is when it began to owe, or last brought blobs. checked is what had been received at checkedAt.
	since, checkedAt time.Time
	checked          uint64
	// lacks are what it has refused since refusedAt. One that let a request lapse is left alone until restUntil.
	lacks                map[item.ID]bool
	refusedAt, restUntil time.Time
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
	if now.Sub(row.askedAt) > windowTime+2*a.RoundTrip {
		a.window = max(a.window-row.Size/2, minWindow)
	} else if 2*a.load(row.askedAs) >= a.window {
		a.window = min(a.window+row.Size, maxWindow)
	}
}

// update brings the accounts in line with the sources, and takes back what was asked of those that have gone.
func (b *blobRows[P]) update(sources []Source[P]) {
	old := make(map[P]*account[P], len(b.accounts))
	for _, a := range b.accounts {
		old[a.Peer] = a
	}
	b.accounts = b.accounts[:0]
	for _, src := range sources {
		if a := old[src.Peer]; src.Tier > 0 && src.Well {
			if a == nil {
				a = &account[P]{window: firstWindow}
			}
			a.Source, b.accounts = src, append(b.accounts, a)
			delete(old, src.Peer)
		}
	}
	slices.SortStableFunc(b.accounts, func(x, y *account[P]) int { return cmp.Compare(x.Tier, y.Tier) })
	if len(old) > 0 {
		b.takeBack(b.askedOf(func(a *account[P]) bool { return old[a.Peer] == a }))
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
		b.takeBack(b.askedOf(func(other *account[P]) bool { return other == a }))
		a.window, a.restUntil = minWindow, now.Add(silentFor)
	}
	b.asked = slices.DeleteFunc(b.asked, func(row *blobRow[P]) bool {
		if a := row.of; a != nil && (row.by != a.Relay || a.relayed() && now.Sub(row.remindedAt) >= askAgainAfter+2*a.RoundTrip) {
			row.remindedAt, row.by = now, a.Relay
			request(&r.Blobs, Request[P]{To: a.Peer, Urgency: row.askedAs}, row.ID)
		}
		row.listed = row.of != nil
		return !row.listed
	})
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
	// A relay is silent while it waits for its own copy. Every reader who then went to a host would cost that a copy more.
	silent := a.Received-a.checked < trickleBytes && (!a.relayed() || a.owes[Read] > 0)
	if a.checked, a.checkedAt = a.Received, now; a.load(Live) == 0 && b.othersFillLink(now, a) {
		a.since = b.cameAt
		return false
	}
	return now.Sub(a.since) >= busyFor || silent && now.Sub(a.since) >= patience
}

// othersFillLink reports whether blobs keep coming from other peers. What a silent one has sent may then
// be queued behind them on this node's own link, and asking elsewhere would bring it twice and no sooner.
func (b *blobRows[P]) othersFillLink(now time.Time, a *account[P]) bool {
	waited := now.Sub(b.cameAt)
	return waited < silentFor || waited < busyFor && slices.ContainsFunc(b.accounts, func(other *account[P]) bool { return other != a && other.owed() > 0 })
}
