package uplink

import (
	"testing"
	"time"
)

func TestALongPathIsFilledInItsFirstRoundTrip(t *testing.T) {
	for trip, want := range map[time.Duration]int{40 * time.Millisecond: firstWindow, 3 * time.Second: 375_000, time.Minute: maxFirstWindow} {
		var p Path
		now := time.Unix(1e9, 0)
		p.Mark(now)
		now = now.Add(trip)
		p.echo(now)
		for room := p.Room(now, CatchUp); room > 0; room = p.Room(now, CatchUp) {
			p.wrote(now, room, CatchUp)
		}
		if p.Flight() < want || p.Flight() > want+p.Part() {
			t.Errorf("a path of %v starts with %d bytes", trip, p.Flight())
		}
	}
}
