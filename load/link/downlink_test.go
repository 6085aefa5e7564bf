package link

import (
	"bytes"
	"slices"
	"testing"
	"time"
)

// ms is a moment. The downlinks here take a millisecond for 1,000 bytes.
func ms(n int) time.Time { return time.UnixMilli(int64(n)) }

func TestPiecesCrossADownlinkInTheOrderOfTheirArrival(t *testing.T) {
	d := &downlink{queue: queue{rate: 1e6}}
	var knownFirst, comesFirst flow
	d.expect(&knownFirst, piece{size: 1000, at: ms(30)})
	d.expect(&comesFirst, piece{size: 20_000, at: ms(20)})
	for _, c := range []struct{ at, knownFirst, comesFirst int }{{39, 0, 0}, {40, 0, 20_000}, {41, 1000, 0}} {
		if a, b := d.take(&knownFirst, ms(c.at)), d.take(&comesFirst, ms(c.at)); a != c.knownFirst || b != c.comesFirst {
			t.Errorf("got %d and %d bytes, want %+v", a, b, c)
		}
	}
}

func TestADownloadThatNobodyReadsDelaysOthersByOneQueue(t *testing.T) {
	d := &downlink{queue: queue{rate: 1e6}}
	var bulk, small flow
	for range 1000 {
		d.expect(&bulk, piece{size: 1000, at: ms(0)})
	}
	d.expect(&small, piece{size: 1000, at: ms(400)})
	if early, late := d.take(&small, ms(500)), d.take(&small, ms(503)); early != 0 || late != 1000 {
		t.Errorf("%d bytes came within 100 ms, and %d just after", early, late)
	}
	if !d.behind(&bulk, ms(503)) || d.behind(&small, ms(503)) {
		t.Error("only the download's sender should be slowed")
	}
}

func TestAReaderWakesForEachRecordAndWhileOneTrickles(t *testing.T) {
	for _, c := range []struct{ gap, want int }{{2, 9}, {100, 26}} {
		d, f := &downlink{queue: queue{rate: 1e6}}, &flow{}
		for i := range 10 {
			d.expect(f, piece{size: 1000, at: ms(i * c.gap), endsRecord: i == 4})
		}
		if got := d.worthReading(f); !got.Equal(ms(c.want)) {
			t.Errorf("with a piece every %d ms it wakes at %d, want %d", c.gap, got.UnixMilli(), c.want)
		}
	}
}

func TestStampsAndRecordsAreFoundWhereverAReadEnds(t *testing.T) {
	first, second := []byte{23, 3, 3, 0, 4, 'a'}, []byte{'b', 'c', 'd'}
	stream := appendStamped(appendStamped(nil, first, time.Second), second, 2*time.Second)
	for size := 1; size <= len(stream); size++ {
		var s stamps
		var r records
		got, ends := map[time.Duration][]byte{}, []byte{}
		for data := range slices.Chunk(stream, size) {
			for len(data) > 0 {
				piece, in, rest := s.next(data)
				if got[in], data = append(got[in], piece...), rest; r.endIn(piece) {
					ends = append(ends, piece[len(piece)-1])
				}
			}
		}
		if !bytes.Equal(got[time.Second], first) || !bytes.Equal(got[2*time.Second], second) || string(ends) != "d" {
			t.Errorf("in reads of %d bytes, got %v, and records that end in %q", size, got, ends)
		}
	}
}
