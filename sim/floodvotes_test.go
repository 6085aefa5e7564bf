package sim

import (
	"encoding/binary"
	"runtime"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/clocks"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/votes"
	"harborline/tools/slow"
)

func TestMadeUpVotersTakeNoMemory(t *testing.T) {
	w, n := newNewsroom(t, 1)
	n.converge(5 * time.Second)
	w.must(n.remove(n.owner, n.ada, n.root))
	n.converge(5 * time.Second)
	removed, before := impersonate(n.ada, n.hosts[0], n.id), heapInUse()
	for i := range 2000 {
		marks := make([]votes.Mark, protocol.MaxVotes)
		for j := range marks {
			binary.BigEndian.PutUint64(marks[j].Voter[:], uint64(i*len(marks)+j))
		}
		w.must(removed.say(1, &protocol.WantVotes{After: marks}))
	}
	if kept := heapInUse() - before; kept > 5<<20 {
		t.Errorf("the host keeps %d MB", kept>>20)
	}
	runtime.KeepAlive(removed)
}

func TestDatedReceiptsFromOnePersonAreBounded(t *testing.T) {
	slow.Test(t)
	w, n := newNewsroom(t, 1)
	host, reader := n.hosts[0], w.person("reader")
	w.must(n.grant(n.owner, reader, n.root, authority.Read))
	n.converge(5 * time.Second)
	flooder, before := impersonate(reader, host, n.id), host.disk.Used()
	for i := range 800 {
		date := clocks.Date{Readings: []clocks.Reading{{At: int64(i)}}}
		w.must(flooder.say(1, &protocol.Evidence{Signer: reader.id, Dated: protocol.SignDated(reader.device, date, make([]item.ID, protocol.MaxIDs))}))
	}
	if stored := (host.disk.Used() - before) >> 20; stored > 20 {
		t.Errorf("the host stores %d MB of them", stored)
	}
}
