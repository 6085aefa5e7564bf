package main

import (
	"context"
	"net"
	"net/rpc"
	"strconv"
	"sync"
	"time"

	"harborline/internal/ui/cluster"
)

// A Board runs on the author's machine. The others post their cards on it, and say when they have read an edit.
type Board struct {
	machines int
	reads    chan time.Time

	mu     sync.Mutex
	topics map[string]*topic
}

type topic struct {
	values  []string
	missing sync.WaitGroup
}

// A Post is one machine's value for a topic.
type Post struct {
	Topic, Value string
	Index        int
}

// Share answers with every machine's value, once all have posted.
func (b *Board) Share(post Post, values *[]string) error {
	b.mu.Lock()
	t := b.topics[post.Topic]
	if t == nil {
		t = &topic{values: make([]string, b.machines)}
		t.missing.Add(b.machines)
		b.topics[post.Topic] = t
	}
	b.mu.Unlock()
	t.values[post.Index] = post.Value
	t.missing.Done()
	t.missing.Wait()
	*values = t.values
	return nil
}

// Ping answers at once.
func (*Board) Ping(bool, *bool) error { return nil }

// Read notes that a reader had the edit oneWay ago, so that no two clocks are compared.
func (b *Board) Read(oneWay time.Duration, _ *bool) error {
	b.reads <- time.Now().Add(-oneWay)
	return nil
}

// A meeting is one machine's connection to the board.
type meeting struct {
	index  int
	board  *Board // only on the author's machine
	client *rpc.Client
	// oneWay is half of the quickest round trip to the board.
	oneWay time.Duration
}

func meet(ctx context.Context, m *machine) (*meeting, error) {
	g, port := &meeting{index: m.index, oneWay: time.Hour}, strconv.Itoa(m.port)
	if m.index == author {
		g.board = &Board{machines: len(m.names), reads: make(chan time.Time, len(m.names)), topics: map[string]*topic{}}
		listener, err := net.Listen("tcp4", ":"+port)
		if err != nil {
			return nil, err
		}
		if err := rpc.Register(g.board); err != nil {
			return nil, err
		}
		go rpc.Accept(listener)
	}
	if err := cluster.Poll(ctx, func() (err error) {
		g.client, err = rpc.Dial("tcp4", net.JoinHostPort(m.names[author], port))
		return err
	}); err != nil {
		return nil, err
	}
	for range 10 {
		start := time.Now()
		if err := g.call(ctx, "Ping", true, new(bool)); err != nil {
			return nil, err
		}
		g.oneWay = min(g.oneWay, time.Since(start)/2)
	}
	return g, nil
}

func (g *meeting) call(ctx context.Context, method string, in, out any) error {
	select {
	case call := <-g.client.Go("Board."+method, in, out, nil).Done:
		return call.Error
	case <-ctx.Done():
		return ctx.Err()
	}
}

// share gives this machine's value, and returns all machines' by index.
func (g *meeting) share(ctx context.Context, topic, value string) ([]string, error) {
	var values []string
	if err := g.call(ctx, "Share", Post{topic, value, g.index}, &values); err != nil {
		return nil, err
	}
	return values, nil
}

func (g *meeting) tellRead(ctx context.Context) error {
	return g.call(ctx, "Read", g.oneWay, new(bool))
}

// lastRead waits for that many readers, and returns when the last of them had the edit.
func (g *meeting) lastRead(ctx context.Context, readers int) (last time.Time, _ error) {
	for range readers {
		select {
		case at := <-g.board.reads:
			if at.After(last) {
				last = at
			}
		case <-ctx.Done():
			return last, ctx.Err()
		}
	}
	return last, nil
}

// leave waits until all machines are done. The board stays a moment, so that its answers get out.
func (g *meeting) leave(ctx context.Context) error {
	_, err := g.share(ctx, "done", "")
	if g.board != nil {
		time.Sleep(time.Second)
	}
	return err
}
