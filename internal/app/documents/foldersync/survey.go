package foldersync

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"time"

	"harborline/internal/base/await"
	"harborline/internal/content/document"
)

// change is a file that may differ from its record, or has none.
type change struct {
	name  string
	stamp stamp
	// since is when it was first noticed, written when it last changed, and due when it may be read.
	since, written, due time.Time
	// At its deadline it is overdue, and is read although it has not come to rest.
	deadline time.Time
	overdue  bool
	// rest is how long it must be still, after it changed while it was read.
	rest time.Duration
	// id and seen are what is known of it from the search for renames.
	id   fileID
	seen snapshot
	// differs is set if it changed before the view was opened, and waits for the folder to catch up.
	differs bool
	// stray is set if it is from before a loss of track.
	stray bool
	// renamedOnly is set if it was last read with its record's bytes, under a new name.
	renamedOnly bool
	// screened is the file as it was when it was last found to have nothing new.
	screened stamp
	// read is a large file as it was read in the background, and sending is
	// set while it is being sent there.
	read    *snapshot
	sending bool
	// err is why it has not been sent.
	err error
}

// survey is one look at some parts of the folder.
type survey struct {
	*folder
	// found are the regular files seen. Under the opaque names nothing could be
	// seen, so nothing there is missing.
	found, opaque set[key]
	// listed has the inodes of the new files that were found by listing a directory, which is under way if walking is set.
	listed  set[uint64]
	walking bool
}

// survey finds out what the hinted names now are, and notes changes and absences.
func (f *folder) survey(hints set[string]) {
	if len(hints) == 0 {
		return
	}
	s := survey{folder: f, found: set[key]{}, opaque: set[key]{}, listed: set[uint64]{}}
	f.shuffled, f.backlog = true, nil
	roots, trees := set[key]{}, set[key]{}
	for name := range hints {
		k := f.Naming.key(name)
		if roots.add(k); k == top || f.index.dirs[k] > 0 || f.watcher.dirs[k] != "" {
			trees.add(k)
		}
		delete(f.skipped, k)
	}
	if len(trees) > 0 {
		f.watcher.drop(trees)
		maps.DeleteFunc(f.skipped, func(k key, _ skipped) bool { return within(trees, k) })
	}
	if roots.has(top) {
		s.walk(f.disk.top)
		f.scanned = time.Now()
		f.locks.expire()
		f.endSpells()
		f.expireHolds()
		f.expireArrivals()
		f.expireSuccessions()
		f.forgetNews()
	} else {
		byParent := map[string][]string{}
		for name := range hints {
			if parent := path.Dir(name); !within(roots, f.Naming.key(parent)) {
				byParent[parent] = append(byParent[parent], path.Base(name))
			}
		}
		for parent, bases := range byParent {
			s.lookIn(parent, bases)
		}
	}

	if len(trees) > 0 {
		known := slices.Concat(keys(f.index.records[held]), keys(f.changes))
		if !s.foundAll(trees) {
			known = slices.AppendSeq(known, maps.Keys(f.index.records[tracked]))
		}
		for _, k := range known {
			if !s.found.has(k) && within(trees, k) {
				roots.add(k)
			}
		}
	}
	for k := range roots {
		if !s.found.has(k) {
			if f.settled(k); within(s.opaque, k) {
				delete(f.missing, k)
			} else {
				f.lost(k)
			}
		}
	}
	f.survey(s.formerNames())
}

// formerNames returns the names that the new files may have had. A listing can see a
// file arrive before the watcher has told of its leaving, and it would then start a new document.
func (s survey) formerNames() set[string] {
	names := set[string]{}
	if len(s.listed) == 0 {
		return names
	}
	for k, r := range s.index.records[tracked] {
		if _, gone := s.missing[k]; !gone && r.Stamp.Inode != 0 && s.listed.has(r.Stamp.Inode) {
			names.add(r.Name)
		}
	}
	return names
}

// foundAll reports whether every synced file in some directories was seen, without going through the whole index.
func (s survey) foundAll(trees set[key]) bool {
	unseen := 0
	for k := range trees {
		if k == top {
			unseen = len(s.index.records[tracked])
			break
		} else if !within(trees, key(path.Dir(string(k)))) {
			unseen += s.index.dirs[k]
		}
	}
	for k := range s.found {
		if s.index.at(k) != nil && within(trees, key(path.Dir(string(k)))) {
			unseen--
		}
	}
	return unseen == 0
}

func keys[K comparable, V any](m map[K]V) []K {
	return slices.AppendSeq(make([]K, 0, len(m)), maps.Keys(m))
}

func (s survey) lookIn(parent string, bases []string) {
	in, err := s.disk.open(parent, false)
	if err == nil {
		defer in.close()
		if s.Naming != (naming{}) {
			bases, err = s.spell(in, bases)
		}
	}
	if err != nil {
		s.failed(parent, err)
		return
	}
	for _, base := range bases {
		s.look(in, base)
	}
}

// spell returns names as their directory has them, where any spelling would open the file.
func (s survey) spell(in dir, bases []string) ([]string, error) {
	wanted := set[key]{}
	for _, base := range bases {
		wanted.add(s.Naming.key(base))
	}
	all, err := in.list()
	return slices.DeleteFunc(all, func(base string) bool { return !wanted.has(s.Naming.key(base)) }), err
}

func (s survey) walk(in dir) {
	// The watch comes first, so that no change falls between it and the listing.
	s.watcher.add(s.Naming.key(in.name), in.name)
	s.walking = true
	bases, err := in.list()
	if err != nil {
		s.failed(in.name, err)
		return
	}
	for _, name := range s.Mounts {
		if path.Dir(name) == in.name && !slices.Contains(bases, path.Base(name)) {
			bases = append(bases, path.Base(name))
		}
	}
	for _, base := range bases {
		if isTemp(base) && base != s.spared {
			in.discard(base)
		} else {
			s.look(in, base)
		}
	}
}

