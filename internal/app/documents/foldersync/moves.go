package foldersync

import (
	"path"
	"slices"
	"strings"
	"time"
	"unicode"

	"harborline/internal/base/await"
	"harborline/internal/base/lazyre"
)

// Renames are found for the whole folder at once, and made in the index before
// anything is sent. So each file is then an edit of its own document, however
// many names were shuffled, and however long the sending takes.

// move says that a record's file now has another name.
type move struct {
	from *record
	to   *change
}

// shuffle works out which changed files are which records'.
type shuffle struct {
	*folder
	// left are the records whose files may be elsewhere, and arrivals the changes that may be those files.
	left     []*record
	arrivals map[key]*change
	// sources and targets have each move by its old key and by its new one.
	sources, targets map[key]move
	// unsure are the missing files that may be a large one that has not been read yet.
	unsure []key
}

// followMoves gives records the new names of their files. It waits until the
// renaming has ended, since an editor may have moved a file only to write it anew.
func (f *folder) followMoves() error {
	if !f.shuffled {
		return nil
	}
	f.shuffled, f.moving = false, set[key]{}
	if len(f.changes) == 0 {
		return nil
	}
	s := f.findMoves()
	for _, k := range s.unsure {
		f.shuffled = true
		f.moving.add(k)
	}
	if len(s.targets) == 0 {
		return nil
	}
	first, last := time.Now(), f.stirred
	for _, m := range s.targets {
		if first = await.Earliest(first, m.to.since); m.to.since.After(last) {
			last = m.to.since
		}
	}
	if at := await.Earliest(last.Add(grace), first.Add(maxWait)); f.graceLasts(at) || !f.caughtUp {
		for k, m := range s.targets {
			f.moving.add(k)
			f.moving.add(f.Naming.key(m.from.Name))
		}
		for _, r := range s.strays() {
			f.moving.add(f.Naming.key(r.Name))
		}
		if f.shuffled = true; f.caughtUp {
			f.wakeAt(at)
		}
		return nil
	}
	if sound, err := f.isOriginal(); !sound {
		return err
	}
	return s.apply()
}

func (f *folder) findMoves() *shuffle {
	s := &shuffle{folder: f, arrivals: map[key]*change{}, sources: map[key]move{}, targets: map[key]move{}}
	for k := range f.missing {
		if r := f.index.at(k); r != nil && !r.Doubted && !r.hasStranger() {
			s.left = append(s.left, r)
		}
	}
	for k, c := range f.changes {
		if r := f.index.at(k); r != nil && !r.Doubted && r.Stamp != c.stamp && !c.sending {
			if s.arrivals[k] = c; !r.hasStranger() {
				s.left = append(s.left, r)
			}
		}
	}
	if len(s.left) == 0 {
		return s
	}
	for k, c := range f.changes {
		if f.index.at(k) == nil && !c.sending {
			s.arrivals[k] = c
		}
	}
	s.matchFiles()
	s.matchDirectories()
	s.dropMistaken()
	s.matchHeld()
	s.matchContent()
	s.matchCase()
	s.dropSaves()
	return s
}

// link notes a move, unless one of its ends has another.
func (s *shuffle) link(r *record, k key) {
	from := s.Naming.key(r.Name)
	if _, taken := s.sources[from]; !taken && from != k && s.targets[k].from == nil {
		m := move{r, s.arrivals[k]}
		s.sources[from], s.targets[k] = m, m
	}
}

func (s *shuffle) unlink(k key) {
	delete(s.sources, s.Naming.key(s.targets[k].from.Name))
	delete(s.targets, k)
}

// unmatched groups the records whose files have not been found, leaving out those for which by reports false.
func unmatched[K comparable](s *shuffle, by func(r *record, there *change) (K, bool)) map[K][]*record {
	groups := map[K][]*record{}
	for _, r := range s.left {
		if k := s.Naming.key(r.Name); s.sources[k].from == nil {
			if group, ok := by(r, s.changes[k]); ok {
				groups[group] = append(groups[group], r)
			}
		}
	}
	return groups
}

func isReplaced(r *record, there *change) bool {
	return there == nil || there.stamp.Inode != r.Stamp.Inode
}

// probe is a look at a changed file.
type probe struct {
	task
	key key
}

// matchFiles finds the files that the system knows to be the same.
func (s *shuffle) matchFiles() {
	byInode := unmatched(s, func(r *record, there *change) (uint64, bool) {
		return r.Stamp.Inode, r.Stamp.Inode != 0 && isReplaced(r, there)
	})
	var same []move
	var probes []*probe
	for k, c := range s.arrivals {
		for _, r := range byInode[c.stamp.Inode] {
			if c.stamp == r.Stamp || !r.File.certain() && c.stamp.sameButMoved(r.Stamp) {
				same = append(same, move{r, c})
			} else if r.File.certain() {
				probes = append(probes, &probe{task{name: c.name}, k})
				break
			}
		}
	}
	look(s, probes, func(c *change, in dir, base string) error {
		if c.id.Inode != c.stamp.Inode {
			c.id = in.identify(base)
		}
		return nil
	})
	for _, p := range probes {
		c := s.arrivals[p.key]
		for _, r := range byInode[c.stamp.Inode] {
			if r.File == c.id && r.File.certain() {
				same = append(same, move{r, c})
			}
		}
	}
	// Hard links are one file with several records. Each name stays with its own.
	for _, sameBase := range []bool{true, false} {
		for _, m := range same {
			k := s.Naming.key(m.to.name)
			own := s.index.at(k)
			isOwn := own != nil && own.File.certain() && own.File == m.from.File
			if !isOwn && (!sameBase || path.Base(m.from.Name) == path.Base(m.to.name)) {
				s.link(m.from, k)
			}
		}
	}
}

