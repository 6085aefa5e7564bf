package digest

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func idOf(n int) [32]byte { return sha256.Sum256(binary.AppendUvarint(nil, uint64(n))) }

// clock returns n members ranked as one writer would rank them.
func clock(n int) []key {
	keys := make([]key, n)
	for i := range keys {
		keys[i] = key{uint64(i), idOf(i)}
	}
	return keys
}

func setOf(keys []key) *Set {
	s := new(Set)
	for _, k := range keys {
		s.Add(k.rank, k.id)
	}
	return s
}

// shapes are ways to choose the i-th member, honest and hostile.
var shapes = []struct {
	name string
	pick func(r *rand.Rand, i int) key
}{
	{"clock", func(r *rand.Rand, i int) key { return key{uint64(i + r.IntN(3)), idOf(i)} }},
	{"one rank", func(_ *rand.Rand, i int) key { return key{7, idOf(i)} }},
	{"random ranks", func(r *rand.Rand, i int) key { return key{r.Uint64(), idOf(i)} }},
	{"powers of two", func(r *rand.Rand, i int) key { return key{1 << r.IntN(64), idOf(i)} }},
	{"extreme ranks", func(r *rand.Rand, i int) key { return key{math.MaxUint64 + uint64(r.IntN(2)), idOf(i)} }},
	{"shared prefixes", func(_ *rand.Rand, i int) key {
		k := greatest()
		binary.BigEndian.PutUint32(k.id[28:], math.MaxUint32-uint32(i))
		return k
	}},
	{"deepest tree", func(_ *rand.Rand, i int) key {
		var k key
		k.id[i%224/8] = 0x80 >> (i % 8)
		binary.BigEndian.PutUint32(k.id[28:], uint32(i))
		return k
	}},
}

// naiveSum is the definition of a sum, over sorted keys.
func naiveSum(keys []key) [32]byte {
	if len(keys) <= leafSize {
		text := []byte{tagLeaf}
		for _, k := range keys {
			text = append(binary.BigEndian.AppendUint64(text, k.rank), k.id[:]...)
		}
		return sha256.Sum256(text)
	}
	bit := 0
	for keys[0].bit(bit) == keys[len(keys)-1].bit(bit) {
		bit++
	}
	at := slices.IndexFunc(keys, func(k key) bool { return k.bit(bit) == 1 })
	low, high := naiveSum(keys[:at]), naiveSum(keys[at:])
	return sha256.Sum256(slices.Concat([]byte{tagFork}, low[:], high[:]))
}

func TestSumsDependOnlyOnMembers(t *testing.T) {
	for _, shape := range shapes {
		t.Run(shape.name, func(t *testing.T) {
			r := rand.New(rand.NewPCG(1, 2))
			pool := make([]key, 500)
			for i := range pool {
				pool[i] = shape.pick(r, i)
			}
			var s Set
			model := map[key]bool{}
			for step := range 6000 {
				k := pool[r.IntN(len(pool))]
				if growing := step < 2500; growing && r.IntN(5) > 0 {
					s.Add(k.rank, k.id)
					model[k] = true
				} else {
					s.Remove(k.rank, k.id)
					delete(model, k)
				}
				if step%20 != 0 {
					continue
				}
				keys := slices.SortedFunc(maps.Keys(model), key.compare)
				if s.Len() != len(keys) || s.Sum() != naiveSum(keys) {
					t.Fatalf("step %d: wrong length or sum", step)
				}
				j := r.IntN(len(keys) + 1)
				if i := r.IntN(j + 1); s.root.hash(i, j) != naiveSum(keys[i:j]) {
					t.Fatalf("step %d: wrong sum of positions %d to %d", step, i, j)
				}
			}
		})
	}
}

type outcome struct {
	sent     [2][][32]byte // by the prober and by the other
	messages int
	bytes    int
	largest  int
}

func exchange(t testing.TB, prober, other *Set, meanwhile func()) outcome {
	t.Helper()
	var out outcome
	sides := [2]*Set{prober, other}
	for msg, turn := prober.Probe(), 1; msg != nil; turn = 1 - turn {
		if IsProbe(msg) != (out.messages == 0) {
			t.Fatalf("IsProbe is wrong about message %d", out.messages)
		}
		out.messages++
		out.bytes += len(msg)
		out.largest = max(out.largest, len(msg))
		reply, send, err := sides[turn].Step(msg)
		if err != nil {
			t.Fatalf("message %d: %v", out.messages, err)
		}
		out.sent[turn], msg = append(out.sent[turn], send...), reply
		if meanwhile != nil {
			meanwhile()
		}
	}
	return out
}

func sorted(ids [][32]byte) [][32]byte {
	return slices.SortedFunc(slices.Values(ids), func(a, b [32]byte) int { return bytes.Compare(a[:], b[:]) })
}

