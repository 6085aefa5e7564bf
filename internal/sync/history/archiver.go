package history

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/sync/archive"
	"harborline/internal/sync/digest"
	"harborline/internal/sync/item"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/store"
)

// Archiver keeps the archive in step with memory. It writes only in Sweep, outside the lock, and in this order:
//
//  1. The store makes durable what a record is to speak of.
//  2. The archive takes the change.
//  3. Entries leave memory, or the store erases what no record speaks of any more.
type Archiver struct {
	node *Node
	// file is nil if everything stays in memory.
	file   ArchiveFile
	batch  int
	blocks digest.Cache
	loaded loaded
	// listed keeps loaded the last page of history that was listed, until the next. amends counts the changes to records.
	listed []*Entry
	amends uint64
	// pruneAt is when to give back memory again.
	pruneAt time.Time
	// found has the latest answers to searches by ID, which often come twice.
	found map[[32]byte][]archive.Record
	tombs openTombs
	// scopes and shelves are by their numbers in the archive. Records with any other number are on their way out.
	scopes               map[uint64]*Scope
	shelves              map[uint64]*Shelf
	lastScope, lastShelf uint64
	// Err is set once the archive has failed to give back what it was given.
	Err error
	// Inherited is set if the start found a file.
	Inherited bool

	// News counts the versions that may have become fit to archive since the last round began, and inMemory the items that it left.
	News, inMemory int
	round          round
	Arrears        Arrears
	// resting counts the items that rounds have passed over until restedAt.
	resting  int
	restedAt time.Time
	// retryAt is when to go on after a round that could not.
	retryAt time.Time

	// amended differ from their records. kept has those, and the damaged ones.
	amended     []*Entry
	kept        map[*Entry]bool
	truncations []truncation
	lost        []archive.Scope
	// untidy is set while the archive has records to purge or bytes to overwrite, and purged waits for the former.
	untidy bool
	// owesScrub is set from the erasing of something that a person wanted gone, until no free page can have a trace of it.
	owesScrub bool
	purged    []func()
}

// round is a pass over every scope's items.
type round struct {
	scopes []*Scope
	next   uint64
}

// Resume takes what a start has found in the archive, and returns it by space.
func (a *Archiver) Resume(file ArchiveFile, found archive.Contents) map[authority.SpaceID][]*StoredPast {
	a.file = file
	a.lastScope, a.lastShelf, a.untidy = found.LastScope, found.LastShelf, a.file.Purging() || a.file.Unscrubbed()
	a.owesScrub, a.Inherited = a.untidy, found.Skip != nil
	bySpace, byNumber := map[authority.SpaceID][]*StoredPast{}, map[uint64]*StoredPast{}
	for _, summary := range found.Scopes {
		p := &StoredPast{Scope: summary, blocks: found.Blocks[summary.Number]}
		bySpace[summary.Space], byNumber[summary.Number] = append(bySpace[summary.Space], p), p
	}
	for _, summary := range found.Shelves {
		byNumber[summary.Scope].shelves = append(byNumber[summary.Scope].shelves, summary)
	}
	return bySpace
}

// fullBatch returns how many items a large node archives at a time.
func (a *Archiver) fullBatch() int {
	if a.node.cfg.Community {
		return archiveBatch
	}
	return deviceArchiveBatch
}

// Check stops the node if the archive could not be read, since it no longer knows what it holds. The next start reads the whole store.
func (a *Archiver) Check(err error) {
	n := a.node
	if err == nil || a.Err != nil || n.process.Closed() {
		return
	}
	a.Err = err
	n.process.Stop()
	n.cfg.Log.Error("the index of old versions cannot be read, and will be made again", "error", errors.Join(err, a.file.Discard()))
	n.process.Progressed()
	if n.cfg.MustRestart != nil && !n.process.Opening() {
		n.cfg.MustRestart()
	}
}

// Tick gives back memory after a burst of use.
func (a *Archiver) Tick() {
	if now := a.node.process.Now(); a.file != nil && !now.Before(a.pruneAt) {
		a.pruneAt = now.Add(pruneEvery)
		a.found, a.tombs = nil, nil
		a.loaded.pruneSome()
		a.file.Tick()
	}
	if a.resting > 0 && a.node.process.Reached(a.restedAt) {
		a.News, a.inMemory, a.resting = a.News+a.resting, max(0, a.inMemory-a.resting), 0
	}
}

func (a *Archiver) mayGoOn() bool {
	return (len(a.round.scopes) > 0 || a.News >= max(a.batch, a.inMemory/4, a.firstRound())) && !a.node.process.Now().Before(a.retryAt)
}

