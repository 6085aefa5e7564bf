package replicate

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/archive"
	"harborline/internal/sync/digest"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
)

// archiver keeps the archive in step with memory. It writes only in Sweep, outside the lock, and in this order:
//
//  1. The store makes durable what a record is to speak of.
//  2. The archive takes the change.
//  3. Entries leave memory, or the store erases what no record speaks of any more.
type archiver struct {
	node *Node
	// file is nil if everything stays in memory.
	file   *archive.Archive
	batch  int
	blocks digest.Cache
	loaded loaded
	// listed keeps loaded the last page of history that was listed, until the next. amends counts the changes to records.
	listed []*entry
	amends uint64
	// pruneAt is when to give back memory again.
	pruneAt time.Time
	// found has the latest answers to searches by ID, which often come twice.
	found map[[32]byte][]archive.Record
	tombs openTombs
	// scopes and shelves are by their numbers in the archive. Records with any other number are on their way out.
	scopes               map[uint64]*scope
	shelves              map[uint64]*shelf
	lastScope, lastShelf uint64
	// err is set once the archive has failed to give back what it was given.
	err error
	// inherited is set if the start found a file.
	inherited bool

	// news counts the versions that may have become fit to archive since the last round began, and inMemory the items that it left.
	news, inMemory int
	round          round
	arrears        arrears
	// resting counts the items that rounds have passed over until restedAt.
	resting  int
	restedAt time.Time
	// retryAt is when to go on after a round that could not.
	retryAt time.Time

	// amended differ from their records. kept has those, and the damaged ones.
	amended []*entry
	kept    map[*entry]bool
	cuts    []cut
	lost    []archive.Scope
	// untidy is set while the archive has records to purge or bytes to overwrite, and purged waits for the former.
	untidy bool
	// owesScrub is set from the erasing of something that a person wanted gone, until no free page can have a trace of it.
	owesScrub bool
	purged    []func()
}

// round is a pass over every scope's items.
type round struct {
	scopes []*scope
	next   uint64
}

// open reads what the archive has for a start, by space.
func (a *archiver) open() (store.Skip, map[authority.SpaceID][]*storedPast, error) {
	cfg := &a.node.cfg
	if a.file, a.batch = cfg.Archive, cmp.Or(cfg.ArchiveBatch, a.fullBatch()); a.file == nil {
		return nil, nil, nil
	}
	found, err := a.file.Load(cfg.Store)
	if found.Discarded != nil {
		cfg.Log.Warn("the index of old versions is being made again", "reason", found.Discarded)
	}
	a.lastScope, a.lastShelf, a.untidy = found.LastScope, found.LastShelf, a.file.Purging() || a.file.Unscrubbed()
	a.owesScrub, a.inherited = a.untidy, found.Skip != nil
	bySpace, byNumber := map[authority.SpaceID][]*storedPast{}, map[uint64]*storedPast{}
	for _, summary := range found.Scopes {
		p := &storedPast{Scope: summary, blocks: found.Blocks[summary.Number]}
		bySpace[summary.Space], byNumber[summary.Number] = append(bySpace[summary.Space], p), p
	}
	for _, summary := range found.Shelves {
		byNumber[summary.Scope].shelves = append(byNumber[summary.Scope].shelves, summary)
	}
	return found.Skip, bySpace, err
}

func (a *archiver) fullBatch() int {
	if a.node.cfg.Community {
		return archiveBatch
	}
	return deviceArchiveBatch
}

// check stops the node if the archive could not be read, since it no longer knows what it holds. The next start reads the whole store.
func (a *archiver) check(err error) {
	n := a.node
	if err == nil || a.err != nil || n.closed {
		return
	}
	a.err, n.closed = err, true
	n.cfg.Log.Error("the index of old versions cannot be read, and will be made again", "error", errors.Join(err, a.file.Discard()))
	n.progress.fire()
	if n.cfg.MustRestart != nil && !n.opening {
		n.cfg.MustRestart()
	}
}

// tick gives back memory after a burst of use.
func (a *archiver) tick() {
	if now := a.node.now; a.file != nil && !now.Before(a.pruneAt) {
		a.pruneAt = now.Add(pruneEvery)
		a.found, a.tombs = nil, nil
		a.loaded.pruneSome()
		a.file.Tick()
	}
	if a.resting > 0 && a.node.reached(a.restedAt) {
		a.news, a.inMemory, a.resting = a.news+a.resting, max(0, a.inMemory-a.resting), 0
	}
}

