package replicate

import (
	"slices"
	"time"

	"harborline/internal/base/collect"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/protocol"
)

// A host that has a long backlog for a device first says what exists now, and keeps that up to date until the
// backlog has gone. This file is the host's side of that preview, and previewed.go is the device's.

// previewStage is what a preview sends when nothing is more urgent.
type previewStage uint8

const (
	// sendingKeys sends the items that belong to no document, but for thinnings, which can be long and change no head, and old keys.
	sendingKeys previewStage = iota
	listingDocuments
	sendingOldKeys
	sendingThinnings
	sendingTombs
	sendingHistory
)

// previewer sends one scope's preview on one channel, as part of a shortfall.
type previewer struct {
	channel *channel
	lacks   *shortfall
	stage   previewStage
	// begun is set once the device has been told that a list follows, and complete once it has been told that it has it all.
	begun, complete bool
	// nextKey is a seq, and nextDocument a place among the scope's documents.
	nextKey      uint64
	nextDocument int
	old          oldKeys
	// tombs are the archived thinnings that have yet to be sent.
	tombs history.TombScan
	// changed are the documents to describe again.
	changed   []*history.Document
	isChanged map[*history.Document]bool
	// owedSince is when the oldest change came that has yet to be queued, and queuedSince the oldest that is in the lane.
	owedSince, queuedSince time.Time
	// asked are the histories that go first, in turn. whole has those that have gone.
	asked []askedHistory
	whole map[*history.Document]bool
}

// askedHistory is a document whose items are being sent, from a seq on.
type askedHistory struct {
	doc  *history.Document
	next uint64
	scan history.HistoryScan
	// tombs go first, once begun is set.
	tombs history.TombScan
	begun bool
}

// worthPreviewing reports whether a device would know what exists much sooner from a preview than from the backlog.
// Published copies are left out, since publishing and withdrawing must see them all.
func (b *backlog) worthPreviewing(f *shortfall) bool {
	c, sc := b.channel, f.set.In
	s := c.space
	switch {
	case !s.host || c.host || c.follower.behind() || c.mode != protocol.Full || sc.ID == s.id.Public() || len(sc.Documents) > maxPreviewed:
		return false
	case f.sorted == nil:
		return f.set.Digest.Len() > 2*len(sc.Documents)
	case b.quick(f):
		return false
	}
	var all, heads int
	old := f.oldKeysOf(c.link.peer)
	for _, e := range f.sorted {
		if e.Doc == nil && !thins(e) && !old.has(e) {
			continue
		}
		if all += e.ListedSize(); e.Doc != nil && slices.Contains(e.Doc.Heads, e) {
			heads += e.ListedSize()
		}
	}
	return all > max(2*heads, previewAbove) || s.n.cfg.AlwaysPreview && all > 0
}

// preview begins a shortfall's preview, or begins it again.
func (b *backlog) preview(f *shortfall) {
	if f.preview == nil && f.newFrom > 0 { // What was pushed meanwhile may have come before its history, and been dropped.
		for _, e := range history.From(f.set.In.Entries, max(f.newFrom, f.next)) {
			if e.Doc != nil && e.Signer.Device != b.channel.link.peer {
				f.addLate(e)
			}
		}
	}
	f.preview, f.large = &previewer{channel: b.channel, lacks: f, old: f.oldKeysOf(b.channel.link.peer), owedSince: b.channel.link.n.now}, true
}

// inherit follows a comparison that ended while the preview was under way, and may have found more keys missing.
func (p *previewer) inherit(f *shortfall) {
	p.lacks, f.preview, f.large = f, p, true
	p.stage, p.nextKey, p.old = sendingKeys, 0, f.oldKeysOf(p.channel.link.peer)
}

func (b *backlog) previewOf(sc *history.Scope) *previewer {
	for _, f := range b.shortfalls {
		if f.set == sc.Main {
			return f.preview
		}
	}
	return nil
}

// urgent reports whether it has something to send that a person may be waiting for.
func (p *previewer) urgent() bool { return !p.complete || len(p.changed)+len(p.asked) > 0 }

// late reports whether the device has been waiting since some time for word of a change.
func (p *previewer) late(since time.Time) bool {
	oldest := pace.Earlier(p.owedSince, p.queuedSince)
	return !oldest.IsZero() && !oldest.After(since)
}

func (p *previewer) noteChange(d *history.Document) {
	if !p.isChanged[d] {
		collect.Put(&p.isChanged, d, true)
		p.changed, p.owedSince = append(p.changed, d), pace.Earlier(p.owedSince, p.channel.link.n.now)
		p.channel.wake()
	}
}

// offer deals with a new item that the device lacks. One that builds on history which has yet to go follows that history.
func (p *previewer) offer(e *history.Entry, m *protocol.Item) {
	f := p.lacks
	if e.Doc == nil || p.whole[e.Doc] && m.Flags&protocol.Bulk == 0 || e.Seq < f.next {
		p.channel.queue.push(e, m)
		return
	}
	delete(p.whole, e.Doc)
	f.addLate(e)
	p.noteChange(e.Doc)
}

