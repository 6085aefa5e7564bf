package folder

import (
	"context"
	"io/fs"
	"maps"
	"time"

	"harborline/internal/app/moves"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// A missing file may have been dragged into another folder of this device. Its document then ends only once the
// file is saved there, so that the loss of this device leaves it listed somewhere. That follows from the
// other folders' disks and indexes, so a restart has nothing to remember.

const staysUntilSaved = "it has been moved to another synced folder, and its document stays here until it is saved there"

// arrival is where a missing file has turned up.
type arrival struct {
	in *folder
	// record is nil until that folder has sent it.
	record *record
}

// findArrivals looks for missing files in the other folders. One that is held there is not on its way.
func (f *folder) findArrivals(missing []*record) map[*record]arrival {
	found := map[*record]arrival{}
	for _, other := range f.siblings() {
		if other == f || len(missing) == 0 {
			continue
		}
		sought := soughtOf(missing)
		sent := other.index.findTracked(sought)
		if len(sent) < len(missing) {
			other.eachUnsent(func(path string, info fs.FileInfo) {
				for _, r := range sought.onDisk(path, info) {
					if found[r].in == nil {
						found[r] = arrival{in: other}
					}
				}
			})
			sent = other.index.findTracked(sought) // It may have been sent during the walk.
		}
		for r, there := range sent {
			if known := found[r]; known.record == nil || known.record.File != r.File {
				found[r] = arrival{other, there}
			}
		}
	}
	return found
}

// sought has missing files by what they can be known by elsewhere.
type sought struct {
	bySum   map[sum][]*record
	bySize  map[int64][]*record
	byInode map[uint64][]*record
}

func soughtOf(missing []*record) sought {
	s := sought{map[sum][]*record{}, map[int64][]*record{}, map[uint64][]*record{}}
	for _, r := range missing {
		if r.Stamp.Size > 0 {
			s.bySum[r.Sum], s.bySize[r.Stamp.Size] = append(s.bySum[r.Sum], r), append(s.bySize[r.Stamp.Size], r)
		}
		if r.File.certain() {
			s.byInode[r.File.Inode] = append(s.byInode[r.File.Inode], r)
		}
	}
	return s
}

// onDisk returns the missing files that a file is, or has the size and the start of.
func (s sought) onDisk(path string, info fs.FileInfo) (same []*record) {
	for _, r := range s.byInode[sysOf(info).inode] {
		if identifyPath(path) == r.File {
			same = append(same, r)
		}
	}
	if alike := s.bySize[info.Size()]; len(alike) > 0 && len(same) == 0 {
		starts := readStarts([]unsentFile{{path: path}})
		for _, r := range alike {
			if starts[r.start()] != nil {
				same = append(same, r)
			}
		}
	}
	return same
}

// findTracked returns the records that are the sought files, or else have their bytes. Any goroutine may call it.
func (x *index) findTracked(s sought) map[*record]*record {
	x.mu.RLock()
	defer x.mu.RUnlock()
	copies, same := map[*record]*record{}, map[*record]*record{}
	for _, there := range x.records[tracked] {
		for _, r := range s.bySum[there.Sum] {
			copies[r] = there
		}
		for _, r := range s.byInode[there.File.Inode] {
			if r.File == there.File {
				same[r] = there
			}
		}
	}
	maps.Copy(copies, same)
	return copies
}

// isSafe reports whether the file is as safe in its new folder as it can be.
func (a arrival) isSafe(ctx context.Context) bool {
	return a.record != nil && (!a.record.unsaved() || a.in.isSaved(a.record.Version) ||
		moves.IsAlone(a.in.node(), a.in.device(), a.in.scope) && a.in.node().Sync(ctx) == nil)
}

// awaitArrivals returns the missing files whose documents may not end yet. Of the others, it notes those that have moved.
func (f *folder) awaitArrivals(due []*task) set[key] {
	var missing []*record
	for _, t := range due {
		// A document that no other peer has ever had is no safer here.
		if r := f.index.at(f.Naming.key(t.name)); r != nil && !r.Doubted && f.catalog.docs[r.Resource] != nil && (r.Anchor != item.ID{} || f.isSaved(r.Version)) {
			missing = append(missing, r)
		}
	}
	began, awaited := time.Now(), set[key]{}
	for r, a := range f.findArrivals(missing) {
		k := f.Naming.key(r.Name)
		_, wasAwaited := f.leaving[k]
		if !a.isSafe(f.ctx) {
			awaited.add(k)
		} else if (wasAwaited || r.File.certain() && a.record.File == r.File) && f.mayMoveTo(a.in) && a.in.beganAsMove(a.record.Resource) {
			f.handOver(r.Resource, func(h *handover) { h.successor = vault.Doc{Scope: a.in.scope, Resource: a.record.Resource} })
		}
	}
	again := time.Now().Add(max(minRetry, searchShare*time.Since(began)))
	for k := range awaited {
		f.leaving[k] = again
		f.wakeAt(again)
	}
	return awaited
}

// beganAsMove reports whether a document was made of another folder's file.
func (f *folder) beganAsMove(resource item.ResourceID) bool {
	history := f.node().Reader.History(f.scope.Space, resource)
	if len(history) == 0 {
		return false
	}
	first, err := f.vault().Stat(f.scope, resource, history[0].ID)
	return err == nil && first.Author == f.device() && first.Action == document.MovedHere
}