func ids(keys []key) [][32]byte {
	var ids [][32]byte
	for _, k := range keys {
		ids = append(ids, k.id)
	}
	return sorted(ids)
}

// deal gives each of n members to both sides, or by the odds to only one.
func deal(r *rand.Rand, n int, odds [2]float64, pick func(*rand.Rand, int) key) (sets [2]*Set, only [2][]key) {
	sets = [2]*Set{new(Set), new(Set)}
	for i := range n {
		k, x := pick(r, i), r.Float64()
		for side, lacked := range []bool{x < odds[0], x >= 1-odds[1]} {
			if lacked {
				only[1-side] = append(only[1-side], k)
			} else {
				sets[side].Add(k.rank, k.id)
			}
		}
	}
	return sets, only
}

func TestExchangeFindsExactlyTheDifference(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	odds := []float64{0, 0.001, 0.05, 0.5}
	for _, shape := range shapes {
		for range 60 {
			n := r.IntN(1 << r.IntN(13))
			sets, only := deal(r, n, [2]float64{odds[r.IntN(4)], odds[r.IntN(4)]}, shape.pick)
			out := exchange(t, sets[0], sets[1], nil)
			for side := range 2 {
				if !slices.Equal(sorted(out.sent[side]), ids(only[side])) {
					t.Fatalf("%s, %d members: side %d sent %d, want %d", shape.name, n, side, len(out.sent[side]), len(only[side]))
				}
			}
			if out.messages > 7 {
				t.Fatalf("%s, %d members: %d messages", shape.name, n, out.messages)
			}
		}
	}
}

func TestDifferenceLargerThanAMessage(t *testing.T) {
	for _, shape := range shapes[:3] {
		sets, only := deal(rand.New(rand.NewPCG(5, 6)), 60_000, [2]float64{0.1, 0.1}, shape.pick)
		out := exchange(t, sets[0], sets[1], nil)
		for side := range 2 {
			if !slices.Equal(slices.Compact(sorted(out.sent[side])), ids(only[side])) {
				t.Errorf("%s: side %d sent the wrong IDs", shape.name, side)
			}
			if len(out.sent[side]) > len(only[side])*5/4 {
				t.Errorf("%s: %d IDs reported for %d missing", shape.name, len(out.sent[side]), len(only[side]))
			}
		}
		if out.largest < MaxMessage/2 || out.messages > 100 {
			t.Errorf("%s: %d messages, the largest %d bytes", shape.name, out.messages, out.largest)
		}
	}
}

func TestPrefixTakesOneMessage(t *testing.T) {
	keys := clock(5000)
	whole := setOf(keys)
	for _, held := range []int{0, 1, 31, 32, 33, 4000, 4999, 5000} {
		prefix := setOf(keys[:held])
		out := exchange(t, prefix, whole, nil)
		if out.messages != 1 || out.bytes > 90 || !slices.Equal(sorted(out.sent[1]), ids(keys[held:])) {
			t.Errorf("behind, with %d: %d messages, %d bytes, %d sent", held, out.messages, out.bytes, len(out.sent[1]))
		}
		out = exchange(t, whole, prefix, nil)
		if out.messages > 2 || len(out.sent[1]) > 0 || !slices.Equal(sorted(out.sent[0]), ids(keys[held:])) {
			t.Errorf("ahead of %d: %d messages, %d sent", held, out.messages, len(out.sent[0]))
		}
	}
}

func TestExchangeEndsWhileSetsChange(t *testing.T) {
	r := rand.New(rand.NewPCG(7, 8))
	sets, only := deal(r, 5000, [2]float64{0.01, 0.01}, shapes[0].pick)
	next := 5000
	out := exchange(t, sets[0], sets[1], func() {
		for range 100 {
			sets[r.IntN(2)].Add(r.Uint64N(6000), idOf(next))
			next++
		}
	})
	for side := range 2 {
		for _, k := range only[side] {
			if !slices.Contains(out.sent[side], k.id) {
				t.Fatalf("side %d never sent rank %d", side, k.rank)
			}
		}
	}
}

func message(round uint64, spans ...span) []byte {
	w := newWriter(round)
	for _, sp := range spans {
		w.add(sp)
	}
	return w.msg
}