func (a *archiver) mayGoOn() bool {
	return (len(a.round.scopes) > 0 || a.news >= max(a.batch, a.inMemory/4, a.firstRound())) && !a.node.now.Before(a.retryAt)
}

// firstRound returns how much news it takes to begin an archive.
func (a *archiver) firstRound() int {
	if len(a.scopes) > 0 {
		return 0
	}
	return cmp.Or(a.node.cfg.ArchiveBatch, archiveBatch)
}

// postpone begins the round again later.
func (a *archiver) postpone() {
	a.round, a.news, a.inMemory, a.retryAt = round{}, a.batch, 0, a.node.now.Add(archiveRetry)
}

// wanted reports whether Sweep has work to do here.
func (a *archiver) wanted() bool {
	return a.file != nil && a.err == nil && (a.mayGoOn() || a.mustRelease())
}

func (a *archiver) mustRelease() bool {
	return a.untidy || len(a.cuts)+len(a.lost) > 0 || len(a.amended) >= a.batch
}

func (a *archiver) amend(e *entry) {
	if !e.amended {
		e.amended, a.amended = true, append(a.amended, e)
	}
	put(&a.kept, e, true)
}

func (a *archiver) lose(sc *scope) {
	delete(a.scopes, sc.past.Number)
	a.lost = append(a.lost, sc.past.Scope)
}

// update is one transaction of the archive's, and what it takes to follow it up.
type update struct {
	changes []*archive.Change
	byScope map[*scope]*archive.Change
	// added has the entry of each record that is added, and where to read it.
	added map[*archive.Change][]location
	// weight counts those, with their ghosts.
	weight int
}

func (u *update) change(sc *scope) *archive.Change {
	c := u.byScope[sc]
	if c == nil {
		c = &archive.Change{Scope: sc.past.Scope, Shelves: map[uint64]archive.Shelf{}, InMemory: map[uint64][]digest.Member{}}
		u.changes = append(u.changes, c)
		put(&u.byScope, sc, c)
	}
	return c
}

func (u *update) touchBlock(sc *scope, number uint64) {
	if c := u.change(sc); c.InMemory[number] == nil {
		c.InMemory[number] = sc.main.digest.InMemory(number)
	}
}

// grow archives a batch of items, if a round is due or under way, and returns their weight.
func (a *archiver) grow() int {
	n := a.node
	n.lock()
	due := a.wanted() && len(a.cuts)+len(a.lost) == 0 && a.mayGoOn()
	n.unlock()
	if !due {
		return 0
	}
	mayGrow := a.file.MayGrow()
	var u update
	n.lock()
	if !mayGrow {
		a.postpone()
	} else if len(a.cuts)+len(a.lost) == 0 { // A shelf's old records go before it gets new ones.
		a.choose(&u)
	}
	n.unlock()
	if len(u.changes) == 0 {
		return 0
	}
	err := a.readBlobIDs(&u)
	if err == nil {
		_, err = n.cfg.Store.Commit() // 1
	}
	if err == nil {
		err = a.file.Apply(u.changes) // 2
	}
	n.lock()
	var hashes map[*archive.Change]*hashIndex
	if err != nil {
		a.failed(err)
		a.postpone()
		n.disk.wantSync() // The store may now refuse writes until a commit succeeds.
	} else {
		a.applied(&u) // 3
		for sc, c := range u.byScope {
			put(&hashes, c, sc.hashes)
		}
	}
	n.unlock()
	for c, x := range hashes {
		x.forget(c.Add)
	}
	return u.weight
}

func (a *archiver) failed(err error) {
	if errors.Is(err, archive.ErrDamaged) {
		a.check(err)
	} else {
		a.node.cfg.Log.Warn("could not write the index of old versions", "error", err)
	}
}

// choose goes on with the round, for a batch of items or a page of looking.
func (a *archiver) choose(u *update) {
	r := &a.round
	if len(r.scopes) == 0 {
		a.news, a.inMemory, a.resting, a.batch = 0, 0, 0, min(max(a.batch, a.node.stats.Items/32), a.fullBatch())
		for _, s := range a.node.order {
			r.scopes = append(r.scopes, s.scopes...)
		}
	}
	c := choice{chosen: map[*entry]bool{}}
	for ; len(r.scopes) > 0 && c.work < scanPage; c.work++ {
		sc := r.scopes[0]
		for _, e := range from(sc.entries, r.next) {
			if u.weight >= a.batch || c.work >= scanPage {
				r.next = e.seq
				return
			}
			c.work++
			a.consider(u, e, &c)
		}
		r.scopes, r.next = r.scopes[1:], 0
	}
}

