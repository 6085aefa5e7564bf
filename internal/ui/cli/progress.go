package cli

import (
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// progress is a line on the terminal that shows a long command at work.
type progress struct {
	done atomic.Int64
	// stop erases the line. Call it before printing anything else.
	stop func()
}

// progress starts showing label, with the share done of total bytes if total is positive.
// Nothing is shown for a quick command, or when stderr is not a terminal.
func (e *env) progress(label string, total int64) *progress {
	p := &progress{stop: func() {}}
	if !isTerminal(e.Stderr) {
		return p
	}
	stop, stopped := make(chan struct{}), make(chan struct{})
	p.stop = sync.OnceFunc(func() { close(stop); <-stopped })
	go func() {
		defer close(stopped)
		start, width := time.Now(), 0
		for pause := progressDelay; ; pause = 100 * time.Millisecond {
			select {
			case <-time.After(pause):
				line := describeProgress(printable(label), p.done.Load(), total, time.Since(start))
				width = max(width, len(line))
				fmt.Fprintf(e.Stderr, "\r%-*s", width, line)
			case <-stop:
				if width > 0 {
					fmt.Fprintf(e.Stderr, "\r%*s\r", width, "")
				}
				return
			}
		}
	}()
	return p
}

func describeProgress(label string, done, total int64, elapsed time.Duration) string {
	seconds := int(elapsed.Seconds())
	switch {
	case total > 0 && done >= total:
		return fmt.Sprintf("%s: %s, waiting for confirmation, %ds", label, size(total), seconds)
	case total > 0:
		return fmt.Sprintf("%s: %d%%, %s of %s, %ds", label, done*100/total, size(done), size(total), seconds)
	case done > 0:
		return fmt.Sprintf("%s: %s, %ds", label, size(done), seconds)
	default:
		return fmt.Sprintf("%s: %ds", label, seconds)
	}
}

// Write counts bytes as done.
func (p *progress) Write(b []byte) (int, error) {
	p.done.Add(int64(len(b)))
	return len(b), nil
}

// track counts what is read from r as done.
func (p *progress) track(r io.Reader) io.Reader { return io.TeeReader(r, p) }

// during shows label while work runs.
func during[T any](e *env, label string, work func() (T, error)) (T, error) {
	defer e.progress(label, 0).stop()
	return work()
}
