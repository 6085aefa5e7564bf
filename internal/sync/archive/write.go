package archive

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"harborline/internal/sync/digest"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
)

// Change is what is to happen to one scope's records, in the order of its fields.
type Change struct {
	// Of the scope, the number, the IDs and the signers count. Apply fills in the rest.
	Scope Scope
	// Lost gives up all its records, and leaves them to Purge. Nothing else then happens.
	Lost bool
	Cuts []Cut
	// Amend are records whose Ref, Apart, State and Bare change.
	Amend []Record
	// Add are new records, after those that they build on. Shelves has what their shelves hold and their notes, by number.
	// Apply replaces it with the summaries of the shelves that it changed.
	Add     []Record
	Shelves map[uint64]Shelf
	// InMemory has the other members of each block of the digest that gains or loses one. Apply fills in Blocks.
	InMemory map[uint64][]digest.Member
	Blocks   map[uint64]*BlockChange
}

// Cut takes all but so many records off a shelf. With none left the shelf is gone.
type Cut struct {
	Shelf uint64
	Keep  int
}

// BlockChange is what has happened to a block of a digest.
type BlockChange struct {
	Block
	Gained, Lost []digest.Member
}

// writer is a transaction, with the header as it will be.
type writer struct {
	*edit
	head header
	rows map[page]*rows
}

func (w *writer) row(t table, owner, number uint64) *[]byte {
	p := rowPage(t, owner, number)
	if w.rows[p] == nil {
		found := decodeRows(w.get(p))
		w.rows[p] = &found
	}
	return &w.rows[p][number%rowsPerPage]
}

// write runs a transaction. It makes the file if there is none.
func (a *Archive) write(change func(*writer)) (err error) {
	f := a.file.Load()
	if f == nil {
		if f, err = openFile(path(a.dir, a.state), a.key, a.NoSync); err != nil {
			_ = remove(path(a.dir, a.state)) // It may be half made.
			return err
		}
		a.file.Store(f)
	}
	w := &writer{head: a.head, rows: map[page]*rows{}}
	w.head.last = max(w.head.last, a.log.Durable()) // A change can follow from entries that no record stands for.
	err = f.update(func(e *edit) {
		w.edit = e
		// A commit that reported failure may have happened all the same, and doing it again would count everything twice.
		if found, _ := decodeHeader(e.get(page{})); e.err == nil && found.writes != a.head.writes {
			e.err = fmt.Errorf("%w: it is not as it was left", ErrDamaged)
			return
		}
		w.head.writes++
		w.markAbsent(a.absent)
		change(w)
		for p, found := range w.rows {
			w.put(p, found.encode())
		}
		w.movePrints()
		w.put(page{}, w.head.encode())
	})
	if err == nil {
		a.head, a.absent = w.head, refSet{}
	}
	return err
}

// Apply makes some changes durable, all or none. Every Ref in them must be durable in the store.
func (a *Archive) Apply(changes []*Change) error {
	var err error
	if !a.abandoned {
		err = a.write(func(w *writer) {
			for _, c := range changes {
				w.apply(c)
			}
		})
	}
	for _, c := range changes {
		if c.Lost && err == nil {
			a.lost = append(a.lost, c.Scope)
		}
	}
	return err
}

func (w *writer) apply(c *Change) {
	s := &c.Scope
	at := page{scopeTable, 0, s.Number}
	if row := w.get(at); row != nil {
		old := decodeScope(s.Number, row)
		s.FirstSeq, s.LastSeq, s.LastRank, s.sumPages = old.FirstSeq, old.LastSeq, old.LastRank, old.sumPages
	}
	w.head.scopes = max(w.head.scopes, s.Number)
	if s.lost = c.Lost; !c.Lost {
		ch := changer{w, c, map[uint64]*Shelf{}}
		c.Blocks = map[uint64]*BlockChange{}
		for _, cut := range c.Cuts {
			ch.cut(cut)
		}
		for number, given := range c.Shelves {
			shelf := ch.shelf(number)
			shelf.Holds, shelf.Resource, shelf.Notes = given.Holds, given.Resource, given.Notes
			w.head.last = max(w.head.last, given.Seen)
		}
		for i := range c.Amend {
			ch.amend(&c.Amend[i])
		}
		for i := range c.Add {
			ch.add(&c.Add[i])
		}
		ch.finish()
	}
	w.put(at, s.encode())
}

// changer applies one Change.
type changer struct {
	*writer
	*Change
	shelves map[uint64]*Shelf
}

