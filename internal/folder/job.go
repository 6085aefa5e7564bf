package folder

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

// firstBatch sorts jobs, the urgent ones first and then by name, and returns as many as one pass takes.
func firstBatch[J job](f *folder, jobs []J, describe func(J) (urgent bool, size int64)) []J {
	slices.SortFunc(jobs, func(a, b J) int {
		urgentA, _ := describe(a)
		urgentB, _ := describe(b)
		switch {
		case urgentA == urgentB:
			return cmp.Compare(a.file(), b.file())
		case urgentA:
			return -1
		}
		return 1
	})
	var total int64
	for i, j := range jobs {
		_, size := describe(j)
		if total += size; i == maxBatch || i > 0 && total > maxBatchBytes {
			f.more = true
			return jobs[:i]
		}
	}
	return jobs
}
