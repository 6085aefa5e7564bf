package uplink

import (
	"container/heap"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// bench is an uplink with a router's queue, and senders that always have a write of one class waiting.
type bench struct {
	Scheduler
	now    time.Time
	events events
	// rate is the router's, and empty is when its queue will be.
	rate  float64
	empty time.Time
	// allowance is how far the router lets a burst run ahead of its rate.
	allowance time.Duration
	// noise is the most that a busy machine adds to an echo.
	noise time.Duration
	// late is the most by which it delays the scheduler's own timer.
	late time.Duration
	rand *rand.Rand
	// holds is the length of the router's queue, or zero for no limit. Connections take turns at a full one, as under TCP.
	holds time.Duration
	// drops is the length of a queue that drops what does not fit, and strays the share of packets that are dropped anyway.
	drops  time.Duration
	strays float64
	// loss is the share of marks that wait 200 to 600 ms for a lost packet.
	loss float64
	// queues has the router's queue at each write.
	queues []time.Duration
}

type event struct {
	at time.Time
	do func()
}

type events []event

func (q events) Len() int           { return len(q) }
func (q events) Less(i, j int) bool { return q[i].at.Before(q[j].at) }
func (q events) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *events) Push(x any)        { *q = append(*q, x.(event)) }
func (q *events) Pop() (last any)   { last, *q = (*q)[len(*q)-1], (*q)[:len(*q)-1]; return last }

func newBench(mbit float64) *bench {
	return &bench{now: time.Unix(1e9, 0), rate: mbit * 1e6 / 8, rand: rand.New(rand.NewPCG(1, 2))}
}

func (b *bench) at(t time.Time, do func()) { heap.Push(&b.events, event{t, do}) }

