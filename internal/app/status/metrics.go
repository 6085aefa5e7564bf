package status

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"harborline/internal/app/local/apitypes"
	"harborline/schema"
)

// WriteMetrics writes the metrics of the peer and its process, in Prometheus's text format.
func (r *Reporter) WriteMetrics(w io.Writer) {
	r.Counters.WriteLibraryMetrics(w)

	// The library has no place for a metric's help.
	explain := func(kind, name, help string) {
		fmt.Fprintf(w, "# HELP harborline_%s %s\n# TYPE harborline_%[1]s %[3]s\n", name, help, kind)
	}
	emit := func(kind, name, help string, value uint64) {
		explain(kind, name, help)
		fmt.Fprintf(w, "harborline_%s %d\n", name, value)
	}
	counter := func(name, help string, value uint64) { emit("counter", name+"_total", help, value) }
	gauge := func(name, help string, value int) { emit("gauge", name, help, uint64(value)) }

	traffic := r.Endpoint.Stats()
	counter("sent_bytes", "Bytes sent to other peers.", traffic.Sent)
	counter("received_bytes", "Bytes received from other peers.", traffic.Received)
	counter("handshakes", "TLS handshakes.", traffic.Handshakes)
	counter("refused_connections", "Connections turned away by admission control.", traffic.Refused)
	gauge("connections", "Open connections.", traffic.Open)

	node := r.Node.Stats()
	counter("sent_items", "Items sent.", node.ItemsSent)
	counter("received_items", "Items received.", node.ItemsReceived)
	counter("sent_blobs", "Blobs sent.", node.BlobsSent)
	counter("received_blobs", "Blobs received.", node.BlobsReceived)
	counter("refusals", "Things from other peers that were refused.", node.Refused)
	counter("failovers", "Switches to a standby host.", node.Failovers)
	gauge("items", "Items held.", node.Items)
	emit("gauge", "store_bytes", "Size of the store.", uint64(r.Store.Size()))

	own, uplink := r.Monitor.Own(), r.Node.Uplink()
	gauge("spaces_hosted", "Spaces that this peer hosts.", own.Spaces)
	gauge("spaces_short_of_copies", "Hosted spaces with a host that is down, full or catching up.", own.ShortOfCopies)
	gauge("spaces_without_majority", "Hosted spaces with too few hosts in reach for a lease.", own.WithoutMajority)
	gauge("spaces_released", "Hosted spaces that are served without a majority, on the operator's word.", own.Released)
	gauge("spaces_full", "Hosted spaces for which the disk or a quota is full.", own.Full)
	gauge("spaces_handing_over", "Spaces that have dismissed this peer and still need it.", own.HandingOver)
	gauge("uplink_capacity_bytes", "Bytes a second that the uplink carries, or 0 if it has never been found full.", int(uplink.Capacity))
	explain("gauge", "uplink_use_ratio", "The share of that capacity in use.")
	fmt.Fprintf(w, "harborline_uplink_use_ratio %g\n", own.UplinkUse)
	explain("gauge", "uplink_queue_seconds", "How much longer than they can the answers of most peers take.")
	fmt.Fprintf(w, "harborline_uplink_queue_seconds %g\n", r.Monitor.Queue().Seconds())

	network := r.Mesh.Status()
	gauge("directory_peers", "Community peers known.", network.Peers)
	gauge("directory_live_peers", "Community peers not known to be down.", network.Live)
	unreachable := 0
	if network.Unreachable {
		unreachable = 1
	}
	gauge("unreachable", "1 while other community peers cannot dial this one.", unreachable)
	gauge("outbox_notices", "Notices not yet acknowledged.", network.Outbox)
	gauge("mailboxes", "People whose home peer this is.", network.Mailboxes)
	gauge("splices", "Connections being relayed between devices.", network.Splices)

	counter("grants", "Grants issued here.", r.Counters.Grants.Load())
	counter("revocations", "Revocations issued here.", r.Counters.Revocations.Load())
	counter("host_changes", "Steps of repairs that this host proposed, and most hosts approved.", node.HostChanges)
	counter("missed_events", "Events dropped because a watcher fell behind.", r.Counters.MissedEvents.Load())

	states := map[schema.SyncState]int{schema.InSync: 0, schema.Comparing: 0, schema.Behind: 0, schema.Offline: 0}
	unsaved, damaged := 0, 0
	for _, status := range r.Node.Status() {
		if r.Arrival.IsCancelled(status.Space) {
			continue
		}
		states[apitypes.SyncState(status.State)]++
		unsaved, damaged = unsaved+status.Unsaved, damaged+len(status.Incomplete)
	}
	gauge("unsaved_writes", "Writes that no other peer has confirmed.", unsaved)
	gauge("damaged_documents", "Documents that await repair.", damaged)
	explain("gauge", "spaces", "Spaces, by how they stand with other peers.")
	for _, state := range slices.Sorted(maps.Keys(states)) {
		fmt.Fprintf(w, "harborline_spaces{state=%q} %d\n", state, states[state])
	}
}
