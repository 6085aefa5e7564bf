package uplink

import (
	"testing"
	"time"
)

// crowded returns an uplink of 100 Mbit/s that has been measured, is full, and whose echoes now become uneven.
func crowded() (*bench, []*reader) {
	b := newBench(100)
	readers := b.readers(100, CatchUp)
	for _, r := range readers {
		r.send(1 << 30)
	}
	b.run(10 * time.Second)
	b.noise, b.holds = 60*time.Millisecond, 20*time.Millisecond
	return b, readers
}

func TestUnevenEchoesDoNotRaiseTheCapacityOfAFullUplink(t *testing.T) {
	b, _ := crowded()
	most := 0.0
	for range 600 {
		b.run(100 * time.Millisecond)
		most = max(most, b.gauge.capacity()/b.rate)
	}
	if most > 1.15 {
		t.Errorf("it was taken to carry %.2f times what it does", most)
	}
}

func TestAFasterUplinkIsFoundThroughUnevenEchoes(t *testing.T) {
	b, readers := crowded()
	b.run(5 * time.Second)
	b.rate *= 2
	b.run(30 * time.Second)
	before := total(readers)
	b.run(5 * time.Second)
	if used := (total(readers) - before) / 5 / b.rate; used < 0.75 {
		t.Errorf("it uses %.2f of the uplink", used)
	}
}