// dropMistaken reads the files that numbers alone have matched, since some drives give
// those out anew at each mount. It is no move if either name still has the bytes of its
// own record. Where a number proves nothing, the file must also have those of the other.
func (s *shuffle) dropMistaken() {
	wanted := set[key]{}
	for k, m := range s.targets {
		if !m.from.File.certain() && m.to.stamp.sameButMoved(m.from.Stamp) {
			wanted.add(k)
		}
		for _, end := range []key{k, s.Naming.key(m.from.Name)} {
			if r, c := s.index.at(end), s.arrivals[end]; r != nil && c != nil && r.Stamp.Size == c.stamp.Size {
				wanted.add(end)
			}
		}
	}
	var probes []*probe
	for k := range wanted {
		probes = append(probes, &probe{task{name: s.arrivals[k].name}, k})
	}
	look(s, probes, readSum)
	stays := set[key]{}
	for _, p := range probes {
		if r := s.index.at(p.key); p.err != nil || r != nil && r.Sum == s.arrivals[p.key].seen.sum {
			stays.add(p.key)
		}
	}
	for k, m := range s.targets {
		differs := !m.from.File.certain() && m.to.stamp.sameButMoved(m.from.Stamp) && m.to.seen.sum != m.from.Sum
		if differs || stays.has(k) || stays.has(s.Naming.key(m.from.Name)) {
			s.unlink(k)
		}
	}
}

// readSum leaves the sum of a file with its change.
func readSum(c *change, in dir, base string) (err error) {
	if c.read != nil {
		c.seen = *c.read
	} else if c.seen.stamp != c.stamp {
		c.seen, err = in.snapshot(base, reading{})
	}
	return err
}

func look(s *shuffle, probes []*probe, at func(c *change, in dir, base string) error) {
	slices.SortFunc(probes, func(a, b *probe) int { return strings.Compare(a.name, b.name) })
	each(s.disk, probes, false, func(p *probe, in dir, base string) error { return at(s.arrivals[p.key], in, base) })
}

// matchDirectories finds the files that kept their names in a renamed directory, though a save has replaced them.
func (s *shuffle) matchDirectories() {
	type entry struct {
		dir  fileID
		base string
	}
	bases := set[string]{}
	byEntry := unmatched(s, func(r *record, _ *change) (entry, bool) {
		bases.add(path.Base(r.Name))
		return entry{r.Dir, path.Base(r.Name)}, r.Dir.certain()
	})
	ids := map[string]fileID{}
	for k, c := range s.arrivals {
		parent, base := path.Dir(c.name), path.Base(c.name)
		if s.targets[k].from != nil || !bases.has(base) {
			continue
		}
		id, known := ids[parent]
		if !known {
			if in, err := s.disk.open(parent, false); err == nil {
				id = in.id()
				in.close()
			}
			ids[parent] = id
		}
		for _, r := range byEntry[entry{id, base}] {
			s.link(r, k)
		}
	}
}

// matchContent finds the files that were copied to their new names.
func (s *shuffle) matchContent() {
	bySize := unmatched(s, func(r *record, there *change) (int64, bool) { return r.Stamp.Size, r.Stamp.Size > 0 || there == nil })
	var probes []*probe
	for k, c := range s.arrivals {
		own := s.index.at(k)
		if alike := bySize[c.stamp.Size]; s.targets[k].from != nil || len(alike) == 0 || len(alike) == 1 && alike[0] == own {
			continue
		} else if !isLarge(c.stamp.Size) || c.read != nil {
			probes = append(probes, &probe{task{name: c.name}, k})
		} else if c.err == nil {
			for _, r := range alike {
				if from := s.Naming.key(r.Name); s.changes[from] == nil {
					s.unsure = append(s.unsure, from)
				}
			}
		}
	}
	look(s, probes, readSum)
	// The copy of a file that is still there as it was is a new file.
	bySum := unmatched(s, func(r *record, there *change) (sum, bool) { return r.Sum, there == nil || there.seen.sum != r.Sum })
	var copies []key
	for _, sameBase := range []bool{true, false} {
		for _, p := range probes {
			content, own := s.arrivals[p.key].seen.sum, s.index.at(p.key)
			if p.err != nil || s.targets[p.key].from != nil || own != nil && own.Sum == content {
				continue
			}
			alike := bySum[content]
			for len(alike) > 0 && s.sources[s.Naming.key(alike[0].Name)].from != nil {
				alike = alike[1:]
			}
			bySum[content] = alike
			for _, r := range alike[:min(len(alike), maxCandidates)] {
				if !sameBase || path.Base(r.Name) == path.Base(p.name) {
					s.link(r, p.key)
				}
			}
			if s.targets[p.key].from != nil {
				copies = append(copies, p.key)
			}
		}
	}
	// To copy a file and then edit it is no rename, nor is to copy it over another. A chain of copies is.
	for _, k := range slices.DeleteFunc(copies, func(k key) bool {
		from := s.Naming.key(s.targets[k].from.Name)
		return s.changes[from] == nil && s.index.at(k) == nil || s.targets[from].from != nil || s.sources[k].from != nil
	}) {
		s.unlink(k)
	}
}

