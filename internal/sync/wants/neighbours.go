package wants

import (
	"slices"
	"time"
)

// A neighbour is a colleague's device that sends some of the backlog, beside the hosts. It may lack any of it, and be slow.
// So it is asked for nothing that anyone waits for, and the hosts take over what it owes once they have nothing else to send.

// borrow fills a neighbour's window from what the hosts have left at the front of the backlog.
func (b *blobRows[P]) borrow(now time.Time, a *account[P], r *Ready[P]) {
	for _, urgency := range [...]Urgency{Current, Backlog} {
		queue := b.queues[urgency]
		for _, row := range queue[:min(len(queue), borrowAhead)] {
			if b.open >= maxAsked || !b.hasRoom(a, urgency) {
				return
			}
			if b.byID[row.ID] == row && row.of == nil && row.urgency == urgency && !row.recalled && a.offers(now, row) {
				b.ask(now, row, a, false, r)
			}
		}
	}
}

// recall takes back from the neighbours what has become urgent, and what an idle host would send sooner.
func (b *blobRows[P]) recall(now time.Time, r *Ready[P]) {
	if !slices.ContainsFunc(b.accounts, func(a *account[P]) bool { return a.Neighbour && a.owed() > 0 }) {
		return
	}
	ending := len(b.queues[Backlog])+len(b.queues[Current]) == 0
	late := slices.DeleteFunc(b.askedOf(func(a *account[P]) bool { return a.Neighbour }), func(row *blobRow[P]) bool {
		idle := func(a *account[P]) bool { return !a.Neighbour && a.owed() == 0 && a.offers(now, row) }
		return row.urgency < Live && (!ending || now.Sub(row.askedAt) < windowTime || !slices.ContainsFunc(b.accounts, idle))
	})
	for _, row := range late {
		row.recalled = true
		request(&r.Recalled, Request[P]{To: row.of.Peer}, row.ID)
	}
	b.takeBack(late)
}

// noteRefusal leaves a neighbour alone for a while once it has refused much in a row. It is probably as far behind.
func (a *account[P]) noteRefusal(now time.Time) {
	if a.refusals++; a.Neighbour && a.refusals >= refusalsInARow {
		a.refusals, a.restUntil = 0, now.Add(askAgainAfter)
	}
}
