package peer

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline/client"
)

// metrics holds the counts that no lower layer keeps. No metric has a person, a space or a path as a label.
type metrics struct {
	grants, revocations       atomic.Uint64
	hostsAdded, hostsReplaced atomic.Uint64
	missedEvents              atomic.Uint64
	writes                    *prometheus.HistogramVec
}

func newWriteHistogram() *prometheus.HistogramVec {
	return prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "harborline_write_seconds",
		Help:    "Time from the start of a write to its answer, by the state that it had reached.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 16),
	}, []string{"state"})
}

func (m *metrics) observeWrite(state client.State, took time.Duration) {
	m.writes.WithLabelValues(string(state)).Observe(took.Seconds())
}

// Collector returns the peer's Prometheus metrics.
func (p *Peer) Collector() prometheus.Collector { return prometheus.CollectorFunc(p.collect) }

func (p *Peer) collect(out chan<- prometheus.Metric) {
	emit := func(kind prometheus.ValueType, name, help string, value float64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("harborline_"+name, help, nil, nil), kind, value)
	}
	counter := func(name, help string, value uint64) {
		emit(prometheus.CounterValue, name+"_total", help, float64(value))
	}
	gauge := func(name, help string, value int) { emit(prometheus.GaugeValue, name, help, float64(value)) }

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
	emit(prometheus.GaugeValue, "store_bytes", "Size of the store.", float64(p.store.Size()))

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
	p.metrics.writes.Collect(out)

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
	spaces := prometheus.NewDesc("harborline_spaces", "Spaces, by how they stand with other peers.", []string{"state"}, nil)
	for state, count := range states {
		out <- prometheus.MustNewConstMetric(spaces, prometheus.GaugeValue, float64(count), string(state))
	}
}
