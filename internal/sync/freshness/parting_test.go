package freshness

import (
	"testing"
	"time"

	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
)

// trio is the first of three hosts, which has just started.
type trio struct {
	Copy
	now time.Time
}

func newTrio() *trio {
	now := time.Unix(1e9, 0)
	h := &trio{NewCopy(now, now, false), now}
	h.Resume(now, true)
	return h
}

func fellow(n byte, says protocol.Standing) Peer {
	return Peer{ID: identity.DeviceID{n}, Role: Host, Progress: Matched, Says: says | protocol.Intact | protocol.Ready}
}

func (h *trio) meets(peers ...Peer) {
	h.now = h.now.Add(time.Second)
	s := Situation{Now: h.now, Self: identity.DeviceID{1}, Hosting: true, Lease: time.Minute, Peers: peers, Voters: VotersOf([]identity.DeviceID{{1}, {2}, {3}}, nil)}
	h.Step(s, []Part{{Situation: s}})
}

// waiting returns a witness that has just heard the second host part.
func waiting(t *testing.T) *trio {
	h := newTrio()
	h.meets(fellow(2, protocol.Witness), fellow(3, protocol.Witness))
	if h.meets(fellow(2, protocol.Parting)); !h.Waits() {
		t.Fatal("it does not wait")
	}
	return h
}

func TestWhenAHostThatWaitedMayProveTheOneThatParted(t *testing.T) {
	answer := func(h *trio, askedAgo time.Duration, progress Progress) {
		p := fellow(2, protocol.Parting)
		p.Answered, p.Progress = h.now.Add(-askedAgo), progress
		h.meets(p)
	}
	for name, c := range map[string]struct {
		then func(*trio)
		want bool
	}{
		"it answered once more":         {func(h *trio) { answer(h, 0, Matched) }, true},
		"its farewell may be stale":     {func(h *trio) { answer(h, time.Second, Matched) }, false},
		"not all that it had has come":  {func(h *trio) { answer(h, 0, Comparing) }, false},
		"the third host has been by":    {func(h *trio) { answer(h, 0, Matched); h.meets(fellow(3, 0)) }, false},
		"it has been proven since":      {func(h *trio) { answer(h, 0, Matched); h.meets(fellow(2, protocol.Witness)) }, false},
		"it has been welcomed before":   {func(h *trio) { answer(h, 0, Matched); h.Welcome(identity.DeviceID{2}, 0) }, false},
		"the one that waited has slept": {func(h *trio) { answer(h, 0, Matched); h.Wake(h.now, h.now, time.Minute) }, false},
	} {
		h := waiting(t)
		c.then(h)
		h.meets()
		if h.Welcome(identity.DeviceID{3}, 0) || h.Welcome(identity.DeviceID{2}, protocol.Parting) {
			t.Errorf("%s: it proves a host that has not come back", name)
		}
		if got := h.Welcome(identity.DeviceID{2}, 0); got != c.want {
			t.Errorf("%s: it proves the host: %t", name, got)
		}
	}
}

func TestTheRecordsOfAHostThatWaitsProveNobody(t *testing.T) {
	for says, want := range map[protocol.Standing]bool{protocol.Witness: true, protocol.Witness | protocol.Waiting: false} {
		h := newTrio()
		if h.meets(fellow(2, says), fellow(3, protocol.Witness)); h.Witness() != want {
			t.Errorf("beside a host that says %b it is a witness: %t", says, !want)
		}
	}
}

func TestAWelcomeProvesAHostHoweverLongItTakesToCome(t *testing.T) {
	for name, c := range map[string]struct {
		asked, age time.Duration
		want       bool
	}{
		"asked for just after the start":  {time.Millisecond, 0, true},
		"asked for before it":             {-time.Millisecond, 0, false},
		"a lease that a slow clock timed": {301 * time.Millisecond, 300 * time.Millisecond, false},
	} {
		h, p := newTrio(), fellow(2, protocol.Witness)
		p.Gave = h.now.Add(c.asked)
		p.Leased = p.Gave.Add(-c.age)
		if h.meets(p); h.Witness() != c.want {
			t.Errorf("%s: it is a witness: %t", name, !c.want)
		}
	}
}

func TestAHostThatPartedInheritsItsProofOnlyOnceItsFellowHasStoppedWaiting(t *testing.T) {
	h := newTrio()
	h.Inherit(Legacy{LeftWith: identity.DeviceID{2}})
	h.now = h.now.Add(time.Minute)
	for _, p := range []Peer{fellow(3, protocol.Witness|protocol.Choosing), fellow(2, protocol.Witness|protocol.Waiting)} {
		p.Met = MetForebear
		if h.meets(p); h.Witness() {
			t.Fatalf("it counts beside %+v", p)
		}
	}
	restarted := fellow(2, protocol.Heir)
	restarted.Met = MetForebear
	if h.meets(restarted); !h.Witness() {
		t.Error("it does not count")
	}
}
