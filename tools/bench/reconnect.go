package bench

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline/client"
	"harborline/internal/app/local/home"
	"harborline/internal/base/await"
	"harborline/internal/peer"
	"harborline/internal/sync/gate"
	"harborline/internal/ui/cluster"
)

const (
	// settle is how long traffic is still counted after a reconnect reports being in sync.
	settle = time.Second
	// slowTrip is a round trip long enough for all other time to be lost in it.
	slowTrip = 200 * time.Millisecond
)

// reconnects measures a reconnect with nothing missing: with a hundredth of the
// blobs, with all of them, and in many spaces.
func (r run) reconnects(ctx context.Context, part *Part) error {
	c, err := r.cluster(ctx, "reconnect", 4)
	if err != nil {
		return err
	}
	defer c.Close()
	book, err := bookOf(c.Community...)
	if err != nil {
		return err
	}
	measure := func(name string, device *cluster.Peer) error {
		r.step("reconnect: " + name)
		if err := inSync(ctx, device); err != nil {
			return err
		}
		if err := await.Sleep(ctx, r.Idle); err != nil {
			return err
		}
		bytes, err := restartTraffic(ctx, device)
		if err != nil {
			return err
		}
		part.add(name+", all traffic of a restart", float64(bytes), "bytes")
		trips, err := roundTrips(ctx, device, book)
		part.add(name+", after the handshake", trips, "round trips")
		return err
	}
	owner := c.Devices[0]
	for i, blobs := range []int{max(1, r.Blobs/100), r.Blobs} {
		p := &pair{run: r, author: owner, reader: c.Devices[1+i]}
		p.Blobs = blobs
		if err := p.fill(ctx); err != nil {
			return err
		}
		if _, err := p.coldSync(ctx); err != nil {
			return err
		}
		if err := measure(fmt.Sprintf("%d blobs", blobs), p.reader); err != nil {
			return err
		}
	}
	if err := r.spread(ctx, owner, c.Devices[3]); err != nil {
		return err
	}
	return measure(fmt.Sprintf("%d spaces", r.EditorSpaces), c.Devices[3])
}

// spread makes an editor a writer in many spaces, each with a document.
func (r run) spread(ctx context.Context, owner, editor *cluster.Peer) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(16)
	for i := range r.EditorSpaces {
		group.Go(func() error {
			made, err := owner.Client.CreateSpace(ctx, client.SpaceRequest{Name: fmt.Sprintf("story-%d", i)})
			if err != nil {
				return err
			}
			doc := client.Doc{Scope: made.Space, Path: "draft"}
			if _, err := owner.Client.Put(ctx, doc, strings.NewReader("draft"), client.WriteOptions{Wait: client.Replicated}); err != nil {
				return err
			}
			granted, err := owner.Client.Grant(ctx, client.GrantRequest{Who: editor.Card, Scope: made.Space, Level: client.Write, Quiet: true})
			if err != nil {
				return err
			}
			if _, err := editor.Client.Join(ctx, granted.Link); err != nil {
				return err
			}
			return awaitDocument(ctx, doc, editor)
		})
	}
	return group.Wait()
}

// restartTraffic restarts a device that misses nothing, and returns all that it sends and receives.
func restartTraffic(ctx context.Context, device *cluster.Peer) (uint64, error) {
	if err := device.Stop(ctx); err != nil {
		return 0, err
	}
	if err := device.Start(ctx); err != nil {
		return 0, err
	}
	if err := inSync(ctx, device); err != nil {
		return 0, err
	}
	if err := await.Sleep(ctx, settle); err != nil {
		return 0, err
	}
	status, err := device.Client.Status(ctx)
	return status.BytesSent + status.BytesReceived, err
}

// roundTrips stops a device, and runs its store over slow connections until it is in sync.
func roundTrips(ctx context.Context, device *cluster.Peer, book hostBook) (_ float64, err error) {
	if err := device.Stop(ctx); err != nil {
		return 0, err
	}
	h, err := home.Open(device.Home)
	if err != nil {
		return 0, err
	}
	defer h.Close()
	key, err := h.Device("")
	if err != nil {
		return 0, err
	}
	var first atomic.Pointer[time.Time]
	m, err := startMember(ctx, memberConfig{device: key, storeDir: peer.StoreDir(device.Home), hosts: book, wrap: func(t gate.Transport) gate.Transport {
		first.CompareAndSwap(nil, new(time.Now()))
		return newSlowLink(ctx, t)
	}})
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, m.stop()) }()
	if err := poll(ctx, m.synced); err != nil {
		return 0, err
	}
	return float64(time.Since(*first.Load())) / float64(slowTrip), nil
}

// slowLink holds each incoming frame back for a whole round trip.
type slowLink struct {
	gate.Transport
	frames chan lateFrame
}

type lateFrame struct {
	data []byte
	err  error
	due  time.Time
}

func newSlowLink(ctx context.Context, t gate.Transport) slowLink {
	l := slowLink{t, make(chan lateFrame, 1<<16)}
	go func() {
		for f := (lateFrame{}); f.err == nil; {
			f.data, f.err = t.ReadFrame()
			f.due = time.Now().Add(slowTrip)
			select {
			case l.frames <- f:
			case <-ctx.Done():
				close(l.frames)
				return
			}
		}
	}()
	return l
}

func (l slowLink) ReadFrame() ([]byte, error) {
	f, open := <-l.frames
	if !open {
		return nil, context.Canceled
	}
	time.Sleep(time.Until(f.due))
	return f.data, f.err
}
