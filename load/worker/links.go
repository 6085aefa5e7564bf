package worker

import (
	"context"

	"harborline/load/link"
	"harborline/load/measure"
	"harborline/load/plan"
	"harborline/load/workload"
)

// links returns the links that the tool itself enforces.
func (c Config) links() link.Links {
	if c.Workload.Links == nil {
		return link.Links{}
	}
	dealt := plan.DealLinks(c.Workload)
	return link.Links{Loss: c.Workload.Links.LossPercent / 100, Of: func(peer int) (link.Rates, bool) {
		class, ok := dealt.Of(plan.PeerID(peer))
		if !ok || c.OutsideLinks && dealt.Role(plan.PeerID(peer)) == workload.Community {
			return link.Rates{}, false
		}
		return link.Rates{Up: class.Up.BytesPerSecond(), Down: class.Down.BytesPerSecond()}, true
	}}
}

// meter logs the bytes that each peer sends and receives in each second of the load.
func (w *worker) meter(ctx context.Context) {
	type totals struct{ sent, received int64 }
	before, last := map[plan.PeerID]totals{}, plan.SetUp
	for at := max(w.now(), 0); at <= w.Workload.Duration.Duration() && w.sleepUntil(ctx, at); at = last.Truncate(measure.MeterEvery) + measure.MeterEvery {
		now := w.now()
		for _, id := range w.Peers {
			sent, received := w.fabric.Carried(int(id))
			if was := before[id]; last != plan.SetUp && was != (totals{sent, received}) {
				w.observed.Add(measure.Observation{Kind: measure.Carried, Peer: id, At: last, Lag: now - last, Sent: sent - was.sent, Received: received - was.received})
			}
			before[id] = totals{sent, received}
		}
		last = now
	}
}
