//go:build linux

package main

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"harborline/internal/sync/uplink"
)

const (
	blobsPerWrite = 4
	medianBlob    = 6700
	// payload is the share of a link that is left by the headers of TCP and IP.
	payload = 1448.0 / 1500
	// A receipt is sent on an idle connection in each receiptEvery. Its lateness is the router's queue.
	receiptEvery = 25 * time.Millisecond
	// coldFor is the part of a run that is reported apart.
	coldFor = 3 * time.Second
)

// timed is a write or a receipt. The links alone would have brought it to its last reader at due.
type timed struct {
	receipt        bool
	made, due, got time.Time
}

type results struct {
	start                          time.Time
	stamps                         []timed
	liveBytes, backlogBytes, pings int
	capacities                     []float64
}

func (r *results) stamp(t timed) []byte {
	r.stamps = append(r.stamps, t)
	return binary.BigEndian.AppendUint32([]byte{stamp}, uint32(len(r.stamps)-1))
}

func (r *results) arrived(number uint32, at time.Time) {
	r.stamps[number].got = later(r.stamps[number].got, at)
}

func (s *sender) play() {
	s.do(func(now time.Time) {
		s.start, s.pings = now, 0
		s.setBacklogs(true)
	})
	go s.sendReceipts()
	random := rand.New(rand.NewPCG(*seed, 0))
	var wireFree time.Time
	for at, serial := s.start, uint64(0); at.Sub(s.start) < *length; serial += blobsPerWrite {
		time.Sleep(time.Until(at))
		s.do(func(now time.Time) { wireFree = s.write(now, random, serial, later(now, wireFree)) })
		gap := 1.0
		if *rate > 1 {
			gap = random.ExpFloat64()
		}
		at = at.Add(time.Duration(gap / *rate * float64(time.Second)))
	}
	time.Sleep(time.Until(s.start.Add(*length)))
	s.do(func(time.Time) { s.setBacklogs(false) })
	time.Sleep(time.Second)
}

func (s *sender) setBacklogs(on bool) {
	for _, links := range s.links[len(s.links)-*backlogs:] {
		links[0].backlog = on
		links[0].ring()
	}
}

// write queues one for every reader. It is told when a perfect uplink would begin on it, and returns when that would end.
func (s *sender) write(now time.Time, random *rand.Rand, serial uint64, begin time.Time) (end time.Time) {
	var blobs []blob
	total := 0
	for i := range uint64(blobsPerWrite) {
		bytes := min(int(medianBlob*math.Exp(random.NormFloat64())), uplink.SmallWrite-total-blobsPerWrite*100)
		bytes = max(bytes, 100)
		blobs, total = append(blobs, blob{serial: serial + i, queuedAt: now, bytes: bytes}), total+bytes
	}
	if !*pieces {
		blobs = []blob{{serial: serial, queuedAt: now, bytes: total}}
	}
	end = begin.Add(crossing(total**readers, *up))
	blobs[len(blobs)-1].stamp = s.stamp(timed{made: now, due: later(end, begin.Add(crossing(total, *down))).Add(*oneWay)})
	for _, links := range s.links[:*readers] {
		links[0].live = append(links[0].live, blobs...)
		links[0].ring()
		s.liveBytes += total
	}
	return end
}

func (s *sender) sendReceipts() {
	for i := 0; time.Since(s.start) < *length; i++ {
		time.Sleep(receiptEvery)
		s.do(func(now time.Time) {
			if *idlers > 0 {
				s.links[i%len(s.links)][1].say(s.stamp(timed{receipt: true, made: now, due: now.Add(*oneWay)}))
			}
			load := s.uplink.Load(now)
			capacity := cmp.Or(load.Capacity, -load.Presumed) * 8e-6
			if now.Sub(s.start) >= coldFor {
				s.capacities = append(s.capacities, capacity)
			}
			if *trace && i%4 == 0 {
				fmt.Printf("%.1f s: capacity %.0f, sending %.0f\n", now.Sub(s.start).Seconds(), capacity, load.Sending*8e-6)
			}
		})
	}
}

func (r *results) print() {
	var cold, writes, receipts []float64
	for _, t := range r.stamps {
		late := t.got.Sub(t.due).Seconds() * 1e3
		if t.got.IsZero() {
			late = math.Inf(1)
		}
		switch warm := t.made.Sub(r.start) >= coldFor; {
		case t.receipt && warm:
			receipts = append(receipts, late)
		case t.receipt:
		case warm:
			writes = append(writes, late)
		default:
			cold = append(cold, late)
		}
	}
	left := *up*payload/8e-6*length.Seconds() - float64(r.liveBytes)
	fmt.Printf("late ms: writes %s, cold %s, receipts %s; backlog %.0f%%; capacity %s; pings/s %.0f; ",
		quantiles(writes, 0.5, 0.9, 0.99), quantiles(cold, 0.5, 1), quantiles(receipts, 0.5, 0.99),
		100*float64(r.backlogBytes)/left, quantiles(r.capacities, 0.05, 0.5, 0.95), float64(r.pings)/length.Seconds())
}

func quantiles(list []float64, at ...float64) (text string) {
	if len(list) == 0 {
		return "-"
	}
	slices.Sort(list)
	for _, q := range at {
		text += fmt.Sprintf("/%.0f", list[min(int(q*float64(len(list))), len(list)-1)])
	}
	return text[1:]
}

func crossing(bytes int, mbit float64) time.Duration {
	return time.Duration(8 * float64(bytes) / payload / mbit * float64(time.Microsecond))
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