// addLate adds an item that is newer than the comparison.
func (f *shortfall) addLate(e *history.Entry) {
	if !f.named[e] && f.sorted != nil {
		f.sorted = append(f.sorted, e)
	}
	collect.Put(&f.named, e, true)
	delete(f.underWay, e)
}

// queue puts the next page in the lane, and reports whether it is the turn of history instead.
func (p *previewer) queue() (isHistory bool) {
	if !p.begun {
		p.begun = true
		p.send(protocol.Preview{First: true})
	}
	switch {
	case p.stage == sendingKeys:
		p.queueKeys(func(e *history.Entry) bool { return !thins(e) && !p.old.has(e) })
	case len(p.changed) > 0 && p.complete:
		p.queueChanges()
		p.queueAsked() // Or a steady stream of writes would hold it up.
	case len(p.asked) > 0 && len(p.old.unsent) == 0:
		p.queueAsked()
	case p.stage == listingDocuments:
		p.queueList()
	case !p.complete:
		p.queueChanges()
	case p.stage == sendingOldKeys:
		if p.queueOldKeys(); len(p.old.unsent) == 0 {
			p.stage++
		}
	case p.stage == sendingThinnings:
		p.queueKeys(thins)
		p.tombs = history.ScanTombs(p.lacks.set.In.Documents)
	case p.stage == sendingTombs:
		if p.queueOrders(p.tombs.Next()); len(p.tombs.Docs) == 0 {
			p.stage++
		}
	default:
		return true
	}
	return false
}

func thins(e *history.Entry) bool {
	return e.Kind == item.Erasure && (e.Archived || e.Scope.Erasures.Orders[e.ID].Extent == item.Thinned)
}

func (p *previewer) send(m protocol.Preview) {
	set := p.lacks.set
	m.Scope, m.Round = set.Scope, p.channel.compare.sets[set.Slot].round
	p.channel.send(bulkLane, &m)
}

// queueKeys queues a page of the wanted items that belong to no document, and after the last goes on to the next stage.
func (p *previewer) queueKeys(wanted func(*history.Entry) bool) {
	rest := history.From(p.lacks.set.In.KeysAndNotes, p.nextKey)
	page, seen := p.lacks.takeAhead(rest, wanted)
	for _, e := range page {
		p.lacks.markSent(e.ID)
	}
	if p.channel.backlog.queuePage(p.lacks, page, false); seen < len(rest) {
		p.nextKey = rest[seen].Seq
	} else {
		p.stage, p.nextKey = p.stage+1, 0
	}
}

// queueOldKeys queues a page of the old epochs. The notes under them go with the history.
func (p *previewer) queueOldKeys() {
	page, seen := p.lacks.takeAhead(p.old.unsent, func(*history.Entry) bool { return true })
	for _, e := range page {
		p.lacks.markSent(e.ID)
	}
	p.old.unsent = p.old.unsent[seen:]
	p.channel.backlog.queuePage(p.lacks, page, true)
}

// queueList describes a page of the documents of which the device lacks a head.
func (p *previewer) queueList() {
	f, docs := p.lacks, p.lacks.set.In.Documents
	var page describing
	for work := 0; p.nextDocument < len(docs) && !page.full() && work < pace.ScanPage; p.nextDocument++ {
		d := docs[p.nextDocument]
		if work += len(d.Heads) * f.cost(); !p.isChanged[d] && slices.ContainsFunc(d.Heads, f.owes) {
			p.describe(&page, d)
		}
	}
	if p.nextDocument >= len(docs) {
		p.stage++
	}
	if len(page.documents) > 0 {
		p.send(protocol.Preview{Documents: page.documents})
	}
}

func (p *previewer) queueChanges() {
	var page describing
	for ; len(p.changed) > 0 && !page.full(); p.changed = p.changed[1:] {
		delete(p.isChanged, p.changed[0])
		p.describe(&page, p.changed[0])
	}
	m := protocol.Preview{Documents: page.documents}
	if p.queuedSince = p.owedSince; len(p.changed) == 0 {
		m.Complete, p.complete, p.owedSince = !p.complete, true, time.Time{}
	}
	p.send(m)
}

// describing is a Preview that is being filled.
type describing struct {
	documents []protocol.Previewed
	bytes     int
}

func (page *describing) full() bool {
	return page.bytes >= previewPage || len(page.documents) == protocol.MaxIDs
}