func (c changer) shelf(number uint64) *Shelf {
	if c.shelves[number] == nil {
		shelf := Shelf{Number: number, Scope: c.Scope.Number}
		if row := *c.row(shelfTable, 0, number); row != nil {
			shelf = decodeShelf(number, row)
		}
		c.shelves[number], c.head.shelves = &shelf, max(c.head.shelves, number)
	}
	return c.shelves[number]
}

func (c changer) block(rank uint64) *BlockChange {
	number := digest.BlockOf(rank)
	if c.Blocks[number] == nil {
		c.Blocks[number] = &BlockChange{Block: Block{FirstSeq: math.MaxUint64}}
		if row := *c.row(sumTable, c.Scope.Number, number); row != nil {
			c.Blocks[number].Block = decodeBlock(number, row)
		}
	}
	return c.Blocks[number]
}

// place stores a record, and counts what it says of the store.
func (c changer) place(r *Record) {
	shelf := c.shelf(r.Shelf)
	if shelf.LastApart = max(shelf.LastApart, r.Apart); r.Bare {
		shelf.AbsentBytes += int64(r.Size - r.RawSize)
	}
	c.markRefs(r, true)
	*c.row(recordTable, c.Scope.Number, r.Seq) = r.encode()
}

// unplace undoes the counting.
func (c changer) unplace(r *Record) {
	if r.Bare {
		c.shelf(r.Shelf).AbsentBytes -= int64(r.Size - r.RawSize)
	}
	c.markRefs(r, false)
}

func (c changer) add(r *Record) {
	s := &c.Scope
	c.shelf(r.Shelf).push(r)
	if s.FirstSeq == 0 || r.Seq < s.FirstSeq {
		s.FirstSeq = r.Seq
	}
	s.LastSeq, s.LastRank = max(s.LastSeq, r.Seq), max(s.LastRank, r.Rank)
	c.post(c.fingerprint(r.ID), s.Number, r.Seq)
	r.prints = nil
	for _, blob := range r.Blobs {
		r.prints = append(r.prints, c.fingerprint(blob))
	}
	for _, name := range r.Names {
		r.prints = append(r.prints, c.fingerprint(name))
	}
	for _, p := range r.prints {
		c.post(p, s.Number, r.Seq)
	}
	if r.Order != nil {
		c.put(page{orderTable, s.Number, r.Seq}, r.Order.Encode())
		for _, t := range r.Order.Targets {
			c.post(c.fingerprint(t.ID), s.Number, r.Seq)
		}
	}
	c.place(r)
	lines := historyPage(r.Shelf, r.Depth)
	c.put(lines, appendNumbers(c.get(lines), uint64(r.Depth), r.Seq))
	b := c.block(r.Rank)
	b.Gained, b.FirstSeq, b.LastSeq = append(b.Gained, r.Member()), min(b.FirstSeq, r.Seq), max(b.LastSeq, r.Seq)
}

func (c changer) amend(to *Record) {
	row := *c.row(recordTable, c.Scope.Number, to.Seq)
	if row == nil {
		return
	}
	r := decodeRecord(to.Seq, row)
	c.unplace(&r)
	r.Ref, r.Apart, r.State, r.Bare = to.Ref, to.Apart, to.State, to.Bare
	c.place(&r)
}

func (c changer) cut(cut Cut) {
	shelf := c.shelf(cut.Shelf)
	gone, pages := map[uint64]bool{}, map[page]bool{}
	for shelf.Items > cut.Keep && c.err == nil {
		r, found := c.take(c.Scope.Number, shelf.Top, true)
		if !found {
			c.err = cmp.Or(c.err, fmt.Errorf("%w: a shelf lacks a record", ErrDamaged))
			return
		}
		shelf.Pop(&r)
		c.unplace(&r)
		b := c.block(r.Rank)
		b.Lost, gone[r.Seq], pages[historyPage(r.Shelf, r.Depth)] = append(b.Lost, r.Member()), true, true
	}
	for at := range pages {
		var left []byte
		for _, l := range decodeLines(c.get(at)) {
			if !gone[l.Seq] {
				left = appendNumbers(left, uint64(l.Depth), l.Seq)
			}
		}
		c.put(at, left)
	}
}

