package foldersync

import (
	"cmp"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"
)

// job is work on one file.
type job interface {
	file() string
	// failed returns the place of the job's error. A job that has one is over.
	failed() *error
}

// task is the common part of jobs.
type task struct {
	name string
	err  error
}

func (t *task) file() string   { return t.name }
func (t *task) failed() *error { return &t.err }

// each does the jobs that have not failed, in parallel, each with its file's
// directory open. Jobs that are sorted by name share the opening.
func each[J job](d *disk, jobs []J, create bool, do func(j J, in dir, base string) error) {
	jobs = slices.DeleteFunc(slices.Clone(jobs), func(j J) bool { return *j.failed() != nil })
	var group errgroup.Group
	group.SetLimit(workers)
	for len(jobs) > 0 {
		n, parent := 1, path.Dir(jobs[0].file())
		for n < min(len(jobs), maxRun) && path.Dir(jobs[n].file()) == parent {
			n++
		}
		run := jobs[:n]
		jobs = jobs[n:]
		group.Go(func() error {
			in, err := d.open(parent, create)
			for _, j := range run {
				if *j.failed() = err; err == nil {
					*j.failed() = do(j, in, path.Base(j.file()))
				}
			}
			if err == nil {
				in.close()
			}
			return nil
		})
	}
	_ = group.Wait() // errors stay with their jobs
}

// rank orders work: the lower class first, and then by name.
type rank struct {
	class int
	name  string
}

func (r rank) compare(other rank) int {
	if r.class != other.class {
		return cmp.Compare(r.class, other.class)
	}
	return cmp.Compare(r.name, other.name)
}

// The classes of work.
const (
	// ready work holds up other work until it is done.
	ready = iota
	edit
	addition
	// waiting work stays in line while a large file is in hand.
	waiting
)

// batcher picks the work that one pass takes, in time linear in the work that waits.
type batcher[T any] struct {
	// batches is how many to keep in order, if more than one.
	batches int
	picks   []pick[T]
	// full is set once something has been dropped, and last is then the worst that is in.
	full bool
	last rank
}

func (b *batcher[T]) limit() int { return max(1, b.batches) * maxBatch }

type pick[T any] struct {
	rank
	size int64
	work T
}

func (b *batcher[T]) offer(r rank, size int64, work T) {
	if b.full && r.compare(b.last) > 0 {
		return
	}
	if b.picks = append(b.picks, pick[T]{r, size, work}); len(b.picks) == 2*b.limit() {
		b.trim()
	}
}

func (b *batcher[T]) trim() {
	slices.SortFunc(b.picks, func(x, y pick[T]) int { return x.compare(y.rank) })
	if n := b.limit(); len(b.picks) > n {
		b.picks, b.full, b.last = b.picks[:n], true, b.picks[n-1].rank
	}
}

// take returns the first batch in order, and whether there is more to do at once.
func (b *batcher[T]) take() (batch []T, more bool) {
	b.trim()
	var total int64
	for i, p := range b.picks {
		if total += p.size; i == maxBatch || i > 0 && total > maxBatchBytes {
			return batch, p.class != waiting
		}
		batch = append(batch, p.work)
	}
	return batch, b.full && b.last.class != waiting
}

// rest returns the work that follows the first n picks, and need not wait.
func (b *batcher[T]) rest(n int) (work []T) {
	for _, p := range b.picks[n:] {
		if p.class != waiting {
			work = append(work, p.work)
		}
	}
	return work
}