// matchCase takes a new file for a missing one whose name differs only in case or Unicode form.
func (s *shuffle) matchCase() {
	byName := unmatched(s, func(r *record, there *change) (key, bool) { return loosest.key(r.Name), there == nil })
	for k, c := range s.arrivals {
		if len(byName) > 0 && s.index.at(k) == nil {
			for _, r := range byName[loosest.key(c.name)] {
				s.link(r, k)
			}
		}
	}
}

// dropSaves leaves out the renames that are steps of a save. There the document stays with its name.
// So it does if a held file is put over another, which would otherwise delete that one's.
func (s *shuffle) dropSaves() {
	var saves []key
	for k, m := range s.targets {
		from, to := m.from.Name, m.to.name
		savedOver := s.index.at(k) != nil && s.sources[k].from == nil &&
			(m.from.Held != nil || isScratchOf(from, to) || series(from) != series(to) && strings.Contains(path.Base(from), stem(to)))
		if savedOver || s.isBackedUp(m) {
			saves = append(saves, k)
		}
	}
	for _, k := range saves {
		s.unlink(k)
	}
}

var scratchWord = lazyre.New(`(?i)(^|[^a-z])(bak|backups?|old|orig|tmp|temp)([^a-z]|$)`)

// isScratchOf reports whether a program might give a name to a backup of a file, or to a save in progress.
func isScratchOf(name, file string) bool {
	return hasOtherType(name, file) || scratchWord.MatchString(path.Base(name)) && !scratchWord.MatchString(path.Base(file))
}

func hasOtherType(name, file string) bool {
	return !strings.EqualFold(path.Ext(series(name)), path.Ext(series(file)))
}

func stem(name string) string { return strings.TrimSuffix(path.Base(name), path.Ext(name)) }

var number = lazyre.New(`[0-9]+`)

// series returns what the names of numbered files have in common.
func series(name string) string {
	if !strings.ContainsFunc(name, unicode.IsDigit) {
		return name
	}
	return number.ReplaceAllLiteralString(name, "0")
}

// strays returns the records that have lost track of their files in a
// renumbering: another file has the name, and theirs may be one that a save has
// since replaced under its new number. To guess could put an edit into another
// person's file, so their documents end there, and the files start new ones.
func (s *shuffle) strays() (lost []*record) {
	unexplained := set[string]{}
	for k, m := range s.sources {
		if c := s.changes[k]; c != nil && s.targets[k].from == nil && series(m.from.Name) == series(m.to.name) {
			unexplained.add(series(c.name))
		}
	}
	if len(unexplained) == 0 {
		return nil
	}
	for _, r := range s.left {
		k := s.Naming.key(r.Name)
		if c := s.changes[k]; c != nil && s.sources[k].from == nil && s.targets[k].from == nil && unexplained.has(series(r.Name)) &&
			(isReplaced(r, c) || r.File.certain() && s.disk.identify(r.Name) != r.File) {
			lost = append(lost, r)
		}
	}
	return lost
}

func (s *shuffle) apply() error {
	ended := s.strays()
	for k := range s.targets {
		if r := s.index.at(k); r != nil && s.sources[k].from == nil {
			ended = append(ended, r)
		} else if r != nil {
			s.index.remember(r) // other folders must find it while it is between names
		}
	}
	for _, r := range ended {
		if err := s.pushDeletion(r); err != nil {
			return err
		}
	}
	for from, m := range s.sources {
		moved := *m.from
		moved.Name, moved.Moved, moved.Generation, moved.Asked = m.to.name, true, 0, ""
		s.index.put(moved)
		if s.index.records[held][from] == nil { // Otherwise its hold has yet to leave that name.
			delete(s.missing, from)
		}
		s.unsynced.entry(m.from.Name)
		s.unsynced.entry(moved.Name)
	}
	s.readWritten()
	return nil
}

// isLeaving reports whether a document's file has been renamed here or has left, and that is yet to be sent.
func (f *folder) isLeaving(doc *listed) bool {
	if doc == nil {
		return false
	}
	r := f.index.byResource[doc.resource]
	return r != nil && r.Moved || f.hasLostItsFile(doc.resource)
}
