package sim

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/tools/slow"
)

// These tests are of what a change of carriers can leave behind.

// holdVersions keeps back the versions that are sent to a reader, and lists a function for each that sends it with some flags.
func (w *world) holdVersions(reader *peer) *[]func(protocol.ItemFlags) {
	var held []func(protocol.ItemFlags)
	w.net.withhold = func(from *end, frame []byte) bool {
		ch, message, _ := protocol.Decode(frame)
		m, ok := message.(*protocol.Item)
		if !ok || from.other.owner != reader || m.Item.Kind != item.Version {
			return false
		}
		held = append(held, func(flags protocol.ItemFlags) {
			again := *m
			if again.Flags = flags; flags&protocol.Bare != 0 {
				again.Payload = nil
			}
			from.transmit(bytes.Join(protocol.Encode(ch, &again), nil))
		})
		return true
	}
	return &held
}

func TestBlobsThatComeWhileTheirListingWaitsForItsParentAreKept(t *testing.T) {
	w, n := newNewsroom(t, 1)
	n.save(n.ben, n.root, "story")
	w.run(2 * time.Second)
	held := w.holdVersions(n.cam)
	n.save(n.ben, n.root, "story")
	edit := n.save(n.ben, n.root, "story")
	w.within(time.Second, "both are on their way", func() bool { return len(*held) == 2 })
	parent, child := (*held)[0], (*held)[1]
	child(protocol.Bare)
	child(protocol.Live)
	parent(protocol.Live)
	w.run(200 * time.Millisecond)
	if _, bare := n.withoutBlobs(n.cam, n.root); bare || !edit.currentOn(n.cam) {
		t.Error("the edit is not there with its blobs")
	}
}

// The hosts are so slow that they fall behind as soon as they cover for a relay. Each seed freezes it at another moment of a write.
func TestAFrozenRelayOfSlowHostsDelaysNoWriteForLong(t *testing.T) {
	slow.Test(t)
	for seed := range uint64(8) {
		w, s := tellStory(newWorld(t, seed), 3, 20, 4)
		for _, p := range slices.Concat(s.hosts, s.relays) {
			p.restartWith(0)
		}
		for _, host := range s.hosts {
			host.uplink.rate = mbit(2.8)
		}
		w.run(15 * time.Second)
		for i := range 26 {
			switch i {
			case 7, 16:
				s.copies = map[*peer]int{}
			case 10, 19:
				relay := s.busiest(s.relays)
				w.after(time.Duration(seed)*100*time.Millisecond, func() { relay.pause(6400 * time.Millisecond) })
			}
			writes := []*write{s.writeSized(s.readers[0], fmt.Sprint("doc", i), 60_000)}
			w.after(10*time.Second, func() {
				if i > 8 && !storedBy(writes, s.readers...)() {
					t.Errorf("seed %d: write %d has taken over 10 s", seed, i)
				}
			})
			w.until(10*time.Second, storedBy(writes, s.hosts...))
			w.run(1200 * time.Millisecond)
		}
		w.run(10 * time.Second)
	}
}

func TestAnIdleRelaySaysWhenItHasRoomAgain(t *testing.T) {
	slow.Test(t)
	w, s := newStory(t, 40, 6)
	_, busy := tellStory(w, 3, 40, 0)
	busy.owner.restart()
	w.run(2 * time.Second)
	for _, relay := range s.relays {
		busy.grantRelay(relay)
	}
	told, host := map[*peer]uint64{}, s.primary()
	w.onSend = func(from, to *peer, m protocol.Message) {
		if m, ok := m.(*protocol.Load); ok && to == host {
			told[from] = m.Taken
		}
	}
	most := func() float64 { return float64(slices.Max(append(slices.Collect(maps.Values(told)), 0))) / mbit(100) }
	busy.flow(13*time.Second, 60_000) // An idle relay first tells of its load when it is booked, at a time that the host draws.
	if s.edit(time.Second, s.readers...); most() < 0.2 {
		t.Fatalf("the busiest relay has told of a load of only %.2f", most())
	}
	w.within(30*time.Second, "the host of the quiet space hears that the load has passed", func() bool { return most() < 0.15 })
}
