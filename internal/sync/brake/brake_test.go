package brake

import (
	"testing"
	"time"

	"harborline/internal/identity"
)

var start = time.Unix(1e9, 0)

func TestWhatPutsTheBrakeOn(t *testing.T) {
	for name, c := range map[string]struct {
		strain Strain
		on     bool
	}{
		"a short queue":        {Strain{Queue: longAt - 1}, false},
		"a long queue":         {Strain{Queue: longAt}, true},
		"most readers":         {Strain{Readers: 20, Behind: 11, Trailing: 11, People: manyPeople}, true},
		"half of the readers":  {Strain{Readers: 20, Behind: 10, Trailing: 10, People: 10}, false},
		"a few people's many":  {Strain{Readers: 20, Behind: 20, Trailing: 20, People: manyPeople - 1}, false},
		"one carrier's word":   {Strain{Readers: 20, Behind: 20, People: 20, Carriers: 1}, false},
		"two carriers' word":   {Strain{Readers: 20, Behind: 11, People: 11, Carriers: 2}, true},
		"two with few readers": {Strain{Readers: 40, Behind: 11, People: 11, Carriers: 2}, false},
	} {
		var b Brake
		if changed := b.Judge(c.strain); b.On() != c.on || changed != c.on {
			t.Errorf("%s: on is %v", name, b.On())
		}
	}
}

func TestItStaysOnUntilTheQueueIsShort(t *testing.T) {
	var b Brake
	if b.Judge(Strain{Queue: longAt}); b.Judge(Strain{Queue: shortAt}) || !b.Judge(Strain{Queue: shortAt - 1}) || b.Holds(identity.DeviceID{}) {
		t.Error("it came off early, or not at all")
	}
}

func TestOnlyThoseWhoHaveHadTheirShareAreHeld(t *testing.T) {
	var b Brake
	flooder, typist, newcomer, earlier := identity.DeviceID{1}, identity.DeviceID{2}, identity.DeviceID{3}, identity.DeviceID{4}
	b.Add(start, earlier, 50e6)
	now := start.Add(time.Minute)
	b.Add(now, flooder, 1e6)
	b.Add(now, typist, 1000)
	if b.Judge(Strain{Queue: longAt}); !b.Holds(flooder) || b.Holds(typist) {
		t.Fatal("the wrong one is held")
	}
	if !b.Holds(newcomer) || !b.Add(now, newcomer, 1000) || b.Holds(newcomer) {
		t.Error("a first small write did not free its author")
	}
	sent := 0
	for i := 0; !b.Holds(typist); i++ {
		b.Add(now, identity.DeviceID{5, byte(i), byte(i >> 8)}, 9000)
		b.Add(now, typist, 1000)
		sent += 10_000
	}
	if sent < 500e3 || sent > 1e6 || !b.Holds(flooder) {
		t.Errorf("the typist was held once the others had sent %d bytes", sent)
	}
}

func TestAWriterThatIsLetGoSpeedsUpByDegrees(t *testing.T) {
	var p Pace
	if p.Sent(start, true, 1, true); !p.Next().Equal(start.Add(heldEvery)) {
		t.Fatalf("a held writer goes on at %v", p.Next())
	}
	p.Release(start)
	now, sent := start, 0
	for ; now.Sub(start) < 2*time.Second; now, sent = p.Next(), sent+1 {
		p.Sent(now, false, 1, true)
	}
	if sent < 15 || sent > 40 {
		t.Errorf("it sent %d in 2 s", sent)
	}
	if p.Sent(now, false, 1, false); p.Slow() {
		t.Error("it is still slow with nothing left")
	}
}
