package worker

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"time"

	"harborline/load/check"
	"harborline/load/plan"
)

// ask questions the worker's peers throughout the load and its faults, for the checker to judge
// the answers. A peer that has just started goes first, since it is the likeliest to be behind.
func (w *worker) ask(ctx context.Context) {
	var asking sync.WaitGroup
	defer asking.Wait()
	r, every := rand.New(rand.NewPCG(uint64(w.Workload.Seed), uint64(w.Peers[0]))), askDevicesEvery
	if w.plan == nil {
		every = askHostEvery
	}
	open := make(chan struct{}, maxQuestions)
	for turn, at := 0, max(w.now(), 0); at < w.Workload.Duration.Duration()+plan.Settle && ctx.Err() == nil; turn++ {
		m := w.members[w.Peers[r.IntN(len(w.Peers))]]
		started := w.started
		if at > w.now()+every {
			started = nil // a wave of starts must not become a wave of questions
		}
		select {
		case m = <-started:
		case <-time.After(at - w.now()):
		case <-ctx.Done():
		}
		at = max(at, w.now()) + every
		l, _ := m.current()
		if l == nil || len(open) == cap(open) {
			continue
		}
		open <- struct{}{}
		topic, found := m.topic(r)
		asking.Go(func() {
			defer func() { <-open }()
			ctx, cancel := context.WithTimeout(l.ctx, timeout)
			defer cancel()
			q := check.Questioner{Recorder: l.recorder, Client: m.client}
			if q.Status(ctx); found {
				reads := [...]func(context.Context, check.Topic){q.List, q.Get, q.Can}
				reads[turn%len(reads)](ctx, topic)
			}
		})
	}
}

// topic picks one of the scopes that the device may read now, with the busier of
// two draws, and the document that was last written there as of some recent moment.
func (m *member) topic(r *rand.Rand) (t check.Topic, found bool) {
	if m.plan == nil {
		return t, false
	}
	p, now := m.plan, m.now()
	access := p.Access(m.person)
	scopes := slices.DeleteFunc(slices.Sorted(maps.Keys(access)), func(scope plan.ScopeID) bool {
		_, permitted := plan.Find(access[scope], now)
		return !permitted || len(p.Scopes[scope].Writes) == 0
	})
	if len(scopes) == 0 {
		return t, false
	}
	scope := scopes[r.IntN(len(scopes))]
	if other := scopes[r.IntN(len(scopes))]; len(p.Scopes[other].Writes) > len(p.Scopes[scope].Writes) {
		scope = other
	}
	space, err := m.writer.found(scope)
	if err != nil {
		return t, false
	}
	writes, moment := p.Scopes[scope].Writes, now-time.Duration(r.Int64N(int64(2*plan.Settle)))
	next := sort.Search(len(writes), func(i int) bool { return p.Writes[writes[i]].At > moment })
	return check.Topic{Scope: space.ScopeID(scope), Name: space.Scope(scope), Path: m.writer.content.Path(p.Writes[writes[max(next-1, 0)]].Doc)}, true
}
