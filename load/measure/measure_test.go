package measure

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"harborline/load/plan"
	"harborline/load/workload"
)

const (
	ms                      = time.Millisecond
	s                       = time.Second
	author, reader, another = plan.PeerID(0), plan.PeerID(1), plan.PeerID(2)
)

// story is one person's three devices, and one write at 20 s.
func story() *plan.Plan {
	always := []plan.Span{{From: plan.SetUp, To: plan.Forever}}
	return &plan.Plan{
		End:    60 * s,
		Links:  plan.DealLinks(workload.Workload{}),
		Peers:  []plan.Peer{{Sessions: always}, {Sessions: always}, {Sessions: always}},
		People: []plan.Person{{Devices: []plan.PeerID{author, reader, another}, Owns: []plan.SpaceID{0}}},
		Spaces: []plan.Space{{Root: 0, Public: 1}},
		Scopes: []plan.Scope{{Writes: []plan.WriteID{0}}, {Public: true}},
		Docs:   []plan.Doc{{Writes: []plan.WriteID{0}}},
		Writes: []plan.Write{{At: 20 * s, Author: author, Blobs: 1, Kind: plan.Scheduled}},
	}
}

func analyse(t *testing.T, p *plan.Plan, outages []plan.Span, seen ...Observation) Set {
	t.Helper()
	set, _ := analyseAndTrace(t, p, outages, seen...)
	return set
}

func analyseAndTrace(t *testing.T, p *plan.Plan, outages []plan.Span, seen ...Observation) (Set, Trace) {
	t.Helper()
	dir := t.TempDir()
	log, err := NewLog(dir, true)
	if err != nil {
		t.Fatal(err)
	}
	for _, o := range seen {
		log.Add(o)
	}
	if err := log.Close(); err != nil {
		t.Fatal(err)
	}
	set, trace, err := Analyse(p, []plan.PeerID{author, reader, another}, outages, dir, Vitals{})
	if err != nil {
		t.Fatal(err)
	}
	return set, trace
}

func expect(t *testing.T, set Set, name Name, want ...Value) {
	t.Helper()
	var got []Value
	for _, p := range set.Get(name).Points {
		got = append(got, p.Value)
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("%s is %v, want %v", name, got, want)
	}
}

func TestDeliveredEndsAtTheLastDeviceThatCounts(t *testing.T) {
	online := func(spans ...plan.Span) func(*plan.Plan) {
		return func(p *plan.Plan) { p.Peers[another].Sessions = spans }
	}
	for name, c := range map[string]struct {
		change  func(*plan.Plan)
		arrives time.Duration
		want    Value
	}{
		"it is the last":          {func(*plan.Plan) {}, 20*s + 700*ms, Millis(700 * ms)},
		"it never gets the write": {func(*plan.Plan) {}, 0, Late},
		"it is offline":           {online(plan.Span{From: 30 * s, To: plan.Forever}), 31 * s, Millis(5 * ms)},
		"it is still catching up": {online(plan.Span{From: 11 * s, To: plan.Forever}), 25 * s, Millis(5 * ms)},
		"it has had 10 s":         {online(plan.Span{From: 10 * s, To: plan.Forever}), 25 * s, Millis(5 * s)},
		"it leaves at once":       {online(plan.Span{From: plan.SetUp, To: 20*s + 9*ms}), 0, Millis(5 * ms)},
		"it leaves after a while": {online(plan.Span{From: plan.SetUp, To: 23 * s}), 0, Millis(3 * s)},
		"it leaves much later":    {online(plan.Span{From: plan.SetUp, To: 40 * s}), 0, Late},
		"it is cut off": {func(p *plan.Plan) {
			p.Partitions = []plan.Partition{{Span: plan.Span{From: 15 * s, To: 30 * s}, CutOff: []bool{false, false, true}}}
		}, 31 * s, Millis(5 * ms)},
	} {
		t.Run(name, func(t *testing.T) {
			p := story()
			c.change(p)
			seen := []Observation{{Kind: Delivery, Peer: reader, At: 20*s + 5*ms}}
			if c.arrives > 0 {
				seen = append(seen, Observation{Kind: Delivery, Peer: another, At: c.arrives})
			}
			expect(t, analyse(t, p, nil, seen...), Delivered, c.want)
		})
	}
}

func TestSavedCountsFromTheSchedule(t *testing.T) {
	expect(t, analyse(t, story(), nil, Observation{Kind: WriteSaved, At: 20*s + 90*ms, Lag: 80 * ms}), Saved, Millis(90*ms))
	expect(t, analyse(t, story(), nil, Observation{Kind: WriteFailed, At: 20*s + ms}), Saved, Late)
	expect(t, analyse(t, story(), nil), Saved, Late)
	expect(t, analyse(t, story(), []plan.Span{{From: 19 * s, To: 21 * s}}), Saved)
}