// consider adds an item to an update, if it may be archived now.
func (a *archiver) consider(u *update, e *entry, c *choice) {
	n := a.node
	var list []*entry
	switch {
	case e.archived || c.chosen[e]:
		return
	case e.doc != nil && e.doc.restsUntil > n.now.Sub(n.born):
		a.resting, a.restedAt = a.resting+1, later(a.restedAt, n.born.Add(e.doc.restsUntil))
	case e.seq+uint64(a.batch/recentShare) <= e.scope.seq:
		list = c.group(e)
	}
	if list != nil {
		e.scope.s.arrivals.keepDate(e)
		a.add(u, list, c.chosen)
	} else if a.inMemory++; e.unplaced() && c.isQuiet(e.doc) {
		u.note(e.doc.tombs)
	}
}

// readBlobIDs gets from the store what fetching by hash needs. An item that is damaged keeps the update from happening.
func (a *archiver) readBlobIDs(u *update) error {
	for _, c := range u.changes {
		refs := make([]store.Ref, len(c.Add))
		for i := range c.Add {
			refs[i] = c.Add[i].Ref
		}
		var run [][]byte
		for i, at := range u.added[c] {
			r := &c.Add[i]
			if len(run) == 0 && r.Size <= maxRunItem {
				run, _ = a.node.cfg.Store.ReadRun(refs[i:]) // Reading it alone then says what is wrong.
			}
			var it *item.Item
			var err error
			if len(run) > 0 && len(run[0]) >= at.rawSize {
				it, err = a.node.Reader.parse(at, run[0][:at.rawSize])
			} else {
				it, err = a.node.Reader.readItem(at)
			}
			if run = run[min(1, len(run)):]; err != nil {
				return err
			}
			describeBlobs(r, it)
		}
	}
	return nil
}

// applied brings memory in line with an update that is durable. Anything may have happened while it was written.
func (a *archiver) applied(u *update) {
	defer func() { a.found = nil }()
	for _, c := range u.changes {
		sc := a.scopes[c.Scope.Number]
		if sc == nil {
			continue
		}
		past := sc.past
		past.FirstSeq, past.LastSeq, past.LastRank = c.Scope.FirstSeq, c.Scope.LastSeq, c.Scope.LastRank
		a.keepUnfit(u, c)
		var staying map[item.ID]bool
		for i, at := range u.added[c] {
			if sh := a.shelves[c.Add[i].Shelf]; sh != nil && sh.unwritten == 0 {
				at.entry.archive(&c.Add[i])
			} else {
				put(&staying, at.entry.id, true)
			}
		}
		for number, summary := range c.Shelves {
			sh := a.shelves[number]
			if sh == nil || sh.unwritten > 0 {
				continue
			}
			if sh.Shelf, sh.changes = summary, sh.changes+1; sh.Holds == archive.Content {
				d := sh.doc
				d.versions, d.blobs.parts = withoutArchived(d.versions, past.lastLeft), withoutArchived(d.blobs.parts, past.lastLeft)
			}
		}
		if slices.ContainsFunc(c.Add, func(r archive.Record) bool { return !r.Kind.OfDocument() }) {
			sc.keysAndNotes = withoutArchived(sc.keysAndNotes, past.lastLeft)
		}
		for _, number := range slices.Sorted(maps.Keys(c.Blocks)) {
			b := c.Blocks[number]
			past.spans[number] = span{b.FirstSeq, b.LastSeq}
			sc.main.digest.Written(b.Block.Block, slices.DeleteFunc(b.Gained, func(m digest.Member) bool { return staying[m.ID] }), b.Lost)
		}
		if 4*past.left > len(sc.entries)-len(from(sc.entries, past.lastLeft)) {
			sc.tidy()
		}
		sc.s.shrinkItems()
	}
}

// keepUnfit takes back what has been added to the shelves of documents that have changed for the worse meanwhile.
func (a *archiver) keepUnfit(u *update, c *archive.Change) {
	var now choice
	for i, at := range u.added[c] {
		e, sh := at.entry, a.shelves[c.Add[i].Shelf]
		if sh != nil && sh.unwritten == 0 && sh.doc != nil && (e.erased || e.kind == item.Version && !e.builtOn || !now.isQuiet(sh.doc)) {
			sh.cutBack(nil)
		}
	}
}

