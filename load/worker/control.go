package worker

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline/internal/base/await"
	"harborline/load/check"
	"harborline/load/control"
	"harborline/load/measure"
	"harborline/load/plan"
)

// standIns are the nodes that play a control run in place of the worker's peers.
type standIns struct {
	*worker
	// script is the plan, which here a community peer needs too.
	script *plan.Plan
	nodes  map[plan.PeerID]*control.Node
	// lags has how late each write was sent.
	lags []atomic.Int64
}

func (w *worker) newStandIns() *standIns {
	s := &standIns{worker: w, script: w.plan, nodes: map[plan.PeerID]*control.Node{}}
	if s.script == nil {
		s.script = plan.New(w.Workload)
	}
	s.lags = make([]atomic.Int64, len(s.script.Writes))
	return s
}

func (s *standIns) prepare(ctx context.Context) (err error) {
	network := control.New(s.script, plan.NewContent(s.script, check.Marker), s.layout, s)
	for _, id := range s.Peers {
		port := s.fabric.Port(int(id))
		port.Open()
		if s.nodes[id], err = network.Start(ctx, id, port, s.Home(id)); err != nil {
			return err
		}
		s.online.Add(1)
	}
	return await.Each(ctx, s.Peers, 16*runtime.GOMAXPROCS(0), func(_ context.Context, id plan.PeerID) error { return s.nodes[id].Connect(ctx) })
}

// restOffline has nothing to do: a device that is offline keeps its connections, and is sent nothing.
func (*standIns) restOffline() error { return nil }

func (s *standIns) play(ctx context.Context, group *errgroup.Group) {
	group.Go(func() error {
		for id, write := range s.script.Writes {
			if node := s.nodes[write.Author]; node != nil && write.Timed() && s.sleepUntil(ctx, write.At) {
				s.lags[id].Store(int64(s.now() - write.At))
				node.Write(plan.WriteID(id))
			}
		}
		return nil
	})
}

// Saved implements [control.Observer].
func (s *standIns) Saved(author plan.PeerID, write plan.WriteID) {
	s.observed.Add(measure.Observation{Kind: measure.WriteSaved, Peer: author, ID: int32(write), At: s.now(), Lag: time.Duration(s.lags[write].Load())})
	s.saved.Add(1)
	s.savedBlobs.Add(int64(s.script.Writes[write].Blobs))
}

// Delivered implements [control.Observer].
func (s *standIns) Delivered(reader plan.PeerID, write plan.WriteID) {
	s.observed.Add(measure.Observation{Kind: measure.Delivery, Peer: reader, ID: int32(write), At: s.now()})
	s.deliveries.Add(1)
}

// Failed implements [control.Observer].
func (s *standIns) Failed(peer plan.PeerID, err error) { s.problem(peer, "play the control", err) }
