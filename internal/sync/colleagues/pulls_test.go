package colleagues

import (
	"slices"
	"testing"
	"time"

	"harborline/internal/sync/item"
)

type link struct{ stalled bool }

func (l *link) Answers() (bool, time.Duration) { return !l.stalled, 40 * time.Millisecond }

var start = time.Unix(1e9, 0)

func idOf(i int) item.ID { return item.ID{byte(i), byte(i >> 8), 1} }

func askedOf(steps Steps[*link], peer *link) (ids []item.ID) {
	for _, r := range steps.Requests {
		if r.To == peer {
			ids = append(ids, r.IDs...)
		}
	}
	return ids
}

func TestAnItemThatManyNameIsAskedForOnce(t *testing.T) {
	var p Pulls[*link]
	first, second := new(link), new(link)
	p.Name(first, idOf(1))
	if got := askedOf(p.Step(start, 0), first); !slices.Equal(got, []item.ID{idOf(1)}) {
		t.Fatalf("the first to name it was asked for %v", got)
	}
	p.Name(second, idOf(1))
	if steps := p.Step(start.Add(lateAfter/2), 0); len(steps.Requests) > 0 || !slices.Equal(steps.Slow, []*link{first}) {
		t.Fatalf("a slow answer should only have its link tested: %+v", steps)
	}
	if steps := p.Step(start.Add(2*lateAfter), 2*lateAfter); len(steps.Requests) > 0 {
		t.Fatalf("it was asked for again though everything is late: %+v", steps)
	}
	if others := p.Came(start, idOf(1), first); len(others) > 0 || p.Missing() > 0 {
		t.Fatalf("%d items are missing, and %v are to skip it", p.Missing(), others)
	}
}

func TestAnotherIsAskedWhenTheFirstFails(t *testing.T) {
	failures := map[string]func(*Pulls[*link], *link) time.Time{
		"stalls":   func(_ *Pulls[*link], l *link) time.Time { l.stalled = true; return start },
		"leaves":   func(p *Pulls[*link], l *link) time.Time { p.Forget(start, l); return start },
		"holds on": func(*Pulls[*link], *link) time.Time { return start.Add(2 * lateAfter) },
	}
	for name, fail := range failures {
		var p Pulls[*link]
		first, second := new(link), new(link)
		p.Name(first, idOf(1))
		p.Name(second, idOf(1))
		p.Step(start, 0)
		now := fail(&p, first)
		if got := askedOf(p.Step(now, 0), second); len(got) != 1 {
			t.Errorf("the first %s, and the second was asked for %v", name, got)
		}
		if others := p.Came(now, idOf(1), second); slices.Contains(others, first) == (name == "leaves") {
			t.Errorf("the first %s, and %v are told to skip it", name, others)
		}
	}
}

func TestABacklogComesFromAllWhoNameItInOrder(t *testing.T) {
	var p Pulls[*link]
	peers := []*link{{}, {}, {}, {}}
	for _, peer := range peers {
		for i := range 1000 {
			p.Name(peer, idOf(i))
		}
	}
	sent, seen := map[*link]int{}, map[item.ID]bool{}
	for now := start; p.Missing() > 0; now = now.Add(time.Second / 4) {
		for _, r := range p.Step(now, 0).Requests {
			for _, id := range r.IDs {
				if id != idOf(len(seen)) {
					t.Fatalf("request %d is out of order, or a second one", len(seen))
				}
				sent[r.To], seen[id] = sent[r.To]+1, true
				p.Came(now.Add(time.Second/4), id, r.To)
			}
		}
	}
	for i, peer := range peers {
		if named, done := p.Progress(peer); sent[peer] < 200 || named != 1000 || done != named {
			t.Errorf("peer %d sent %d, and %d of its %d are done", i, sent[peer], done, named)
		}
	}
}

func TestAQuickPeerIsAskedForMoreAtATime(t *testing.T) {
	var p Pulls[*link]
	peer, trips := new(link), 0
	for i := range 4000 {
		p.Name(peer, idOf(i))
	}
	for owed := askedOf(p.Step(start, 0), peer); len(owed) > 0; trips++ {
		var next []item.ID
		for _, id := range owed {
			p.Came(start, id, peer)
			next = append(next, askedOf(p.Step(start, 0), peer)...)
		}
		owed = next
	}
	if trips > 25 || p.Missing() > 0 {
		t.Errorf("%d round trips left %d items", trips, p.Missing())
	}
}

func TestNamesThatAreNeverHonouredAreBoundedAndGivenUp(t *testing.T) {
	var p Pulls[*link]
	liar, honest := new(link), new(link)
	for i := range maxNamed + 1 {
		if room := p.Name(liar, idOf(i)); room != (i < maxNamed) {
			t.Fatalf("name %d was taken: %v", i, room)
		}
	}
	if !p.Name(honest, idOf(maxNamed)) || len(askedOf(p.Step(start, 0), honest)) != 1 {
		t.Fatal("one peer's names held up another's")
	}
	p.Came(start, idOf(maxNamed), honest)
	var failed []*link
	now := start
	for next := start; !next.IsZero(); {
		now = next
		steps := p.Step(now, 0)
		failed, next = append(failed, steps.Failed...), steps.Next
	}
	if !slices.Equal(failed, []*link{liar}) || p.Missing() > 0 || now.Sub(start) > lateAfter+lostAfter+time.Second {
		t.Errorf("after %v, %d items are missing and %d peers have failed", now.Sub(start), p.Missing(), len(failed))
	}
}