func TestCatchUpCountsFromTheReturn(t *testing.T) {
	p := story()
	p.Peers[another].Sessions = []plan.Span{{From: 30 * s, To: plan.Forever}}
	saved := Observation{Kind: WriteSaved, At: 20*s + ms}
	set := analyse(t, p, nil, saved, Observation{Kind: Delivery, Peer: another, At: 30*s + 400*ms, Received: baseAllowance, Allowed: baseAllowance})
	expect(t, set, Reconnect.FirstDocument(), Millis(400*ms))
	expect(t, set, Reconnect.Current(), Millis(400*ms))
	expect(t, set, Reconnect.Bytes(), ValueOf(0.5))
	expect(t, analyse(t, p, nil, saved), Reconnect.Current(), Late)
}

func TestValuesRoundUpByAtMostOnePercent(t *testing.T) {
	for x := 0.002; x < 1e7; x *= 1.37 {
		if got := ValueOf(x).Float(); got < x*0.999999 || got > x*1.010001 {
			t.Errorf("%v became %v", x, got)
		}
	}
	if !math.IsInf(Late.Float(), 1) {
		t.Error("late is finite")
	}
}

func TestSampledMachinesStillGiveEachWritesMaximum(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	parts, want, worst := make([]Series, 4), map[int32]Value{}, Value(0)
	for i := range parts {
		part := Series{Shared: true}
		for key := range int32(4000) {
			if v := Value(r.IntN(5000)); r.IntN(2) == 0 {
				part.Add(key, v)
				want[key], worst = max(want[key], v), max(worst, v)
			}
		}
		for range i {
			part.Halve()
		}
		text, err := json.Marshal(part)
		if err == nil {
			err = json.Unmarshal(text, &parts[i])
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	merged := MergeSeries(parts)
	if n := len(merged.Points); merged.Halvings != 3 || n < len(want)/10 || n > len(want)/6 {
		t.Errorf("%d of %d points are left after %d halvings", n, len(want), merged.Halvings)
	}
	for _, p := range merged.Points {
		if p.Value != want[p.Key] {
			t.Fatalf("write %d has %v, want %v", p.Key, p.Value, want[p.Key])
		}
	}
	kept := Value(0)
	for _, p := range merged.Slowest {
		kept = max(kept, p.Value)
	}
	if kept != worst {
		t.Errorf("the maximum is %v, want %v", kept, worst)
	}
}

// slowStory gives every device 1,000 bytes a second each way, and makes the write 4,000 bytes long.
func slowStory() *plan.Plan {
	p := story()
	p.Workload = workload.Workload{
		Devices: 3, BlobBytes: workload.BlobBytes{Median: 4000, Max: 4000}, Events: []workload.Event{{At: 10}},
		Links: &workload.Links{Device: []workload.LinkClass{{Share: 1, Up: 0.008, Down: 0.008}}},
	}
	p.Links = plan.DealLinks(p.Workload)
	return p
}

func TestALinksUseCountsOnlyTheTimeThatItsPeerRan(t *testing.T) {
	p := slowStory()
	p.Peers[reader].Sessions = []plan.Span{{From: plan.SetUp, To: 20 * s}}
	set := analyse(t, p, nil,
		Observation{Kind: Carried, Peer: reader, At: 2 * s, Lag: s, Sent: 300},
		Observation{Kind: Carried, Peer: reader, At: 12 * s, Lag: s, Sent: 700, Received: 100})
	up := Up.Series(workload.Device)
	expect(t, set, up.Share, 0, ValueOf(5), 0)
	expect(t, set, up.Steady, 0, ValueOf(3), 0)
	expect(t, set, up.Peak, 0, ValueOf(70), 0)
	expect(t, set, Down.Series(workload.Device).Peak, 0, ValueOf(10), 0)
}

func TestCatchingUpIsAllowedWhatTheLinkNeeds(t *testing.T) {
	p := slowStory()
	p.Peers[another].Sessions = []plan.Span{{From: 30 * s, To: plan.Forever}}
	set := analyse(t, p, nil, Observation{Kind: WriteSaved, Peer: author, At: 21 * s}, Observation{Kind: Delivery, Peer: another, At: 37 * s})
	expect(t, set, Reconnect.Current(), Millis(7*s))
	expect(t, set, Reconnect.BeyondLink(), Millis(3*s))
}
