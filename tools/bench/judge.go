package bench

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"harborline/client"
	"harborline/internal/ui/cluster"
)

// inbox records every version that becomes readable on one device.
type inbox struct {
	device *cluster.Peer
	events *client.Events

	mu       sync.Mutex
	arrivals map[string]arrival // by version; the first counts
	err      error
}

type arrival struct {
	at  time.Time
	sum [sha256.Size]byte
}

func openInbox(ctx context.Context, device *cluster.Peer) (*inbox, error) {
	events, err := device.Client.Watch(ctx, client.WatchOptions{Kinds: []client.EventKind{client.EventVersion}, Chunks: true})
	if err != nil {
		return nil, err
	}
	in := &inbox{device: device, events: events, arrivals: map[string]arrival{}}
	go func() {
		for in.receive(ctx) {
		}
	}()
	return in, nil
}

func (in *inbox) receive(ctx context.Context) bool {
	event, err := in.events.Next()
	if err == nil && event.Kind == client.EventMissed {
		err = errors.New("the benchmark fell behind its events")
	}
	var content []byte
	for _, chunk := range event.Chunks {
		content = append(content, chunk.Data...)
	}
	if event.ChunksOmitted && event.Size <= maxBlob { // Anything larger is no edit, and reading it would hold up the rest.
		// A failure shows up as wrong content, unless this is a guest who has just lost access.
		content, _ = in.device.Client.ReadAll(ctx, client.Doc{Scope: event.Scope, Resource: event.Resource}, event.Version)
	}
	got := arrival{time.Now(), sha256.Sum256(content)}

	in.mu.Lock()
	defer in.mu.Unlock()
	if _, seen := in.arrivals[event.Version]; !seen && err == nil {
		in.arrivals[event.Version] = got
	}
	in.err = err
	return err == nil
}

func (in *inbox) close() { _ = in.events.Close() }

func (in *inbox) lookup(version string) (got arrival, ok bool, err error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	got, ok = in.arrivals[version]
	return got, ok, in.err
}

// await returns when w became readable here, with the right content.
func (in *inbox) await(ctx context.Context, w *write) (time.Time, error) {
	got, ok, broken := in.lookup(w.version)
	if !ok {
		err := poll(ctx, func() error {
			if got, ok, broken = in.lookup(w.version); ok || broken != nil {
				return nil
			}
			return errors.New("it never arrived")
		})
		if !ok {
			return time.Time{}, fmt.Errorf("version %s on %s: %w", w.version, in.device.Name, errors.Join(err, broken))
		}
	}
	if got.sum != w.sum {
		return time.Time{}, fmt.Errorf("version %s has the wrong content on %s", w.version, in.device.Name)
	}
	return got.at, nil
}

// judge waits for every delivery, checks that nothing went where it should not, and sums up.
func judge(ctx context.Context, start time.Time, spaces []*space, writes []*write, visitors []*cluster.Peer, inboxes map[*cluster.Peer]*inbox) (*LoadReport, error) {
	report := new(LoadReport)
	var saved, delivered, lag []time.Duration
	for _, w := range writes {
		due := start.Add(w.at)
		var slowest time.Duration
		for _, member := range w.space.members {
			if member == w.author {
				continue
			}
			at, err := inboxes[member].await(ctx, w)
			if err != nil {
				return nil, err
			}
			slowest = max(slowest, at.Sub(due))
			report.Deliveries++
		}
		saved, delivered, lag = append(saved, w.saved.Sub(due)), append(delivered, slowest), append(lag, w.started.Sub(due))
	}
	for device, in := range inboxes {
		guest := slices.Index(visitors, device)
		for _, w := range writes {
			got, ok, err := in.lookup(w.version)
			if err != nil {
				return nil, fmt.Errorf("watching %s: %w", device.Name, err)
			}
			if ok && !slices.Contains(w.space.members, device) && (guest < 0 || !w.mayReach(w.space.visits[guest], got.at)) {
				return nil, fmt.Errorf("version %s leaked to %s", w.version, device.Name)
			}
		}
	}
	for _, s := range spaces {
		for _, visits := range s.visits {
			report.Grants += len(visits)
			report.Revocations += len(visits)
		}
	}
	report.Saved, report.Delivered, report.Lag = summarise(saved), summarise(delivered), summarise(lag)
	return report, nil
}

// mayReach reports whether a guest with these visits may have received w by
// the time at. Only the owner is known to have seen each revocation when it returned.
func (w *write) mayReach(visits []visit, at time.Time) bool {
	return slices.ContainsFunc(visits, func(v visit) bool {
		return v.from.Before(at) && (w.author != w.space.members[0] || w.started.Before(v.until))
	})
}