// firstRound returns how much news it takes to begin an archive.
func (a *Archiver) firstRound() int {
	if len(a.scopes) > 0 {
		return 0
	}
	return cmp.Or(a.node.cfg.ArchiveBatch, archiveBatch)
}

// postpone begins the round again later.
func (a *Archiver) postpone() {
	a.round, a.News, a.inMemory, a.retryAt = round{}, a.batch, 0, a.node.process.Now().Add(archiveRetry)
}

// Wanted reports whether Sweep has work to do here.
func (a *Archiver) Wanted() bool {
	return a.file != nil && a.Err == nil && (a.mayGoOn() || a.MustRelease())
}

// MustRelease reports whether the archive has to be brought up to date, whether or not anything is being removed.
func (a *Archiver) MustRelease() bool {
	return a.untidy || len(a.truncations)+len(a.lost) > 0 || len(a.amended) >= a.batch
}

func (a *Archiver) amend(e *Entry) {
	if !e.amended {
		e.amended, a.amended = true, append(a.amended, e)
	}
	collect.Put(&a.kept, e, true)
}

func (a *Archiver) lose(sc *Scope) {
	delete(a.scopes, sc.Past.Number)
	a.lost = append(a.lost, sc.Past.Scope)
}

// update is one transaction of the archive's, and what it takes to follow it up.
type update struct {
	changes []*archive.Change
	byScope map[*Scope]*archive.Change
	// added has the entry of each record that is added, and where to read it.
	added map[*archive.Change][]Location
	// weight counts those, with their ghosts.
	weight int
}

func (u *update) change(sc *Scope) *archive.Change {
	c := u.byScope[sc]
	if c == nil {
		c = &archive.Change{Scope: sc.Past.Scope, Shelves: map[uint64]archive.Shelf{}, InMemory: map[uint64][]digest.Member{}}
		u.changes = append(u.changes, c)
		collect.Put(&u.byScope, sc, c)
	}
	return c
}

func (u *update) touchBlock(sc *Scope, number uint64) {
	if c := u.change(sc); c.InMemory[number] == nil {
		c.InMemory[number] = sc.Main.Digest.InMemory(number)
	}
}

// Grow archives a batch of items, if a round is due or under way, and returns their weight.
func (a *Archiver) Grow() int {
	n := a.node
	n.process.Lock()
	due := a.Wanted() && len(a.truncations)+len(a.lost) == 0 && a.mayGoOn()
	n.process.Unlock()
	if !due {
		return 0
	}
	mayGrow := a.file.MayGrow()
	var u update
	n.process.Lock()
	if !mayGrow {
		a.postpone()
	} else if len(a.truncations)+len(a.lost) == 0 { // A shelf's old records go before it gets new ones.
		a.choose(&u)
	}
	n.process.Unlock()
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
	n.process.Lock()
	var hashes map[*archive.Change]*HashIndex
	if err != nil {
		a.failed(err)
		a.postpone()
		n.disk.WantSync() // The store may now refuse writes until a commit succeeds.
	} else {
		a.applied(&u) // 3
		for sc, c := range u.byScope {
			collect.Put(&hashes, c, sc.Hashes)
		}
	}
	n.process.Unlock()
	for c, x := range hashes {
		x.forget(c.Add)
	}
	return u.weight
}

func (a *Archiver) failed(err error) {
	if errors.Is(err, archive.ErrDamaged) {
		a.Check(err)
	} else {
		a.node.cfg.Log.Warn("could not write the index of old versions", "error", err)
	}
}

// choose goes on with the round, for a batch of items or a page of looking.
func (a *Archiver) choose(u *update) {
	r := &a.round
	if len(r.scopes) == 0 {
		a.News, a.inMemory, a.resting, a.batch = 0, 0, 0, min(max(a.batch, a.node.ItemCount/32), a.fullBatch())
		for _, s := range a.node.order {
			r.scopes = append(r.scopes, s.Scopes...)
		}
	}
	c := choice{chosen: map[*Entry]bool{}}
	for ; len(r.scopes) > 0 && c.work < pace.ScanPage; c.work++ {
		sc := r.scopes[0]
		for _, e := range From(sc.Entries, r.next) {
			if u.weight >= a.batch || c.work >= pace.ScanPage {
				r.next = e.Seq
				return
			}
			c.work++
			a.consider(u, e, &c)
		}
		r.scopes, r.next = r.scopes[1:], 0
	}
}

