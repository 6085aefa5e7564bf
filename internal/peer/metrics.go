package peer

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	vm "github.com/VictoriaMetrics/metrics"

	"harborline/client"
)

// metrics holds the counts that no lower layer keeps. No metric has a person, a space or a path as a label.
type metrics struct {
	grants, revocations       atomic.Uint64
	hostsAdded, hostsReplaced atomic.Uint64
	missedEvents              atomic.Uint64
	// writes has the time from the start of a write to its answer, by the state that it had reached.
	writes *vm.Set
}

var writeBuckets = vm.ExponentialBuckets(0.001, 2, 16)

func (m *metrics) observeWrite(state client.State, took time.Duration) {
	m.writes.GetOrCreatePrometheusHistogramExt(`harborline_write_seconds{state="`+string(state)+`"}`, writeBuckets).Update(took.Seconds())
}

// writeProcessMetrics leaves out go_info_ext. It has the toolchain's path, which often has a user's name.
func writeProcessMetrics(w io.Writer) {
	var all strings.Builder
	vm.WriteProcessMetrics(&all)
	for line := range strings.Lines(all.String()) {
		if !strings.Contains(line, "go_info_ext") {
			fmt.Fprint(w, line)
		}
	}
}

// WriteMetrics writes the metrics of the peer and its process, in Prometheus's text format.
func (p *Peer) WriteMetrics(w io.Writer) {
	vm.ExposeMetadata(true)
	writeProcessMetrics(w)
	vm.WriteFDMetrics(w)
	p.metrics.writes.WritePrometheus(w)

	// The library has no place for a metric's help.
	describe := func(kind, name, help string) {
		fmt.Fprintf(w, "# HELP harborline_%s %s\n# TYPE harborline_%[1]s %[3]s\n", name, help, kind)
	}
	emit := func(kind, name, help string, value uint64) {
		describe(kind, name, help)
		fmt.Fprintf(w, "harborline_%s %d\n", name, value)
	}
	counter := func(name, help string, value uint64) { emit("counter", name+"_total", help, value) }
	gauge := func(name, help string, value int) { emit("gauge", name, help, uint64(value)) }

	traffic := p.endpoint.Stats()
	counter("sent_bytes", "Bytes sent to other peers.", traffic.Sent)
	counter("received_bytes", "Bytes received from other peers.", traffic.Received)
	counter("handshakes", "TLS handshakes.", traffic.Handshakes)
	counter("refused_connections", "Connections turned away by admission control.", traffic.Refused)
	gauge("connections", "Open connections.", traffic.Open)

	node := p.node.Stats()
	counter("sent_items", "Items sent.", node.ItemsSent)
	counter("received_items", "Items received.", node.ItemsReceived)
	counter("sent_blobs", "Blobs sent.", node.BlobsSent)
	counter("received_blobs", "Blobs received.", node.BlobsReceived)
	counter("refusals", "Things from other peers that were refused.", node.Refused)
	counter("failovers", "Switches to a standby host.", node.Failovers)
	gauge("items", "Items held.", node.Items)
	emit("gauge", "store_bytes", "Size of the store.", uint64(p.store.Size()))

	network := p.mesh.Status()
	gauge("directory_peers", "Community peers known.", network.Peers)
	gauge("directory_live_peers", "Community peers not known to be down.", network.Live)
	gauge("outbox_notices", "Notices not yet acknowledged.", network.Outbox)
	gauge("mailboxes", "People whose home peer this is.", network.Mailboxes)
	gauge("splices", "Connections being relayed between devices.", network.Splices)

	counter("grants", "Grants issued here.", p.metrics.grants.Load())
	counter("revocations", "Revocations issued here.", p.metrics.revocations.Load())
	counter("hosts_added", "Hosts added by automatic placement.", p.metrics.hostsAdded.Load())
	counter("hosts_replaced", "Dead hosts dismissed by automatic placement.", p.metrics.hostsReplaced.Load())
	counter("missed_events", "Events dropped because a watcher fell behind.", p.metrics.missedEvents.Load())

	states := map[client.SyncState]int{client.InSync: 0, client.Comparing: 0, client.Behind: 0, client.Offline: 0}
	unsaved, damaged := 0, 0
	for _, status := range p.node.Status() {
		if p.isCancelled(status.Space) {
			continue
		}
		states[syncName(status.State)]++
		unsaved, damaged = unsaved+status.Unsaved, damaged+len(status.Incomplete)
	}
	gauge("unsaved_writes", "Writes that no other peer has confirmed.", unsaved)
	gauge("damaged_documents", "Documents that await repair.", damaged)
	describe("gauge", "spaces", "Spaces, by how they stand with other peers.")
	for _, state := range slices.Sorted(maps.Keys(states)) {
		fmt.Fprintf(w, "harborline_spaces{state=%q} %d\n", state, states[state])
	}
}