// take removes a record, and if it is posted all that leads to it by an ID. The caller sees to its shelf, its Refs and the digest.
func (w *writer) take(scope, seq uint64, posted bool) (r Record, found bool) {
	row := w.row(recordTable, scope, seq)
	if *row == nil {
		return r, false
	}
	r, *row, w.head.unscrubbed = decodeRecord(seq, *row), nil, 1
	prints := append([]fingerprint{w.fingerprint(r.ID)}, r.prints...)
	if at := (page{orderTable, scope, seq}); r.Kind == item.Erasure {
		order, _ := item.ParseOrder(w.get(at)) // It fails only if the transaction has.
		for _, t := range order.Targets {
			prints = append(prints, w.fingerprint(t.ID))
		}
		w.put(at, nil)
	}
	for i := 0; posted && i < len(prints); i++ {
		w.unpost(prints[i], scope, seq)
	}
	return r, true
}

func (c changer) finish() {
	s := &c.Scope
	c.Shelves = make(map[uint64]Shelf, len(c.shelves))
	for number, shelf := range c.shelves {
		if *c.row(shelfTable, 0, number) = nil; shelf.Items > 0 {
			c.Shelves[number], *c.row(shelfTable, 0, number) = *shelf, shelf.encode()
		}
	}
	for number, b := range c.Blocks {
		at, lost := page{blockTable, s.Number, number}, make(map[digest.Member]bool, len(b.Lost))
		for _, m := range b.Lost {
			lost[m] = true
		}
		members := append(slices.DeleteFunc(decodeMembers(c.get(at)), func(m digest.Member) bool { return lost[m] }), b.Gained...)
		c.put(at, encodeMembers(members))
		b.Block.Block = digest.Describe(number, members, c.InMemory[number])
		if *c.row(sumTable, s.Number, number) = nil; len(members) > 0 {
			*c.row(sumTable, s.Number, number) = b.encode()
		}
		if i, listed := slices.BinarySearch(s.sumPages, number/rowsPerPage); !listed {
			s.sumPages = slices.Insert(s.sumPages, i, number/rowsPerPage)
		}
	}
}

// Purging reports whether Purge has work to do.
func (a *Archive) Purging() bool { return len(a.lost) > 0 }

// Purge removes the records of a lost scope among its next so many seqs, and returns their entries in the store,
// which the caller is to erase. If it does not get to that, the next start finds them there as any others.
//
// Removing a record's fingerprints rewrites a page for each. So if there are more records than such pages, the first calls
// go through those instead, and return nothing.
func (a *Archive) Purge(count int) (refs []store.Ref, err error) {
	s := a.lost[0]
	if !a.abandoned && s.swept < printPages && s.LastSeq >= s.FirstSeq+printPages {
		end := min(s.swept+uint64(count), printPages)
		if err = a.write(func(w *writer) { w.unpostAll(s.Number, s.swept, end) }); err == nil {
			a.lost[0].swept = end
		}
		return nil, err
	}
	from := s.FirstSeq
	s.FirstSeq += uint64(count)
	var list []Record
	if a.abandoned {
		list, err = a.Range(s.Number, from, count)
	} else {
		err = a.write(func(w *writer) { list = w.purge(&s, from) })
	}
	if err != nil {
		return nil, err
	}
	if a.lost[0] = s; s.FirstSeq > s.LastSeq {
		a.lost = a.lost[1:]
	}
	for _, r := range list {
		refs = append(refs, r.refs()...)
	}
	slices.Sort(refs)
	return refs, nil
}

func (w *writer) purge(s *Scope, from uint64) (list []Record) {
	for seq := from; seq < min(s.FirstSeq, s.LastSeq+1); seq++ {
		if r, found := w.take(s.Number, seq, s.swept < printPages); found {
			w.put(page{blockTable, s.Number, digest.BlockOf(r.Rank)}, nil)
			w.put(historyPage(r.Shelf, r.Depth), nil)
			w.markRefs(&r, false)
			*w.row(shelfTable, 0, r.Shelf) = nil
			list = append(list, r)
		}
	}
	for _, index := range s.sumPages {
		w.put(page{sumTable, s.Number, index}, nil)
	}
	s.sumPages, w.head.unscrubbed = nil, 1
	if w.put(page{scopeTable, 0, s.Number}, nil); s.FirstSeq <= s.LastSeq {
		w.put(page{scopeTable, 0, s.Number}, s.encode())
	}
	return list
}

// Unscrubbed reports whether the file may still have the bytes of records that were removed.
func (a *Archive) Unscrubbed() bool { return a.head.unscrubbed != 0 && !a.abandoned }

// Scrub overwrites those bytes. It looks at every page of the file, and reads go on meanwhile.
func (a *Archive) Scrub() error {
	if err := a.write(func(*writer) {}); err != nil {
		return err
	}
	if err := a.file.Load().scrub(); err != nil {
		return err
	}
	return a.write(func(w *writer) { w.head.unscrubbed = 0 })
}
