package measure

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"harborline/load/plan"
)

// Step is one thing that happened to a version on a peer. Kind is Sent, Arrived, Stored,
// or Delivery for the machine's slowest reader of it. ID and Other are as in an [Observation].
type Step struct {
	Kind              Kind
	ID                int32
	Item, Peer, Other Tag
	At                time.Duration
}

// Trace is the steps on one machine of a sample of the versions. Every machine samples the same ones.
type Trace struct {
	Halvings int   `json:"halvings,omitempty"`
	Steps    Steps `json:"steps"`
}

// Has reports whether a version is in the sample.
func (t Trace) Has(version Tag) bool { return uint64(version)%(1<<min(t.Halvings, 32)) == 0 }

// Halve drops half of the versions.
func (t Trace) Halve() Trace {
	t.Halvings++
	t.Steps = slices.DeleteFunc(slices.Clone(t.Steps), func(s Step) bool { return !t.Has(s.Item) })
	return t
}

// Steps are in order of version and time. In JSON they are columns, with each
// version and time as a difference from the last, and each peer as a place in a table.
type Steps []Step

type stepColumns struct {
	Peers                           []Tag
	Kind, ID, Item, Peer, Other, At []int64
}

// stepUnit is the precision of a step's time.
const stepUnit = 500 * time.Microsecond

// MarshalJSON implements [json.Marshaler].
func (ss Steps) MarshalJSON() ([]byte, error) {
	var c stepColumns
	places := map[Tag]int64{}
	place := func(peer Tag) int64 {
		if _, listed := places[peer]; !listed {
			places[peer], c.Peers = int64(len(c.Peers)), append(c.Peers, peer)
		}
		return places[peer]
	}
	var last Step
	for _, s := range ss {
		c.Kind, c.ID, c.Peer, c.Other = append(c.Kind, int64(s.Kind)), append(c.ID, int64(s.ID)), append(c.Peer, place(s.Peer)), append(c.Other, place(s.Other))
		c.Item, c.At = append(c.Item, int64(s.Item-last.Item)), append(c.At, int64(s.At/stepUnit-last.At/stepUnit))
		last = s
	}
	return json.Marshal(c)
}

// UnmarshalJSON implements [json.Unmarshaler].
func (ss *Steps) UnmarshalJSON(text []byte) error {
	var c stepColumns
	if err := json.Unmarshal(text, &c); err != nil {
		return err
	}
	ragged := slices.ContainsFunc([][]int64{c.ID, c.Item, c.Peer, c.Other, c.At}, func(column []int64) bool { return len(column) != len(c.Kind) })
	if ragged || slices.ContainsFunc(slices.Concat(c.Peer, c.Other), func(place int64) bool { return place < 0 || place >= int64(len(c.Peers)) }) {
		return errors.New("the columns of a trace do not fit together")
	}
	*ss = make(Steps, len(c.Kind))
	var s Step
	for i := range c.Kind {
		s = Step{Kind(c.Kind[i]), int32(c.ID[i]), s.Item + Tag(c.Item[i]), c.Peers[c.Peer[i]], c.Peers[c.Other[i]], s.At + time.Duration(c.At[i])*stepUnit}
		(*ss)[i] = s
	}
	return nil
}

// tracer picks the steps that explain a machine's slowest deliveries: all on community
// peers, and on devices those of whoever passed a version on or read it last.
type tracer struct {
	names   map[plan.PeerID]Tag
	steps   []Observation
	matters map[holding]bool
	last    map[plan.WriteID]Observation
}

type holding struct {
	peer    plan.PeerID
	version Tag
}

func newTracer() *tracer {
	return &tracer{names: map[plan.PeerID]Tag{}, matters: map[holding]bool{}, last: map[plan.WriteID]Observation{}}
}

func (t *tracer) note(o Observation, community bool) {
	switch {
	case o.Kind == Named:
		t.names[o.Peer] = o.Other
	case o.At >= 0 && (o.Kind == Sent || o.Kind == Arrived || o.Kind == Stored):
		if o.Kind == Stored {
			o.Other = 0
		}
		if t.steps = append(t.steps, o); community || o.Kind == Sent {
			t.matters[holding{o.Peer, o.Item}] = true
		}
	}
}

// slowest notes the reader that has taken longest so far over a write. Its delivery is nil if there was none.
func (t *tracer) slowest(w plan.WriteID, version Tag, reader plan.PeerID, delivery *Observation) {
	if delete(t.last, w); delivery != nil {
		t.last[w] = Observation{Kind: Delivery, ID: int32(w), Peer: reader, Item: version, At: delivery.At}
	}
}

func (t *tracer) trace() (trace Trace) {
	for _, o := range t.last {
		t.steps, t.matters[holding{o.Peer, o.Item}] = append(t.steps, o), true
	}
	for _, o := range t.steps {
		if t.matters[holding{o.Peer, o.Item}] {
			trace.Steps = append(trace.Steps, Step{o.Kind, o.ID, o.Item, t.names[o.Peer], o.Other, o.At})
		}
	}
	slices.SortFunc(trace.Steps, func(a, b Step) int { return cmp.Or(cmp.Compare(a.Item, b.Item), cmp.Compare(a.At, b.At)) })
	return trace
}
