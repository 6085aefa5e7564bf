package client

import (
	"io"
	"sync"
	"sync/atomic"
)

// loan is a caller's content while it is being sent. A request can fail while
// the transport is still reading, and the caller may then rewind it to try again.
type loan struct {
	io.ReadCloser
	ended   atomic.Bool
	reading sync.Mutex
}

func (l *loan) Read(p []byte) (int, error) {
	l.reading.Lock()
	defer l.reading.Unlock()
	if l.ended.Load() {
		return 0, io.ErrClosedPipe
	}
	return l.ReadCloser.Read(p)
}

// end allows no further read. If the content can be rewound, it also waits for one that is under way. A pipe's might never return.
func (l *loan) end(rewinds bool) {
	if rewinds {
		l.reading.Lock()
		defer l.reading.Unlock()
	}
	l.ended.Store(true)
}

func canRewind(content io.Reader) bool {
	seeker, ok := content.(io.Seeker)
	if !ok {
		return false
	}
	_, err := seeker.Seek(0, io.SeekCurrent)
	return err == nil
}
