package sim

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/replicate"
	"harborline/load/measure"
)

// never is the time of what did not happen.
const never = time.Duration(math.MaxInt64)

// tally is what has been measured in a trial.
type tally struct {
	world       *world
	phases      []*phase
	stopwatches []*stopwatch
	// steps has each item's way through the peers.
	steps map[item.ID][]measure.Step
	// reached has who was sent any of an item, or has had it.
	reached map[copyOn]bool
}

type copyOn struct {
	id item.ID
	on *peer
}

// phase is a stretch of a trial, with the edits and frames that began in it.
type phase struct {
	name   string
	began  time.Time
	edits  []*timedEdit
	byKind map[string]volume
	// bytesFrom has what each community peer sent.
	bytesFrom map[*peer]int
}

type volume struct{ frames, bytes int }

func (v volume) plus(o volume) volume { return volume{v.frames + o.frames, v.bytes + o.bytes} }

// stopwatch is the time until something came true.
type stopwatch struct {
	what string
	done bool
	took time.Duration
}

func (ta *tally) follow(w *world) {
	ta.world, ta.steps, ta.reached = w, map[item.ID][]measure.Step{}, map[copyOn]bool{}
	w.onFrame = ta.noteFrame
	w.onAudit = func(p *peer, a replicate.Audit) {
		ta.reached[copyOn{a.ID, p}] = true
		switch a.Kind {
		case replicate.AuditArrived:
			ta.noteStep(a.ID, measure.Step{Kind: measure.Arrived, Peer: measure.TagOf(p.id), Other: measure.TagOf(a.Peer)})
		case replicate.AuditItem:
			ta.noteStep(a.ID, measure.Step{Kind: measure.Stored, Peer: measure.TagOf(p.id), Other: measure.TagOf(a.Peer)})
		}
	}
}

func (ta *tally) begin(name string) *phase {
	ph := &phase{name: name, began: ta.world.now, byKind: map[string]volume{}, bytesFrom: map[*peer]int{}}
	ta.phases = append(ta.phases, ph)
	return ph
}

func (ta *tally) noteStep(id item.ID, step measure.Step) {
	step.At = ta.world.now.Sub(epoch)
	ta.steps[id] = append(ta.steps[id], step)
}

func (ta *tally) noteFrame(from, to *peer, m protocol.Message, size int) {
	kind := describe(m)
	switch m := m.(type) {
	case *protocol.Item:
		kind = ta.noteItem(from, to, m.Item, m.Flags, true)
	case *protocol.Envelopes:
		kind = "keys"
	case *protocol.Piece:
		kind = ta.noteItem(from, to, ta.world.items[m.ID], m.Flags, !m.More)
	case *protocol.Blob:
		ta.noteItem(from, to, m.Item, 0, false)
	}
	ph := ta.phases[len(ta.phases)-1]
	if ph.byKind[kind] = ph.byKind[kind].plus(volume{1, size}); from.community {
		ph.bytesFrom[from] += size
	}
}

// noteItem notes that some of an item was sent, or the last of it, and returns the kind of traffic that this is.
func (ta *tally) noteItem(from, to *peer, it *item.Item, flags protocol.ItemFlags, last bool) (kind string) {
	step := measure.Step{Kind: measure.Sent, Peer: measure.TagOf(from.id), Other: measure.TagOf(to.id)}
	switch {
	case it.Kind == item.Epoch || it.Kind == item.Envelope:
		kind = "keys"
	case it.Kind != item.Version && it.Kind != item.Part:
		kind = "other items"
	case flags&protocol.Bare != 0:
		kind = "bare versions"
	case flags&protocol.Live != 0:
		kind = "live versions"
	default:
		kind, step.ID = "late versions", measure.Asked
	}
	if ta.reached[copyOn{it.ID, to}] = true; last && flags&protocol.Bare == 0 {
		ta.noteStep(it.ID, step)
	}
	return kind
}

// time starts a stopwatch, which looks every 20 ms.
func (ta *tally) time(what string, done func() bool) *stopwatch {
	w, began, sw := ta.world, ta.world.now, &stopwatch{what: what, took: never}
	ta.stopwatches = append(ta.stopwatches, sw)
	var look func()
	look = func() {
		if sw.done = done(); sw.done {
			sw.took = w.now.Sub(began)
		} else {
			w.after(20*time.Millisecond, look)
		}
	}
	look()
	return sw
}

// delivery is how long an edit took until its last reader had every chunk.
type delivery struct {
	edit *timedEdit
	last *peer
	took time.Duration
}

func (tr *trial) deliveryOf(e *timedEdit) delivery {
	found := delivery{edit: e}
	for _, d := range e.awaited {
		at, has := tr.readableAt(d, e)
		if !has {
			return delivery{e, d.peer, never}
		}
		if took := at.Sub(e.madeAt); took > found.took {
			found.last, found.took = d.peer, took
		}
	}
	return found
}