func (b *bench) run(d time.Duration) {
	for end := b.now.Add(d); ; {
		next := end
		if len(b.events) > 0 && b.events[0].at.Before(next) {
			next = b.events[0].at
		}
		if tick := b.Next(); !tick.IsZero() && tick.Before(next) {
			if b.now = later(b.now, tick); b.late > 0 {
				b.now = b.now.Add(time.Duration(b.rand.Int64N(int64(b.late))))
			}
			b.Tick(b.now)
			continue
		}
		if b.now = later(b.now, next); next.Equal(end) {
			return
		}
		heap.Pop(&b.events).(event).do()
	}
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

type reader struct {
	Sender
	b       *bench
	request Request
	trip    time.Duration
	// downlink is its own bottleneck, if it has one.
	downlink        float64
	drained, echoAt time.Time
	left, got       int
	// socket has the writes that have yet to enter the router.
	socket []unsent
	// missing counts the packets that wait to be sent again, and held the marks behind them. again is the bytes that have been.
	missing, held int
	again         uint64
}

type unsent struct {
	bytes  int
	marked bool
}

func (b *bench) reader(class Class, flow *Flow) *reader {
	r := &reader{b: b, request: Request{Class: class, Flow: flow}, trip: 40 * time.Millisecond}
	r.Wake = func() { b.at(b.now, r.pump) }
	r.write(100, true)
	return r
}

func (r *reader) send(bytes int) { r.left += bytes; r.pump() }

func (r *reader) pump() {
	for b := r.b; ; {
		q := r.request
		if q.Bytes = min(r.left, r.Room(b.now, q.Class), b.Turn(&r.Sender, q.Class)); q.Bytes == 0 {
			if b.Leave(&r.Sender); r.left > 0 && r.Stuck() {
				r.write(0, true)
			}
			return
		}
		if !b.Ask(b.now, &r.Sender, q) {
			return
		}
		r.left, r.got = r.left-q.Bytes, r.got+q.Bytes
		r.write(q.Bytes, false)
	}
}

func (r *reader) write(bytes int, mark bool) {
	b := r.b
	b.queues = append(b.queues, max(b.empty.Sub(b.now), 0))
	if r.socket = append(r.socket, unsent{bytes, b.Wrote(b.now, &r.Sender, bytes, r.request.Class, mark)}); len(r.socket) == 1 {
		r.transmit()
	}
}

func (r *reader) transmit() {
	if r.b.drops > 0 {
		r.transmitPackets()
		return
	}
	for b := r.b; len(r.socket) > 0; r.socket = r.socket[1:] {
		u := &r.socket[0]
		bytes := u.bytes
		if b.holds > 0 {
			bytes = min(bytes, 3000)
		}
		b.empty = later(b.empty, b.now).Add(seconds(bytes, b.rate))
		if r.drained = later(later(r.drained, b.now), b.empty.Add(-b.allowance)); r.downlink > 0 {
			r.drained = r.drained.Add(seconds(bytes, r.downlink))
		}
		if u.bytes -= bytes; u.bytes > 0 {
			b.at(later(b.now, b.empty.Add(-b.holds)), r.transmit)
			return
		}
		if u.marked {
			r.echoAt = later(r.echoAt, r.drained.Add(r.trip+time.Duration(b.rand.Int64N(int64(b.noise)+1))))
			if b.loss > 0 && b.rand.Float64() < b.loss {
				r.echoAt = later(r.echoAt, r.drained.Add(r.trip+time.Duration(200+b.rand.IntN(400))*time.Millisecond))
			}
			b.at(r.echoAt, func() { b.Echo(b.now, b.now, &r.Sender); r.pump() })
		}
	}
}

func (b *bench) readers(count int, class Class) (list []*reader) {
	flow := new(Flow)
	for range count {
		list = append(list, b.reader(class, flow))
	}
	b.run(time.Second)
	return list
}

func (b *bench) fanOut(readers []*reader, writes int) {
	for range writes {
		for _, r := range readers {
			r.send(44_000)
		}
		b.run(time.Second)
	}
}

func total(readers []*reader) (bytes float64) {
	for _, r := range readers {
		bytes += float64(r.got)
	}
	return bytes
}

func percentile(list []time.Duration, p int) time.Duration {
	return slices.Sorted(slices.Values(list))[len(list)*p/100]
}

func TestCapacityIsFollowedDownAndUp(t *testing.T) {
	b := newBench(0)
	b.rate = 1e9
	readers := b.readers(40, Small)
	for _, mbit := range []float64{2000, 100, 20, 100} {
		b.rate = mbit * 1e6 / 8
		b.fanOut(readers, 20)
		if got := b.Load(b.now).Capacity / b.rate; mbit <= 100 && (got < 0.9 || got > 1.2) {
			t.Errorf("at %v Mbit/s the estimate is %.2f times that", mbit, got)
		}
	}
}

func TestOneCrowdedWriteStartsThePace(t *testing.T) {
	b := newBench(100)
	if b.Load(b.now).Presumed != 0 {
		t.Error("a capacity is presumed before anything has left")
	}
	b.fanOut(b.readers(30, Small), 1)
	if got := b.Load(b.now).Capacity / b.rate; got < 0.85 || got > 1.15 {
		t.Errorf("the first pace is %.2f times the capacity", got)
	}
}

func TestALowCapacityIsTriedAfreshAfterAPause(t *testing.T) {
	for _, mbit := range []float64{10, 100} {
		b := newBench(10)
		readers := b.readers(20, Small)
		b.fanOut(readers, 20)
		b.run(staleAfter)
		b.rate, b.queues = mbit*1e6/8, nil
		b.fanOut(readers, 2)
		if got, queue := b.Load(b.now).Capacity/b.rate, slices.Max(b.queues); got < 0.7 || got > 1.3 || queue > 400*time.Millisecond {
			t.Errorf("two writes later the estimate is %.2f times the %v Mbit/s, after a queue of %v", got, mbit, queue)
		}
	}
}

func TestLateEchoesAloneDoNotSlowAFastUplink(t *testing.T) {
	b := newBench(10_000)
	b.noise = 30 * time.Millisecond
	readers := b.readers(40, Small)
	b.fanOut(readers, 300)
	if capacity := b.Load(b.now).Capacity; capacity > 0 && capacity < 1e9/8 {
		t.Errorf("it is paced at %.0f bytes a second", capacity)
	}
}

func TestSlowReadersAreNotTakenForASlowUplink(t *testing.T) {
	b := newBench(10_000)
	readers := b.readers(40, Small)
	for i, r := range readers {
		if i%2 == 0 {
			r.downlink = 125_000
		}
	}
	if b.fanOut(readers, 50); b.Load(b.now).Capacity != 0 {
		t.Errorf("it is paced at %.0f bytes a second", b.Load(b.now).Capacity)
	}
}

func TestCatchUpFillsTheUplinkAndNotTheRouter(t *testing.T) {
	for _, noise := range []time.Duration{0, 15 * time.Millisecond} {
		b := newBench(100)
		b.noise = noise
		readers := b.readers(100, CatchUp)
		for _, r := range readers {
			r.send(1 << 30)
		}
		b.run(3 * time.Second)
		before := total(readers)
		b.queues = nil
		b.run(20 * time.Second)
		if used, queue := (total(readers)-before)/20/b.rate, percentile(b.queues, 95); used < 0.93 || queue > 10*time.Millisecond {
			t.Errorf("with noise of %v it uses %.2f of the uplink, behind a queue of %v", noise, used, queue)
		}
	}
}

func TestQueueInTheWayOfTheEchoesCostsLittle(t *testing.T) {
	b := newBench(100)
	readers := b.readers(100, CatchUp)
	for _, r := range readers {
		r.send(1 << 30)
	}
	b.run(3 * time.Second)
	before := total(readers)
	for i := range 400 { // The peer is downloading too, so the queue on its downlink comes and goes.
		for _, r := range readers {
			r.trip = time.Duration(70+4*max(i%10-5, 5-i%10)) * time.Millisecond
		}
		b.run(50 * time.Millisecond)
	}
	if used := (total(readers) - before) / 20 / b.rate; used < 0.85 {
		t.Errorf("it uses %.2f of the uplink", used)
	}
}

func TestOtherPeoplesQueuesDoNotRatchetThePaceDown(t *testing.T) {
	for swing, least := range map[int]float64{20: 0.6, 60: 0.6, 150: 0.4} {
		b := newBench(100)
		readers := b.readers(100, CatchUp)
		for _, r := range readers {
			r.send(1 << 30)
		}
		b.run(3 * time.Second)
		before, lowest := total(readers), b.rate
		for i := range 6000 { // All the echoes cross a queue that fills slowly and empties at once.
			for _, r := range readers {
				r.trip = time.Duration(60+swing*(i%60)/60) * time.Millisecond
			}
			b.run(10 * time.Millisecond)
			lowest = min(lowest, b.gauge.capacity())
		}
		if used := (total(readers) - before) / 60 / b.rate; lowest < least*2/3*b.rate || used < least {
			t.Errorf("with a swing of %d ms the pace falls to %.2f of the uplink, and it uses %.2f", swing, lowest/b.rate, used)
		}
	}
}

func TestOnePathIsFilledBehindAShortQueue(t *testing.T) {
	for _, c := range []struct {
		mbit        float64
		trip, queue time.Duration
	}{{0.25, 100 * time.Millisecond, 450 * time.Millisecond}, {1, 100 * time.Millisecond, 120 * time.Millisecond},
		{1, 3 * time.Second, 3 * time.Second}, {1000, 40 * time.Millisecond, 60 * time.Millisecond}} {
		b := newBench(c.mbit)
		r := &reader{b: b, request: Request{Class: CatchUp, Flow: new(Flow)}, trip: c.trip}
		r.Wake = func() { b.at(b.now, r.pump) }
		r.write(100, true)
		b.run(c.trip + time.Second)
		r.send(1 << 40)
		b.run(5*c.trip + 5*time.Second)
		before := r.got
		b.queues = nil
		b.run(60 * time.Second)
		if used, queue := float64(r.got-before)/60/b.rate, percentile(b.queues, 95); used < 0.95 || queue > c.queue {
			t.Errorf("at %v Mbit/s and %v it uses %.2f of the link, behind a queue of %v", c.mbit, c.trip, used, queue)
		}
	}
}

func TestPathRecoversWhenItsRouteGetsLonger(t *testing.T) {
	b := newBench(20)
	r := b.readers(1, CatchUp)[0]
	r.send(1 << 40)
	b.run(2 * time.Second)
	r.trip = 300 * time.Millisecond
	b.run(15 * time.Second)
	before := r.got
	if b.run(10 * time.Second); float64(r.got-before)/10/b.rate < 0.9 {
		t.Errorf("it uses %.2f of the link", float64(r.got-before)/10/b.rate)
	}
}

func TestSpacesShareAlikeWhateverTheirAudience(t *testing.T) {
	b := newBench(100)
	many, few, large := b.readers(60, CatchUp), b.readers(6, CatchUp), b.readers(20, Large)
	for _, r := range slices.Concat(many, few) {
		r.send(1 << 30)
	}
	b.run(5 * time.Second)
	before := []float64{total(many), total(few)}
	b.run(10 * time.Second)
	if ratio := (total(many) - before[0]) / (total(few) - before[1]); ratio < 0.8 || ratio > 1.25 {
		t.Errorf("the larger space gets %.2f times the other's share", ratio)
	}
	for _, r := range large {
		r.send(1 << 30)
	}
	before = []float64{total(many) + total(few)}
	b.run(10 * time.Second)
	if share := (total(many) + total(few) - before[0]) / 10 / b.rate; share < 0.1 || share > 0.35 {
		t.Errorf("beside large writes, catch-up gets %.2f of the uplink", share)
	}
}

func TestOrderOfClasses(t *testing.T) {
	var q Queue
	flow := new(Flow)
	order := []Request{{Onward, flow, 9, 1, 0}, {Small, flow, 1, 1, 0}, {Small, flow, 2, 1, 0}, {Late, flow, 0, 1, 0}, {Large, flow, 0, 1, 0}, {CatchUp, flow, 0, 1, 0}}
	for i, a := range order {
		for _, b := range order[i+1:] {
			if !q.Before(a, b) || q.Before(b, a) {
				t.Errorf("%+v does not go before %+v", a, b)
			}
		}
	}
}

// After one write, the next must go at 0.9 of the uplink or more.
func TestAWronglyLowCapacityIsLeftWithinOneWrite(t *testing.T) {
	for _, c := range []struct {
		readers int
		delay   time.Duration
	}{{1, 0}, {3, 0}, {20, 0}, {20, 40 * time.Millisecond}} {
		b := newBench(3)
		readers := b.readers(20, Small)
		for range 10 {
			b.fanOut(readers, 1)
			b.run(2 * time.Second)
		}
		if capacity := b.Load(b.now).Capacity; capacity == 0 || capacity > 2*b.rate {
			t.Fatalf("3 Mbit/s is taken for %.0f bytes a second", capacity)
		}
		for range staleAfter / (20 * time.Millisecond) { // A host is never silent.
			readers[0].write(100, false)
			b.run(20 * time.Millisecond)
		}
		b.rate = 100e6 / 8
		for _, r := range readers {
			r.trip += c.delay
		}
		b.fanOut(readers[:c.readers], 1)
		began := b.now
		b.fanOut(readers, 1)
		if got := float64(len(readers)*44_000) / b.empty.Sub(began).Seconds() / b.rate; got < 0.9 {
			t.Errorf("after a write to %d readers, who are %v late, the next uses %.2f of the uplink", c.readers, c.delay, got)
		}
		b.fanOut(readers, 9)
		if got := b.Load(b.now).Capacity / b.rate; got < 0.9 {
			t.Errorf("ten writes after one to %d readers, who are %v late, the estimate is %.2f of the uplink", c.readers, c.delay, got)
		}
	}
}

func TestSmallCrowdsOfBusyReadersLeaveTheCapacityAlone(t *testing.T) {
	b := newBench(100)
	b.noise = 30 * time.Millisecond
	readers := b.readers(40, Small)
	b.fanOut(readers, 5)
	for i := range 300 {
		b.fanOut(readers[:4+i%12], 1)
		if got := b.Load(b.now).Capacity / b.rate; got < 0.7 || got > 2 {
			t.Fatalf("after %d writes the estimate is %.2f of the uplink", i, got)
		}
	}
}

func TestABurstAllowanceIsNotTakenForCapacity(t *testing.T) {
	b := newBench(100)
	b.allowance = 15 * time.Millisecond
	readers := b.readers(40, Small)
	for range 20 {
		b.fanOut(readers[:8], 2)
		b.fanOut(readers, 1)
	}
	if got := b.Load(b.now).Capacity / b.rate; got < 0.9 || got > 1.15 {
		t.Errorf("the estimate is %.2f times the capacity", got)
	}
}

func TestBacklogsLeaveTheRouterEmptyAtAnyRate(t *testing.T) {
	for _, mbit := range []float64{5, 20, 100, 1000} {
		for _, allowance := range []time.Duration{0, 15 * time.Millisecond} {
			b := newBench(mbit)
			b.allowance, b.noise = allowance, 3*time.Millisecond
			readers := b.readers(12, CatchUp)
			for _, r := range readers {
				r.send(1 << 40)
			}
			b.run(5 * time.Second)
			before := total(readers)
			b.queues = nil
			b.run(30 * time.Second)
			used, capacity, queue := (total(readers)-before)/30/b.rate, b.Load(b.now).Capacity/b.rate, percentile(b.queues, 95)-allowance
			if used < 0.85 || capacity < 0.85 || capacity > 1.15 || queue > 10*time.Millisecond+seconds(minTurn, b.rate) {
				t.Errorf("at %v Mbit/s with an allowance of %v it uses %.2f of the uplink and reports %.2f, behind a queue of %v", mbit, allowance, used, capacity, queue)
			}
		}
	}
}

func TestAHostThatHasSentLittleCanPlanForItsReaders(t *testing.T) {
	b := newBench(100)
	if b.readers(30, Small); b.Load(b.now).Presumed == 0 {
		t.Error("nothing is presumed, so no carrier would stand by for the first write")
	}
}

func TestNoMoreIsPresumedThanHasBeenSeenToLeave(t *testing.T) {
	for _, mbit := range []float64{2, 10, 400} {
		b := newBench(mbit)
		b.readers(1, CatchUp)[0].send(1 << 40)
		b.run(time.Minute)
		if got := b.Load(b.now).Presumed / b.rate; got < 0.7 || got > 1.15 {
			t.Errorf("one path has filled %v Mbit/s, and %.2f times that is presumed", mbit, got)
		}
	}
}
