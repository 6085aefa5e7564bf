package foldersync

import (
	"context"
	"path"
)

// A large file is read, sent or written in the background, one at a time, so
// that it delays no save. The background changes nothing that the folder knows:
// a later pass takes its result, if that still fits, and otherwise drops it.

// transfer is the work in the background.
type transfer struct {
	cancel context.CancelFunc
	done   chan struct{}
	// finish runs in the first pass after done is closed.
	finish func()
}

func isLarge(size int64) bool { return size >= largeFrom }

// inBackground does one job with a disk of its own. There must be no transfer.
func inBackground[J job](f *folder, j J, create bool, do func(j J, in dir, base string) error, finish func()) {
	ctx, cancel := context.WithCancel(f.ctx)
	t := &transfer{cancel, make(chan struct{}), finish}
	f.transfer = t
	go func() {
		defer f.inbox.post(func(*mail) {})
		defer close(t.done)
		d, err := f.openDisk(ctx)
		if *j.failed() = err; err != nil {
			return
		}
		defer d.close()
		if _, *j.failed() = d.checkMarker(f.ID); *j.failed() == nil {
			each(d, []J{j}, create, do)
		}
	}()
}

// collect takes the result of a transfer that has ended.
func (f *folder) collect() {
	if t := f.transfer; t != nil {
		select {
		case <-t.done:
			f.transfer, f.shuffled, f.backlog = nil, true, nil
			t.cancel()
			t.finish()
		default:
		}
	}
}

// abandon ends a transfer as a crash would. The next scan makes sense of what it left.
func (f *folder) abandon() {
	if t := f.transfer; t != nil {
		t.cancel()
		<-t.done
	}
}

// readLarge leaves a snapshot with a file's change.
func (f *folder) readLarge(u *upload) {
	was, growing := u.change.stamp, u.change.overdue
	inBackground(f, u, false, func(u *upload, in dir, base string) (err error) {
		u.snapshot, err = in.snapshot(base, reading{growing: growing})
		return err
	}, func() {
		switch c := u.change; {
		case f.changes[u.key] != c:
		case u.err != nil:
			f.pushed(u)
		case c.stamp == was || growing && c.overdue:
			c.stamp, c.read = u.stamp, &u.snapshot
		}
	})
}

// sendLarge sends an upload that is ready to go. Until then its change stays, and guards the file.
func (f *folder) sendLarge(u upload) {
	u.change.sending = true
	inBackground(f, &u, false, func(u *upload, in dir, base string) error {
		if err := in.disk.syncOne(u.name); err != nil { // so that the next flush is quick
			return err
		}
		return f.send(u, in, base, true)
	}, func() {
		u.change.sending = false
		// What has been written is recorded even if the file has left its name, so that its document follows it.
		current := f.changes[u.key]
		if (current == u.change || u.err == nil) && sameFooting(u.was, f.index.at(u.key)) {
			if f.pushed(&u); current == nil {
				f.lost(u.key)
			}
		}
		for _, g := range u.gone.all { // Their news may have come while it was being written.
			f.toCheck.add(g.Resource)
		}
		f.hint(u.name)
	})
}

// sameFooting reports whether two records, which may be nil, tie one name to one version.
func sameFooting(a, b *record) bool {
	if a == nil || b == nil {
		return a == b
	}
	return a.Name == b.Name && a.Version == b.Version
}

// stageLarge returns the download if it has been staged, and otherwise sees to it.
func (f *folder) stageLarge(d *download) *download {
	if ready := f.staged; ready != nil && ready.name == d.name && ready.doc.version == d.doc.version && sameFooting(ready.was, d.was) {
		return ready
	}
	if f.transfer == nil && f.staged == nil {
		f.spared = d.temp
		inBackground(f, d, true, func(d *download, in dir, base string) error {
			if err := f.stage(d, in, base); err != nil || !d.staged {
				return err
			}
			err := in.disk.syncOne(in.join(d.temp))
			if err != nil {
				in.discard(d.temp)
			}
			return err
		}, func() { f.staged = d })
	}
	return nil
}

// dropStaged discards a large download that its document has no more use for.
func (f *folder) dropStaged() {
	if in, err := f.disk.open(path.Dir(f.staged.name), false); err == nil {
		in.discard(f.staged.temp)
		in.close()
	}
	f.staged, f.more = nil, true
}