// mainLegs names the legs that took a twentieth of some deliveries' time or more, with their means.
func (ta *tally) mainLegs(list []delivery) string {
	var total time.Duration
	var legs [measure.Legs]time.Duration
	list = slices.DeleteFunc(slices.Clone(list), func(d delivery) bool { return d.took == never })
	for _, d := range list {
		start := d.edit.madeAt.Sub(epoch)
		route := measure.RouteOf(ta.steps[d.edit.entry.Version], measure.Step{Peer: measure.TagOf(d.last.id), At: start + d.took}, start)
		for leg, took := range route.Took {
			legs[leg], total = legs[leg]+took, total+took
		}
	}
	var named []string
	for leg, took := range legs {
		if took > 0 && 20*took >= total {
			named = append(named, fmt.Sprintf("%v %d", measure.Leg(leg), took.Milliseconds()/int64(len(list))))
		}
	}
	return strings.Join(named, "; ")
}

// percentile returns the nearest rank of some times, in milliseconds.
func percentile(times []time.Duration, percent int) string {
	if len(times) == 0 {
		return "-"
	}
	took := slices.Sorted(slices.Values(times))[(len(times)*percent+99)/100-1]
	if took == never {
		return "never"
	}
	return fmt.Sprint(took.Milliseconds())
}

// report logs the figures. Times are for writes up to 64 KiB, as the targets are.
func (tr *trial) report() {
	const row = "%-9s %6v %9v %6v %13v %6v %9v %8v %15v\n"
	table := fmt.Sprintf(row, "phase", "writes", "saved p50", "p99", "delivered p50", "p99", "frames", "MB", "busiest uplink")
	var legs string
	for i, ph := range tr.phases {
		end := tr.w.now
		if i+1 < len(tr.phases) {
			end = tr.phases[i+1].began
		}
		var saved, delivered []time.Duration
		var list []delivery
		for _, e := range ph.edits {
			if d := tr.deliveryOf(e); e.size <= 64<<10 && d.last != nil {
				saved, delivered, list = append(saved, e.timeToSave()), append(delivered, d.took), append(list, d)
			}
		}
		all := ph.total()
		table += fmt.Sprintf(row, ph.name, len(saved), percentile(saved, 50), percentile(saved, 99), percentile(delivered, 50), percentile(delivered, 99),
			all.frames, fmt.Sprintf("%.1f", float64(all.bytes)/1e6), fmt.Sprintf("%.0f%%", 100*ph.busiestUplink(end)))
		if slices.SortStableFunc(list, func(a, b delivery) int { return cmp.Compare(a.took, b.took) }); len(list) > 0 {
			worst := list[len(list)-1]
			legs += fmt.Sprintf("the slowest tenth of %s, up to %.6s on %s: %s\n", ph.name, worst.edit.entry.Version, worst.last, tr.mainLegs(list[len(list)*9/10:]))
		}
	}
	tr.w.t.Logf("seed %d: %d hosts, %d relays and %d readers. Times are in ms.\n%s%s%s%s",
		tr.w.seed, tr.hosts, tr.relays, tr.readers, table, tr.describeStopwatches(), legs, tr.describeKinds())
}

func (e *timedEdit) timeToSave() time.Duration {
	if !e.saved {
		return never
	}
	return e.savedAt.Sub(e.madeAt)
}

func (ph *phase) total() (all volume) {
	for _, v := range ph.byKind {
		all = all.plus(v)
	}
	return all
}

// busiestUplink returns the largest share of a community peer's uplink that was used.
func (ph *phase) busiestUplink(end time.Time) (share float64) {
	for p, bytes := range ph.bytesFrom {
		share = max(share, float64(bytes)/p.uplink.rate/end.Sub(ph.began).Seconds())
	}
	return share
}

// describeStopwatches gives the longest time that each thing took.
func (ta *tally) describeStopwatches() (text string) {
	times := map[string][]time.Duration{}
	for _, sw := range ta.stopwatches {
		times[sw.what] = append(times[sw.what], sw.took)
	}
	for _, what := range slices.Sorted(maps.Keys(times)) {
		text += fmt.Sprintf("until %s: %s\n", what, percentile(times[what], 100))
	}
	return text
}

// describeKinds tabulates what all the peers sent in each phase, the kind with the most bytes first.
func (ta *tally) describeKinds() string {
	bytes, text := map[string]int{}, fmt.Sprintf("%-14s", "frames/KB")
	for _, ph := range ta.phases {
		text += fmt.Sprintf(" %15s", ph.name)
		for kind, v := range ph.byKind {
			bytes[kind] += v.bytes
		}
	}
	for _, kind := range slices.SortedFunc(maps.Keys(bytes), func(a, b string) int { return cmp.Or(bytes[b]-bytes[a], cmp.Compare(a, b)) }) {
		text += fmt.Sprintf("\n%-14s", kind)
		for _, ph := range ta.phases {
			text += fmt.Sprintf(" %15s", fmt.Sprint(ph.byKind[kind].frames, "/", ph.byKind[kind].bytes/1000))
		}
	}
	return text
}
