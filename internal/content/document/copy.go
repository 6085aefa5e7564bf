package document

import (
	"errors"
	"io"
	"runtime"
	"slices"
	"sync"

	"harborline/internal/content/seal"
	"harborline/internal/sync/item"
)

// stretch is some chunks in a row, which one goroutine decrypts.
type stretch struct {
	refs []*Ref
	data []byte
	// done gets the outcome once data is complete, or holds all that precedes a failure.
	done chan error
}

// take lists the next chunks. It prefers to stop where an item does, so that each is loaded once.
func (s *stretch) take(walk *cursor, first *Ref) (next *Ref, err error) {
	s.refs = s.refs[:0]
	size := 0
	for next = first; err == nil; next, err = walk.next() {
		if size >= 2*item.TargetPayload || len(s.refs) == item.MaxBlobs ||
			size >= item.TargetPayload && next.Item != s.refs[len(s.refs)-1].Item {
			break
		}
		s.refs, size = append(s.refs, next), size+int(next.Length)
	}
	s.data = slices.Grow(s.data[:0], size+seal.Padded(min(size, maxCut)))
	return next, err
}

func (s *stretch) open(c Content, src Source) error {
	for _, ref := range s.refs {
		data, err := c.open(s.data, src, ref)
		if err != nil {
			return err
		}
		s.data = data
	}
	return nil
}

// CopyTo writes all the content to w, and meanwhile decrypts what follows on
// other cores. Each goroutine uses a Source of its own. After a failure, w has
// had exactly the chunks before it.
func (c Content) CopyTo(w io.Writer, source func() Source) (written int64, err error) {
	ahead := min(runtime.GOMAXPROCS(0), maxReadAhead) + 1
	var queue []*stretch
	var workers sync.WaitGroup
	defer workers.Wait()
	walk := c.cursor(source())
	next, walkErr := walk.next()
	var spare *stretch
	for {
		for ; walkErr == nil && len(queue) < ahead; spare = nil {
			s := spare
			if s == nil {
				s = &stretch{done: make(chan error, 1)}
			}
			next, walkErr = s.take(walk, next)
			queue = append(queue, s)
			workers.Go(func() { s.done <- s.open(c, source()) })
		}
		if len(queue) == 0 {
			break
		}
		spare, queue = queue[0], queue[1:]
		openErr := <-spare.done
		n, writeErr := w.Write(spare.data)
		if written += int64(n); writeErr != nil || openErr != nil {
			return written, errors.Join(writeErr, openErr)
		}
	}
	if errors.Is(walkErr, io.EOF) {
		return written, nil
	}
	return written, walkErr
}
