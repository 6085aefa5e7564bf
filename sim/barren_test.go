package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/internal/sync/protocol"
	"harborline/tools/slow"
)

// The relay answers every test, and the only host would leave each new request to it.
func TestAReaderGetsAWriteThatItsRelayNeverSends(t *testing.T) {
	slow.Test(t)
	for _, far := range []time.Duration{0, 260 * time.Millisecond} {
		t.Run(fmt.Sprint("further by ", far), func(t *testing.T) {
			w, s := tellStory(newWorld(t, 1), 1, 40, 6)
			for _, reader := range s.readers {
				reader.uplink.delay = far
				reader.restartWith(0)
			}
			w.run(15 * time.Second)
			for range 8 {
				s.edit(10*time.Second, s.readers...)
			}
			relay := s.busiest(s.relays)
			missed := s.writeSized(s.readers[0], "missed", 20_000)
			withheld := 0
			w.net.withhold = func(from *end, frame []byte) bool {
				_, message, _ := protocol.Decode(frame)
				m, ok := message.(*protocol.Item)
				if ok = ok && from.owner == relay && m.Item.ID == missed.entry.Version; ok {
					withheld++
				}
				return ok
			}
			for i := range 30 {
				s.writeSized(s.readers[0], fmt.Sprint("later", i), 50_000)
				w.run(time.Second)
			}
			if withheld == 0 || !missed.reaches(s.readers...)() {
				t.Errorf("after %d copies were lost, some reader still lacks the write", withheld)
			}
		})
	}
}
