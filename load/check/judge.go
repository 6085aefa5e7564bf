package check

import (
	"runtime"
	"slices"
	"sync"

	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/load/check/model"
)

// judge replays every history, and returns what it found and the exposures.
func (m *machine) judge(run *Run) (tally, exposures) {
	var mu sync.Mutex
	var leaks exposures
	found := inParallel(m.bySize(), runtime.GOMAXPROCS(0), func(s *space, found tally) {
		t := m.try(s, run, found)
		mu.Lock()
		defer mu.Unlock()
		leaks.add(t.leaks)
	})
	found.add(m.verifySignatures())
	m.judgeStrays(found)
	for _, e := range m.mismatch {
		found.fail(IntactContent, "peer %v delivered other content than was written as version %08x", short(m.device(e.A)), e.B>>32)
	}
	for k, w := range m.writes {
		if m.items[k] == nil && w.savedAt != never {
			found.fail(SavedMeansTwo, "version %v was confirmed, but no peer stored it", short(w.Version))
		}
	}
	for _, err := range m.unread {
		found.gap(err, IDs()...)
	}
	return found, leaks
}

func (m *machine) try(s *space, run *Run, found tally) *trial {
	s.build()
	t := &trial{
		space: s, machine: m, run: run, found: found, all: s.rules.NewView(),
		holdings: map[*content][]holding{}, receipted: map[*content]int64{}, arrivals: map[*record][]arrival{}, passedOn: map[*content]int64{}, begun: map[*content]bool{}, destroyedAt: map[*content]int64{},
		inherited:   map[*content]map[model.ID]*model.View{},
		cutHoldings: map[*record][]holding{}, published: map[*record]int64{}, against: map[identity.DeviceID][]*model.Node{}, lastUnder: map[*model.Node]cutSend{},
	}
	for _, r := range s.records {
		t.all.Add(r.node)
	}
	t.findIssues()
	peers := s.peers()
	for _, p := range peers {
		t.replay(p)
	}
	keys := newKeyring(t)
	for _, c := range s.items {
		if len(t.holdings[c]) == 0 {
			continue
		}
		t.judgeAuthor(c)
		keys.judge(c)
		if w := m.writes[keyOf(c.ID)]; w != nil {
			t.judgeConfirmation(c, w)
		}
	}
	t.judgeRelays()
	t.judgeEvictions()
	t.findHosts()
	t.judgeFaults()
	t.judgeAnswers()
	t.closeExposures()
	if traces := t.traceCuts(); run.alone() {
		judgeExposure(traces, found)
		t.judgeConfirmations()
	} else {
		t.leaks.traces = traces
	}
	return t
}

// verifySignatures checks everything that some peer stored or sent.
func (m *machine) verifySignatures() tally {
	var work []func(tally)
	for _, s := range m.spaces {
		for chunk := range slices.Chunk(s.items, 256) {
			work = append(work, func(found tally) {
				for _, c := range chunk {
					found.expect(c.Verify() == nil, EntitledAuthors, "item %v was accepted with a forged signature", short(c.ID))
				}
			})
		}
		for chunk := range slices.Chunk(s.records, 256) {
			work = append(work, func(found tally) {
				for _, r := range chunk {
					if err := verifyRecord(r.raw); err != nil {
						found.fail(FullCascade, "record %v was accepted although %v", short(r.ID), err)
					}
				}
			})
		}
	}
	return inParallel(work, runtime.GOMAXPROCS(0), func(f func(tally), found tally) { f(found) })
}

func (t *trial) judgeAuthor(c *content) {
	past := t.rules.Past(c.heads)
	if past == nil {
		return // already counted against whoever stored it
	}
	need := model.Read
	switch {
	case c.Kind == item.Vouch, c.Kind == item.Verdict, c.Kind.Answers(), c.Kind == item.Salvage && past.Host(c.Author):
		need = model.Hold
	case c.IsRemark():
		need = model.Comment
	case c.Kind.OfDocument(), c.Kind == item.Erasure:
		need = model.Write
	}
	entitled := past.Member(c.Author) && past.DeviceLevel(c.Author, c.Scope) >= need
	for _, id := range c.Grants {
		entitled = entitled && past.Live(t.rules.Node(id))
	}
	t.found.expect(entitled, EntitledAuthors, "item %v was stored although its author %v lacked %v at the heads that it cites", short(c.ID), short(c.Author), need)
}

func (t *trial) judgeConfirmation(c *content, w *write) {
	if w.savedAt == never {
		return
	}
	var onAuthor, onOther bool
	for _, h := range t.holdings[c] {
		if h.durableAt <= w.savedAt {
			onAuthor = onAuthor || h.peer.device == w.Author
			onOther = onOther || h.peer.device != w.Author && h.permitted
		}
	}
	if at, ok := t.receipted[c]; ok && at <= w.savedAt && !t.run.alone() {
		onOther = true // the sender's machine checks that its receipts are true
	}
	switch {
	case !onAuthor:
		t.found.fail(SavedMeansTwo, "peer %v confirmed %v before its own fsync", short(w.Author), short(c.ID))
	case !onOther:
		t.found.fail(SavedMeansTwo, "peer %v confirmed %v before it was durable on another permitted peer", short(w.Author), short(c.ID))
	default:
		t.found.pass(SavedMeansTwo)
	}
}
