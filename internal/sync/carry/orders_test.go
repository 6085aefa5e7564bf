package carry

import (
	"slices"
	"testing"
	"time"

	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// bench is a relay whose reader repeats its orders, and hosts that each send one item after another.
type bench struct {
	orders Orders[string]
	now    time.Time
	hosts  []*benchHost
	wanted []item.ID
	soon   bool
}

type benchHost struct {
	name string
	// each is how long an item takes. With zero the host is silent.
	each time.Duration
	// lacks makes it refuse everything, and feeds send live writes too.
	lacks, feeds bool
	queue        []item.ID
	since        time.Time
	received     uint64
	asked, sent  int
}

const benchStep = 10 * time.Millisecond

// play has the first host name some items, and returns how long they took.
func (b *bench) play(t *testing.T, items int) time.Duration {
	t.Helper()
	began := b.now.Add(time.Hour)
	for i := range items {
		b.wanted = append(b.wanted, item.ID{byte(i), byte(i >> 8)})
	}
	for b.now = began; len(b.wanted) > 0; b.now = b.now.Add(benchStep) {
		if b.now.Sub(began) > 5*time.Minute {
			t.Fatalf("%d items never came", len(b.wanted))
		}
		if b.now.Sub(began)%time.Second == 0 {
			b.remind()
		}
		var hosts []Host[string]
		for i, h := range b.hosts {
			if b.work(h); i == 0 || b.orders.Short(b.now) {
				hosts = append(hosts, Host[string]{Peer: h.name, Received: h.received})
			}
		}
		b.orders.Ask(b.now, hosts, b.request)
	}
	return b.now.Sub(began)
}

func (b *bench) remind() {
	priority := protocol.Later
	if b.soon {
		priority = protocol.Soon
	}
	for _, id := range b.wanted {
		b.orders.Add(b.now, id, b.hosts[0].name, "reader", priority)
	}
}

func (b *bench) request(r Request[string], id item.ID) {
	h := b.hosts[slices.IndexFunc(b.hosts, func(h *benchHost) bool { return h.name == r.To })]
	if r.Recall {
		h.queue = slices.DeleteFunc(h.queue, func(other item.ID) bool { return other == id })
	} else if h.asked++; !slices.Contains(h.queue, id) {
		if h.queue = append(h.queue, id); len(h.queue) == 1 {
			h.since = b.now
		}
	}
}

func (b *bench) work(h *benchHost) {
	if h.feeds || h.each > 0 && len(h.queue) > 0 {
		h.received += trickleBytes
	}
	switch {
	case len(h.queue) == 0:
	case h.lacks:
		b.orders.Refused(h.queue[0], h.name)
		h.queue = h.queue[1:]
	case h.each > 0 && b.now.Sub(h.since) >= h.each:
		id := h.queue[0]
		if h.queue, h.since, h.sent = h.queue[1:], b.now, h.sent+1; len(b.orders.Came(b.now, id, h.name)) > 0 {
			b.wanted = slices.DeleteFunc(b.wanted, func(other item.ID) bool { return other == id })
		}
	}
}

func TestABacklogComesOnceAndAboutAsSoonAsTheHostsCanSendIt(t *testing.T) {
	const quick, items = 50 * time.Millisecond, 120
	for name, tc := range map[string]struct {
		hosts  []benchHost
		within time.Duration
	}{
		"one host":          {[]benchHost{{each: quick}}, items * quick * 12 / 10},
		"three alike":       {[]benchHost{{each: quick}, {each: quick}, {each: quick}}, items * quick / 3 * 13 / 10},
		"its own is full":   {[]benchHost{{feeds: true}, {each: quick}, {each: quick}}, items * quick / 2 * 13 / 10},
		"two are cut off":   {[]benchHost{{each: quick}, {}, {}}, items*quick*12/10 + overdueAfter},
		"the others lack":   {[]benchHost{{each: quick}, {lacks: true}, {lacks: true}}, items * quick * 12 / 10},
		"every one is slow": {[]benchHost{{each: 2 * time.Second}, {each: 2 * time.Second}, {each: 2 * time.Second}}, items * 2 * time.Second / 3 * 12 / 10},
	} {
		t.Run(name, func(t *testing.T) {
			var b bench
			for i := range tc.hosts {
				tc.hosts[i].name, b.hosts = string(rune('a'+i)), append(b.hosts, &tc.hosts[i])
			}
			if took := b.play(t, items); took > tc.within {
				t.Errorf("it took %v, and should take %v at most", took, tc.within)
			}
			sent := 0
			for _, h := range b.hosts {
				sent += h.sent
			}
			if sent != items {
				t.Errorf("%d copies were sent of %d items", sent, items)
			}
			if b.orders.Ask(b.now.Add(linger), nil, b.request); !b.orders.Next().IsZero() || b.orders.Short(b.now.Add(linger)) {
				t.Error("it does not come to rest")
			}
		})
	}
}

func TestAFewItemsAndUrgentOnesAreAskedOnlyOfTheHostThatNamedThem(t *testing.T) {
	for items, soon := range map[int]bool{firstWindow: false, 50: true} {
		b := bench{soon: soon, hosts: []*benchHost{{name: "own", each: 100 * time.Millisecond}, {name: "other", each: benchStep}}}
		if b.play(t, items); b.hosts[0].asked != items || b.orders.Short(b.now) {
			t.Errorf("of %d items, its own host was asked for %d and the other for %d", items, b.hosts[0].asked, b.hosts[1].asked)
		}
	}
}

func TestAnOrderIsRepeatedWhileAReaderWaitsAndThenForgotten(t *testing.T) {
	var orders Orders[string]
	began, asked := time.Unix(0, 0), 0
	orders.Add(began, item.ID{1}, "host", "reader", protocol.Later)
	orders.Add(began, item.ID{2}, "host", "reader", protocol.Sooner)
	for now := began; !now.IsZero(); now = orders.Next() {
		orders.Ask(now, []Host[string]{{Peer: "host"}}, func(Request[string], item.ID) { asked++ })
	}
	if asked != int(forgetAfter/repeatAfter) || orders.Has(item.ID{1}) {
		t.Errorf("it was asked for %d times", asked)
	}
}