// shrinkItems replaces the map once it is mostly empty, since a map never gives back its room.
func (s *space) shrinkItems() {
	if len(s.items) < s.mostItems/64 {
		items := make(map[item.ID]*entry, len(s.items))
		maps.Copy(items, s.items)
		s.items, s.mostItems = items, 0
	}
}

// release makes the archive ready for some removals, which may be none: afterwards no record speaks of their entries.
// It returns them with more of a lost scope's. The store is durable up to a Ref.
func (a *archiver) release(list []removal, durable store.Ref) ([]removal, error) {
	if a.file == nil {
		return list, nil
	}
	err := a.writeChanges(durable)
	a.owesScrub = a.owesScrub || a.file.Purging() || slices.ContainsFunc(list, func(e removal) bool { return e.secret })
	if err == nil && a.owesScrub && !a.file.Purging() {
		if a.file.Unscrubbed() {
			err = a.file.Scrub()
		}
		a.owesScrub = err != nil
	}
	if err == nil {
		list, err = a.purge(list)
	}
	n := a.node
	n.lock()
	defer n.unlock()
	if err != nil {
		a.failed(err)
	}
	if err != nil && a.err == nil && (len(list) > 0 || a.file.Purging()) && !a.file.Abandoned() {
		// Erasing is how a full disk is cured, so it cannot wait for room.
		n.cfg.Log.Warn("giving up the index of old versions until the next start", "error", errors.Join(err, a.file.Abandon()))
	}
	a.untidy = a.file.Purging() || a.owesScrub && a.file.Unscrubbed() || len(a.purged) > 0
	return list, cmp.Or(err, a.err)
}

// purge adds a batch of a lost scope's entries to some removals. Whoever waits for such a scope hears after the last.
func (a *archiver) purge(list []removal) ([]removal, error) {
	if !a.file.Purging() {
		for _, done := range a.purged {
			list = append(list, removal{done: done})
		}
		a.purged = nil
		return list, nil
	}
	refs, err := a.file.Purge(a.batch)
	for i := range list {
		if e := &list[i]; e.lost && e.done != nil {
			a.purged, e.done = append(a.purged, e.done), nil
		}
	}
	return append(list, removal{refs: refs, lost: true}), err
}

var errNotDurable = errors.New("the store has yet to take an entry that replaces another")

// writeChanges stores all that has been lost, recalled or amended so far, a batch at a time.
func (a *archiver) writeChanges(durable store.Ref) error {
	n := a.node
	n.lock()
	defer n.unlock()
	for amends := len(a.amended); a.err == nil && len(a.lost)+len(a.cuts)+amends > 0; {
		var u update
		lost, cuts, amended := len(a.lost), 0, slices.Clone(a.amended[:min(amends, a.batch)])
		for _, summary := range a.lost {
			u.changes = append(u.changes, &archive.Change{Scope: summary, Lost: true})
		}
		for items := 0; cuts < len(a.cuts) && items < a.batch; cuts++ {
			if next := a.cuts[cuts]; a.scopes[next.shelf.Scope] != nil {
				c := u.change(next.shelf.scope)
				c.Cuts, items = append(c.Cuts, archive.Cut{Shelf: next.shelf.Number, Keep: next.keep}), items+next.items
				for _, number := range slices.Sorted(maps.Keys(next.blocks)) {
					u.touchBlock(next.shelf.scope, number)
				}
			}
		}
		var last store.Ref
		for _, e := range amended {
			if e.amended = false; e.archived && !e.erased {
				c := u.change(e.scope)
				c.Amend, last = append(c.Amend, e.amendment()), max(last, e.ref, e.apart)
			}
		}
		n.unlock()
		if last > durable {
			durable, _ = n.cfg.Store.Commit() // 1
		}
		err := errNotDurable
		if last <= durable || a.file.Abandoned() {
			err = a.file.Apply(u.changes) // 2
		}
		n.lock()
		if err != nil {
			for _, e := range amended {
				e.amended = true
			}
			return err
		}
		for _, written := range a.cuts[:cuts] {
			written.shelf.unwritten--
		}
		a.lost, a.cuts = slices.Delete(a.lost, 0, lost), slices.Delete(a.cuts, 0, cuts)
		a.amended, amends = slices.Delete(a.amended, 0, len(amended)), amends-len(amended)
		if a.file.Abandoned() {
			continue
		}
		for _, e := range amended {
			if a.amends++; !e.amended && !e.damaged {
				delete(a.kept, e)
			}
		}
		a.applied(&u)
	}
	return nil
}