// describe adds a document to a page, and queues its heads unless they have gone with its history.
func (p *previewer) describe(page *describing, d *history.Document) {
	heads, about := d.Heads[:min(len(d.Heads), protocol.MaxPreviewedHeads)], describeDocument(d)
	page.documents = append(page.documents, protocol.Previewed{Resource: d.ID, Heads: history.IDs(heads), Disputed: about.Disputed[:min(len(about.Disputed), protocol.MaxPreviewedHeads)],
		Versions: uint32(about.Versions), SetAside: uint32(about.SetAside), Whole: p.whole[d]})
	if p.whole[d] {
		return
	}
	for _, e := range heads {
		o := &outgoing{entry: e, flags: protocol.Ahead | protocol.Bulk}
		if e.WorthListing() {
			o.flags |= protocol.Bare
		}
		page.bytes += o.size()
		p.channel.queue.add(bulkLane, o)
	}
}

// queueAsked queues a page of the first history that was asked for, which then goes to the back.
func (p *previewer) queueAsked() {
	if len(p.asked) == 0 {
		return
	} else if len(p.old.unsent) > 0 { // A history may be under any of them.
		p.queueOldKeys()
		return
	}
	f, ask := p.lacks, p.asked[0]
	p.asked = p.asked[1:]
	if !ask.begun {
		ask.begun, ask.tombs = true, history.ScanTombs([]*history.Document{ask.doc})
		p.queueOrders(ask.doc.Orders)
	}
	if p.queueOrders(ask.tombs.Next()); len(ask.tombs.Docs) > 0 {
		p.asked = append(p.asked, ask)
		return
	}
	next, rest := ask.scan.EntriesFrom(ask.doc, max(ask.next, f.next))
	page, seen := f.takeAhead(next, func(*history.Entry) bool { return true })
	if p.channel.backlog.queuePage(f, page, false); seen < len(next) {
		rest = next[seen].Seq
	}
	if ask.next = rest; rest != 0 {
		p.asked = append(p.asked, ask)
		return
	}
	f.markSent(ask.doc.ID)
	collect.Put(&p.whole, ask.doc, true)
	var last describing
	p.describe(&last, ask.doc)
	p.send(protocol.Preview{Documents: last.documents})
}

// queueOrders queues some erasures, without which a document's versions could not be placed, and their reports.
func (p *previewer) queueOrders(orders []*history.Order) {
	var page []*history.Entry
	for _, o := range orders {
		for _, e := range append([]*history.Entry{o.Entry}, o.Reports()...) {
			if p.lacks.owes(e) {
				page = append(page, e)
				delete(p.lacks.named, e)
				p.lacks.markSent(e.ID)
			}
		}
	}
	slices.SortFunc(page, history.BySeq)
	p.channel.backlog.queuePage(p.lacks, page, false)
}

func (b *backlog) onWantPreview(m *protocol.WantPreview) {
	c := b.channel
	set := c.compare.sharedSet(protocol.Set{Scope: m.Scope})
	if set == nil {
		return
	}
	c.compare.sets[set.Slot].round = m.Round
	if p := b.previewOf(set.In); p != nil {
		b.preview(p.lacks)
		c.wake()
	}
}

// previewed returns a document that the other end may hold, and the preview of its scope if there is one.
func (b *backlog) previewed(resource item.ResourceID) (*history.Document, *previewer) {
	if d := b.channel.space.Documents[resource]; d != nil && b.channel.shares(d.Scope.Main) {
		return d, b.previewOf(d.Scope)
	}
	return nil, nil
}

func (b *backlog) onWantHistory(m *protocol.WantHistory) {
	d, p := b.previewed(m.Resource)
	if p != nil && len(p.asked) < maxAskedHistories && !slices.ContainsFunc(p.asked, func(ask askedHistory) bool { return ask.doc == d }) {
		p.asked = append(p.asked, askedHistory{doc: d})
		b.channel.wake()
	}
}

func (b *backlog) onWantAhead(m *protocol.WantAhead) {
	c := b.channel
	d, p := b.previewed(m.Resource)
	if p == nil || c.queue.length(storedLane) >= maxQueuedLive {
		return
	}
	var list []*history.Entry
	erased := map[item.ID]bool{}
	for _, id := range m.IDs {
		if e := d.Find(id); e != nil && !e.Erased {
			list = append(list, e)
		} else {
			erased[id] = true
		}
	}
	if len(erased) > 0 {
		for id := range erased {
			list = append(list, d.Scope.Load(d.SalvageOf(id), nil)...)
		}
		for origin, copies := range d.Salvaged {
			if i := slices.IndexFunc(copies, func(at history.BlobAt) bool { return !at.Carrier.Erased }); erased[origin.Item] && i >= 0 {
				list = append(list, copies[i].Carrier)
			}
		}
	}
	slices.SortFunc(list, history.BySeq)
	for _, e := range slices.Compact(list) {
		c.queue.add(storedLane, &outgoing{entry: e, flags: protocol.Ahead})
	}
}

// ahead reports whether a queued item belongs to a preview, so that the other end will still lack it.
func (o *outgoing) ahead() bool { return o.flags&protocol.Ahead != 0 }