func (s survey) look(in dir, base string) {
	name := in.join(base)
	info, err := lstat(in.root, base)
	if absent(err) && slices.Contains(s.Mounts, name) && !s.forgetMount(name) {
		err = errUnmounted
	} else if err == nil {
		if bad := document.CheckPath(name); bad != nil {
			err = skipError(bad.Error())
		}
	}
	switch {
	case err != nil:
	case !info.IsDir():
		if isLock(base) {
			s.locks.note(name, true)
		}
		switch why := in.whyLeftOut(base); {
		case why != nil:
			s.leftOut(name, why)
		case isRsyncs(base, info) && s.index.at(s.Naming.key(name)) == nil:
			s.leftOut(name, errScratch)
		case info.Mode().IsRegular():
			s.saw(name, info)
		default:
			err = notRegular(info)
		}
	case whyNoDirectory(base) != nil:
		s.leftOut(name, whyNoDirectory(base))
	default:
		err = s.descend(in, base)
	}
	if err != nil {
		s.failed(name, err)
	}
}

// descend walks a directory, and keeps track of whether it is a mount point.
func (s survey) descend(in dir, base string) error {
	name := in.join(base)
	below, err := in.child(base, false)
	if errors.Is(err, errUnmounted) && s.forgetMount(name) {
		below, err = in.child(base, false)
	}
	if errors.Is(err, errOtherDrive) && s.index.dirs[s.Naming.key(name)] > 0 {
		return cmp.Or(s.noteMount(name), err)
	} else if err != nil {
		return err
	}
	defer below.close()
	if s.disk.mounts.isMount(below.root, name) {
		err = s.noteMount(name)
	}
	if err == nil {
		s.walk(below)
	}
	return err
}

func (s survey) leftOut(name string, why error) {
	if !errors.Is(why, errNobodys) {
		s.skipped[s.Naming.key(name)] = skipped{name, why}
	}
}

// skipped is a name that a survey could not see into.
type skipped struct {
	name string
	err  error
}

func (s survey) failed(name string, err error) {
	if !absent(err) {
		k := s.Naming.key(name)
		s.opaque.add(k)
		s.skipped[k] = skipped{name, err}
	}
}

func (s survey) saw(name string, info fs.FileInfo) {
	k, now := s.Naming.key(name), stampOf(info)
	s.found.add(k)
	if _, was := s.missing[k]; was {
		delete(s.missing, k)
		s.settled(k)
	}
	r, c := s.index.at(k), s.changes[k]
	if s.isHeldAway(k) {
		r = s.askAbout(r, "")
	}
	switch {
	case s.isNamesake(name, now, r, c):
		if err := s.setAside(name); err != nil {
			s.failed(name, err)
		}
		return
	case r != nil && r.Stamp == now && !r.Fresh && !r.Doubted && !r.Moved && !s.Naming.respelled(r.Name, name):
		if c != nil {
			s.settled(k)
		}
		return
	case c != nil && c.stamp == now && c.name == name:
		return
	case c != nil && c.err == nil && c.overdue && now.grownFrom(c.stamp):
		return // it is read as far as it has got
	case c == nil || c.err != nil:
		c = &change{since: time.Now(), deadline: time.Now().Add(maxWait)}
		if s.changes[k] = c; s.walking && r == nil {
			s.listed.add(now.Inode)
		}
	}
	refilled := r != nil && now.grownFrom(c.stamp) && now.Size <= r.Stamp.Size // as by a slow copy
	if s.restore != nil || refilled {
		s.stirred = time.Now()
	}
	settle := settleEdit
	switch {
	case r != nil && r.Stamp == now:
		settle = 0
	case now.Size == 0:
		settle = settleEmpty
	case now.Size > maxBuffered:
		settle = settleLarge
	case r == nil:
		settle = settleNew
	}
	c.name, c.stamp, c.read, c.id, c.overdue, c.differs = name, now, nil, fileID{}, false, false
	c.stray = c.stray || s.Gap.covers(now)
	c.written = await.Earliest(time.Now(), info.ModTime())
	c.due = await.Earliest(c.written.Add(max(settle, c.rest)), c.deadline)
	if soon := c.since.Add(settleEdit); r != nil && r.Stamp != now && c.due.Before(soon) && now.Inode != r.Stamp.Inode {
		c.due = soon // the next events may tell where the file that had this name has gone
	}
}

// isNamesake reports whether a file shares its key with another that is known
// and still there. The filesystem then tells more names apart than its naming says.
func (s survey) isNamesake(name string, now stamp, r *record, c *change) bool {
	other := name
	if r != nil && r.Name != name {
		other = r.Name
	} else if r == nil && c != nil {
		other = c.name
	}
	if other == name {
		return false
	}
	info, err := lstat(s.disk.top.root, other)
	return err == nil && info.Mode().IsRegular() && stampOf(info).Inode != now.Inode
}

// lost notes that there is no file at k.
func (f *folder) lost(k key) {
	delete(f.allowed, k)
	hold := f.index.records[held][k]
	if _, noted := f.missing[k]; !noted && (f.index.at(k) != nil || hold != nil && hold.Hold.Gone == 0) {
		f.missing[k], f.stirred = time.Now(), time.Now()
	}
}

// settled drops the change at k, if any, and has another look at the documents that it held up.
func (f *folder) settled(k key) {
	delete(f.changes, k)
	if r := f.index.at(k); r != nil {
		f.queue(r.Resource)
	}
	if doc := f.catalog.holder(string(k)); doc != nil {
		f.queue(doc.resource)
	}
}
