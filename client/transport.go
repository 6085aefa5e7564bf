package client

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	// maxDirectBody is the largest body that is sent before the answer is looked
	// for. A peer that refuses a request still reads this much of it.
	maxDirectBody = 192 << 10
	// answerBuffer lets a typical answer, or an event and its chunks, arrive in one system call.
	answerBuffer = 16 << 10
	// uploadBuffer holds a piece of a streamed body together with its framing.
	uploadBuffer = 64 << 10
	// At most maxIdleConns connections wait for the next call, for at most idleLife.
	maxIdleConns = 64
	idleLife     = time.Minute
)

// An idle connection holds no buffer.
var (
	requestBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}
	answerReaders  = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, answerBuffer) }}
)

// socketTransport reaches the socket of one home. It makes a small exchange on
// the caller's goroutine, where [http.Transport] would pass it through two
// others, and waking their threads takes longer than the peer does to answer.
type socketTransport struct {
	home string
	// uploads carries the bodies that may be answered while they are still being sent.
	uploads *http.Transport

	mu   sync.Mutex
	idle []net.Conn
	// expiry is set while it is due to close the idle connections.
	expiry *time.Timer
}

func newSocketTransport(home string) *socketTransport {
	return &socketTransport{home: home, uploads: &http.Transport{
		DialContext:         func(ctx context.Context, _, _ string) (net.Conn, error) { return dial(ctx, home) },
		MaxIdleConnsPerHost: maxIdleConns,
		IdleConnTimeout:     idleLife,
		DisableCompression:  true,
		WriteBufferSize:     uploadBuffer,
	}}
}

// RoundTrip implements [http.RoundTripper].
func (t *socketTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	if inMemory := req.Body == nil || req.GetBody != nil; !inMemory || req.ContentLength > maxDirectBody {
		return t.uploads.RoundTrip(req)
	}
	message := requestBuffers.Get().(*bytes.Buffer)
	defer requestBuffers.Put(message)
	message.Reset()
	if err := req.Write(message); err != nil {
		return nil, err
	}
	for ctx := req.Context(); ctx.Err() == nil; {
		conn, reused, err := t.take(ctx)
		if err != nil {
			return nil, err
		}
		resp, repeatable, err := t.exchange(conn, req, message.Bytes())
		// An idle connection may be to a peer that has stopped since.
		if err == nil || !reused || !repeatable {
			return resp, err
		}
	}
	return nil, context.Cause(req.Context())
}

// exchange sends a request and reads the head of its answer. After a failure,
// repeatable means that the request cannot have changed anything.
func (t *socketTransport) exchange(conn net.Conn, req *http.Request, message []byte) (_ *http.Response, repeatable bool, _ error) {
	a := &answer{transport: t, conn: conn, ctx: req.Context()}
	a.detach = context.AfterFunc(a.ctx, func() { _ = conn.Close() })
	if _, err := conn.Write(message); err != nil {
		return nil, true, a.fail(err)
	}
	a.reader = answerReaders.Get().(*bufio.Reader)
	a.reader.Reset(conn)
	resp, err := http.ReadResponse(a.reader, req)
	if err != nil {
		return nil, req.Method == http.MethodGet, a.fail(err)
	}
	a.body, a.reusable, resp.Body = resp.Body, !resp.Close, a
	return resp, false, nil
}

// take returns the connection that was used last, or a new one.
func (t *socketTransport) take(ctx context.Context) (conn net.Conn, reused bool, err error) {
	t.mu.Lock()
	if last := len(t.idle) - 1; last >= 0 {
		conn, t.idle = t.idle[last], t.idle[:last]
	}
	t.mu.Unlock()
	if conn != nil {
		return conn, true, nil
	}
	conn, err = dial(ctx, t.home)
	return conn, false, err
}

func (t *socketTransport) keep(conn net.Conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.idle) == maxIdleConns {
		_ = conn.Close()
		return
	}
	if t.idle = append(t.idle, conn); t.expiry == nil {
		t.expiry = time.AfterFunc(idleLife, t.closeIdle)
	}
}

func (t *socketTransport) closeIdle() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, conn := range t.idle {
		_ = conn.Close()
	}
	if t.expiry != nil {
		t.expiry.Stop()
	}
	t.idle, t.expiry = nil, nil
}

// CloseIdleConnections is what [Client.Close] calls.
func (t *socketTransport) CloseIdleConnections() {
	t.closeIdle()
	t.uploads.CloseIdleConnections()
}

// answer is the body of a response. It owns its connection until it has been
// read to the end or closed. Close may be called while Read waits.
type answer struct {
	transport *socketTransport
	conn      net.Conn
	reader    *bufio.Reader
	body      io.Reader
	reusable  bool

	ctx context.Context
	// detach stops ctx from closing the connection, and reports whether it was in time.
	detach func() bool
	ended  sync.Once
	// failure repeats, so that a body that was cut short never seems to have ended.
	failure error
}

func (a *answer) Read(p []byte) (int, error) {
	if a.failure != nil {
		return 0, a.failure
	}
	n, err := a.body.Read(p)
	if errors.Is(err, io.EOF) {
		a.ended.Do(a.release)
	} else if err != nil {
		a.failure = a.fail(err)
		return n, a.failure
	}
	return n, err
}

// release passes the connection and the reader on. A body that has reported its end touches neither again.
func (a *answer) release() {
	if a.detach() && a.reusable {
		a.transport.keep(a.conn)
	} else {
		_ = a.conn.Close()
	}
	a.reader.Reset(nil)
	answerReaders.Put(a.reader)
}

func (a *answer) Close() error {
	a.ended.Do(func() {
		a.detach()
		_ = a.conn.Close()
	})
	return nil
}

// fail ends the exchange, and blames the context if that is what closed the connection.
func (a *answer) fail(err error) error {
	_ = a.Close()
	if a.ctx.Err() != nil {
		return context.Cause(a.ctx)
	}
	return err
}
