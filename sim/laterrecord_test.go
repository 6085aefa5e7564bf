package sim

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/replicate"
)

// A host has a record that only a later version can read. It is sent to a device that shares two spaces with that host.
func TestARecordOfALaterVersionStopsOnlyItsOwnSpace(t *testing.T) {
	for name, body := range map[string]map[int]int{"kind": {0: 99}, "field": {0: int(authority.KindGrant), 40: 1}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			host, ada := w.host("host"), w.person("ada")
			stopped := w.space(ada, host)
			stopped.save(ada, stopped.root, "first")
			other := w.space(ada, host)
			other.save(ada, other.root, "first")
			w.run(5 * time.Second)

			link := host.ends[0]
			later := append(codec.Marshal(body), make([]byte, 64)...)
			link.transmit(bytes.Join(protocol.Encode(1, &protocol.RawRecords{List: [][]byte{later}}), nil))
			w.run(pastLease)

			other.save(ada, other.root, "second")
			if link.closed || link.other.closed {
				t.Error("the connection ended")
			}
			all := ada.node.Status()
			of := func(s *space) replicate.SpaceStatus {
				return all[slices.IndexFunc(all, func(st replicate.SpaceStatus) bool { return st.Space == s.id })]
			}
			if st := of(stopped); st.Problem == nil || !strings.Contains(st.Problem.Error(), "upgrade") || ada.node.RecordFreshness(stopped.id).State.Current() {
				t.Errorf("the space with the record says %+v", st)
			}
			if st := of(other); st.Problem != nil || !ada.node.RecordFreshness(other.id).State.Current() {
				t.Errorf("the other space says %+v", st)
			}
		})
	}
}