func TestMalformedMessages(t *testing.T) {
	rank := func(n uint64) key { return ceiling(n, nil) }
	var many []span
	for i := range uint64(maxSpans + 1) {
		many = append(many, span{bound: rank(i)})
	}
	probe := setOf(clock(3)).Probe()
	for name, msg := range map[string][]byte{
		"empty":            nil,
		"no spans":         {1},
		"oversized":        make([]byte, MaxMessage+1),
		"cut short":        probe[:len(probe)-1],
		"unknown claim":    {1, 9, 0, 0},
		"padded number":    {0x81, 0, 0, 0, 0},
		"long prefix":      append([]byte{1, 0, 0, 33}, make([]byte, 33)...),
		"too many spans":   message(1, many...),
		"late round":       message(MaxRounds, span{bound: rank(1)}),
		"repeated bound":   message(1, span{bound: rank(1)}, span{bound: rank(1)}),
		"falling bound":    message(1, span{bound: rank(2)}, span{bound: rank(1)}),
		"long list":        message(1, span{claim: claimList, bound: greatest(), keys: clock(maxListed + 1)}),
		"repeated member":  message(1, span{claim: claimWant, bound: greatest(), keys: []key{{1, idOf(1)}, {1, idOf(1)}}}),
		"member past span": message(1, span{claim: claimList, bound: rank(0), keys: clock(2)}),
	} {
		if reply, send, err := setOf(clock(3)).Step(msg); !errors.Is(err, ErrMalformed) || reply != nil || send != nil {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestWantingYieldsOnlyMembers(t *testing.T) {
	keys := clock(4)
	_, send, err := setOf(keys[:2]).Step(message(1, span{claim: claimWant, bound: greatest(), keys: keys[1:]}))
	if err != nil || !slices.Equal(send, ids(keys[1:2])) {
		t.Errorf("got %d IDs, %v", len(send), err)
	}
}

func TestLastRoundGetsNoReply(t *testing.T) {
	_, _, err := setOf(clock(100)).Step(message(MaxRounds-1, span{claim: claimSum, bound: greatest(), count: 1}))
	if !errors.Is(err, ErrUnsettled) {
		t.Errorf("got %v", err)
	}
}

func TestRepliesToTheLargestMessagesFit(t *testing.T) {
	for _, shape := range shapes {
		sets, _ := deal(rand.New(rand.NewPCG(9, 10)), 12_000, [2]float64{}, shape.pick)
		for _, stride := range []int{3, 16, 40} {
			var lies []span
			for i := stride; i < sets[0].Len() && len(lies) < 3000; i += stride {
				lies = append(lies, span{claim: claimSum, bound: sets[0].root.at(i), count: 1})
			}
			reply, _, err := sets[0].Step(message(0, lies...))
			if _, _, parseErr := parse(reply); err != nil || parseErr != nil {
				t.Errorf("%s, stride %d: %v, %v", shape.name, stride, err, parseErr)
			}
		}
	}
}

func TestProbeEncoding(t *testing.T) {
	const want = "0001ab0220061142ab24e483df4c3e42a875d276856a18e7e52245a654586db44d4560d79bac0200" +
		"06e4160dc6216a858b6b75973bf5a0de2798023d9d30c3f57663e470c1a7d602d4fdffffffffffffff010000"
	if got := hex.EncodeToString(setOf(clock(300)).Probe()); got != want {
		t.Errorf("the protocol changed:\n got %s\nwant %s", got, want)
	}
}

// FuzzStep checks that a message has one encoding, that a reply is well formed,
// that only members are reported, and that the exchange then ends.
func FuzzStep(f *testing.F) {
	keys := clock(300)
	members := map[[32]byte]bool{}
	for _, k := range keys {
		members[k.id] = true
	}
	s := setOf(keys)
	f.Add(new(Set).Probe())
	f.Add(setOf(keys[5:200]).Probe())
	f.Add(message(2, span{claim: claimList, bound: keys[9], keys: keys[:3]}, span{claim: claimWant, bound: greatest(), keys: keys[20:22]}))
	f.Fuzz(func(t *testing.T, msg []byte) {
		round, spans, err := parse(msg)
		if err != nil {
			return
		}
		if !bytes.Equal(message(round, spans...), msg) {
			t.Fatal("a second encoding was accepted")
		}
		for steps := 0; msg != nil; steps++ {
			var send [][32]byte
			if msg, send, err = s.Step(msg); err != nil && !errors.Is(err, ErrUnsettled) || steps > 3 {
				t.Fatalf("step %d: %v", steps, err)
			}
			if slices.ContainsFunc(send, func(id [32]byte) bool { return !members[id] }) {
				t.Fatal("reported an ID that is no member")
			}
		}
	})
}

func BenchmarkAddAndSum(b *testing.B) {
	s := setOf(clock(400_000))
	s.Sum()
	for i := s.Len(); b.Loop(); i++ {
		s.Add(uint64(i), idOf(i))
		s.Sum()
	}
}

func BenchmarkAdd(b *testing.B) {
	b.ReportAllocs()
	var s Set
	for i := 0; b.Loop(); i++ {
		s.Add(uint64(i), idOf(i))
	}
}

func BenchmarkEqualSets(b *testing.B) {
	s := setOf(clock(400_000))
	s.Sum()
	for b.Loop() {
		exchange(b, s, s, nil)
	}
}