// consider adds an item to an update, if it may be archived now.
func (a *Archiver) consider(u *update, e *Entry, c *choice) {
	n := a.node
	var list []*Entry
	switch {
	case e.Archived || c.chosen[e]:
		return
	case e.Doc != nil && e.Doc.restsUntil > n.process.Now().Sub(n.born):
		a.resting, a.restedAt = a.resting+1, pace.Later(a.restedAt, n.born.Add(e.Doc.restsUntil))
	case e.Seq+uint64(a.batch/recentShare) <= e.Scope.Seq:
		list = c.group(e)
	}
	if list != nil {
		e.Scope.Space.Arrivals.keepDate(e)
		a.add(u, list, c.chosen)
	} else if a.inMemory++; e.unplaced() && c.isQuiet(e.Doc) {
		u.note(e.Doc.tombs)
	}
}

// readBlobIDs gets from the store what fetching by hash needs. An item that is damaged keeps the update from happening.
func (a *Archiver) readBlobIDs(u *update) error {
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
			if len(run) > 0 && len(run[0]) >= at.RawSize {
				it, err = a.node.disk.ParseItem(at, run[0][:at.RawSize])
			} else {
				it, err = a.node.disk.ReadItem(at)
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
func (a *Archiver) applied(u *update) {
	defer func() { a.found = nil }()
	for _, c := range u.changes {
		sc := a.scopes[c.Scope.Number]
		if sc == nil {
			continue
		}
		past := sc.Past
		past.FirstSeq, past.LastSeq, past.LastRank = c.Scope.FirstSeq, c.Scope.LastSeq, c.Scope.LastRank
		a.keepUnfit(u, c)
		var staying map[item.ID]bool
		for i, at := range u.added[c] {
			if sh := a.shelves[c.Add[i].Shelf]; sh != nil && sh.unwritten == 0 {
				at.Entry.archive(&c.Add[i])
			} else {
				collect.Put(&staying, at.Entry.ID, true)
			}
		}
		for number, summary := range c.Shelves {
			sh := a.shelves[number]
			if sh == nil || sh.unwritten > 0 {
				continue
			}
			if sh.Shelf, sh.changes = summary, sh.changes+1; sh.Holds == archive.Content {
				d := sh.doc
				d.Versions, d.Blobs.Parts = withoutArchived(d.Versions, past.lastLeft), withoutArchived(d.Blobs.Parts, past.lastLeft)
			}
		}
		if slices.ContainsFunc(c.Add, func(r archive.Record) bool { return !r.Kind.OfDocument() }) {
			sc.KeysAndNotes = withoutArchived(sc.KeysAndNotes, past.lastLeft)
		}
		for _, number := range slices.Sorted(maps.Keys(c.Blocks)) {
			b := c.Blocks[number]
			past.Spans[number] = Span{b.FirstSeq, b.LastSeq}
			sc.Main.Digest.Written(b.Block.Block, slices.DeleteFunc(b.Gained, func(m digest.Member) bool { return staying[m.ID] }), b.Lost)
		}
		if 4*past.left > len(sc.Entries)-len(From(sc.Entries, past.lastLeft)) {
			sc.tidy()
		}
		sc.Space.shrinkItems()
	}
}

// keepUnfit takes back what has been added to the shelves of documents that have changed for the worse meanwhile.
func (a *Archiver) keepUnfit(u *update, c *archive.Change) {
	var now choice
	for i, at := range u.added[c] {
		e, sh := at.Entry, a.shelves[c.Add[i].Shelf]
		if sh != nil && sh.unwritten == 0 && sh.doc != nil && (e.Erased || e.Kind == item.Version && !e.builtOn || !now.isQuiet(sh.doc)) {
			sh.truncate(nil)
		}
	}
}

// shrinkItems replaces the map once it is mostly empty, since a map never gives back its room.
func (s *Space) shrinkItems() {
	if len(s.Items) < s.mostItems/64 {
		items := make(map[item.ID]*Entry, len(s.Items))
		maps.Copy(items, s.Items)
		s.Items, s.mostItems = items, 0
	}
}

// Release makes the archive ready for some removals, which may be none: afterwards no record speaks of their entries.
// It returns them with more of a lost scope's. The store is durable up to a Ref.
func (a *Archiver) Release(list []Removal, durable store.Ref) ([]Removal, error) {
	if a.file == nil {
		return list, nil
	}
	err := a.writeChanges(durable)
	a.owesScrub = a.owesScrub || a.file.Purging() || slices.ContainsFunc(list, func(e Removal) bool { return e.secret })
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
	n.process.Lock()
	defer n.process.Unlock()
	if err != nil {
		a.failed(err)
	}
	if err != nil && a.Err == nil && (len(list) > 0 || a.file.Purging()) && !a.file.Abandoned() {
		// Erasing is how a full disk is cured, so it cannot wait for room.
		n.cfg.Log.Warn("giving up the index of old versions until the next start", "error", errors.Join(err, a.file.Abandon()))
	}
	a.untidy = a.file.Purging() || a.owesScrub && a.file.Unscrubbed() || len(a.purged) > 0
	return list, cmp.Or(err, a.Err)
}

// purge adds a batch of a lost scope's entries to some removals. Whoever waits for such a scope hears after the last.
func (a *Archiver) purge(list []Removal) ([]Removal, error) {
	if !a.file.Purging() {
		for _, done := range a.purged {
			list = append(list, Removal{Done: done})
		}
		a.purged = nil
		return list, nil
	}
	refs, err := a.file.Purge(a.batch)
	for i := range list {
		if e := &list[i]; e.Lost && e.Done != nil {
			a.purged, e.Done = append(a.purged, e.Done), nil
		}
	}
	return append(list, Removal{Refs: refs, Lost: true}), err
}

var errNotDurable = errors.New("the store has yet to take an entry that replaces another")

// writeChanges stores all that has been lost, recalled or amended so far, a batch at a time.
func (a *Archiver) writeChanges(durable store.Ref) error {
	n := a.node
	n.process.Lock()
	defer n.process.Unlock()
	for amends := len(a.amended); a.Err == nil && len(a.lost)+len(a.truncations)+amends > 0; {
		var u update
		lost, truncations, amended := len(a.lost), 0, slices.Clone(a.amended[:min(amends, a.batch)])
		for _, summary := range a.lost {
			u.changes = append(u.changes, &archive.Change{Scope: summary, Lost: true})
		}
		for items := 0; truncations < len(a.truncations) && items < a.batch; truncations++ {
			if next := a.truncations[truncations]; a.scopes[next.shelf.Scope] != nil {
				c := u.change(next.shelf.scope)
				c.Cuts, items = append(c.Cuts, archive.Cut{Shelf: next.shelf.Number, Keep: next.keep}), items+next.items
				for _, number := range slices.Sorted(maps.Keys(next.blocks)) {
					u.touchBlock(next.shelf.scope, number)
				}
			}
		}
		var last store.Ref
		for _, e := range amended {
			if e.amended = false; e.Archived && !e.Erased {
				c := u.change(e.Scope)
				c.Amend, last = append(c.Amend, e.amendment()), max(last, e.Ref, e.apart)
			}
		}
		n.process.Unlock()
		if last > durable {
			durable, _ = n.cfg.Store.Commit() // 1
		}
		err := errNotDurable
		if last <= durable || a.file.Abandoned() {
			err = a.file.Apply(u.changes) // 2
		}
		n.process.Lock()
		if err != nil {
			for _, e := range amended {
				e.amended = true
			}
			return err
		}
		for _, written := range a.truncations[:truncations] {
			written.shelf.unwritten--
		}
		a.lost, a.truncations = slices.Delete(a.lost, 0, lost), slices.Delete(a.truncations, 0, truncations)
		a.amended, amends = slices.Delete(a.amended, 0, len(amended)), amends-len(amended)
		if a.file.Abandoned() {
			continue
		}
		for _, e := range amended {
			if a.amends++; !e.amended && !e.Damaged {
				delete(a.kept, e)
			}
		}
		a.applied(&u)
	}
	return nil
}

// ArchiveFile is the index of old versions on disk. [archive.Archive] has the meaning of each method.
type ArchiveFile interface {
	Find(id [32]byte) ([]archive.Posting, error)
	Records(scope uint64, seqs []uint64) ([]archive.Record, error)
	Range(scope, from uint64, count int) ([]archive.Record, error)
	Order(scope, seq uint64) (item.Order, error)
	History(shelf uint64, from uint32, count int) ([]archive.Line, error)
	Carriers(s *archive.Shelf) ([]archive.Tip, error)
	Members(scope, block uint64) ([]digest.Member, error)

	MayGrow() bool
	Apply(changes []*archive.Change) error
	Purging() bool
	Purge(count int) ([]store.Ref, error)
	Unscrubbed() bool
	Scrub() error
	Abandon() error
	Abandoned() bool
	Discard() error
	Tick()
}
