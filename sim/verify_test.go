package sim

import (
	"bytes"
	"testing"
	"time"

	"harborline/internal/authority"
)

// rotRecord damages the latest copy of a record on a peer's disk.
func rotRecord(p *peer, r *authority.Record) {
	p.node.Commit()
	for name, data := range p.disk.Files() {
		if at := bytes.LastIndex(data, r.Bytes()); at >= 0 && p.disk.Rot(name, at+len(r.Bytes())/2) {
			return
		}
	}
	p.w.t.Fatal("the record is not on the disk")
}

// verify runs Verify, which waits for a commit.
func (p *peer) verify() (damaged, repaired int) {
	done := make(chan error)
	go func() {
		report, err := p.node.Verify(p.w.t.Context())
		damaged, repaired = report.Damaged, report.Repaired
		done <- err
	}()
	for {
		select {
		case err := <-done:
			p.w.must(err)
			return damaged, repaired
		default:
			p.node.Commit()
		}
	}
}

func TestVerifyMendsADamagedRecord(t *testing.T) {
	w, n := newNewsroom(t, 1)
	host := n.hosts[0]
	w.must(n.remove(n.owner, n.cam, n.root))
	w.run(5 * time.Second)
	w.net.split(host)
	g := n.owner.graphs[n.id]
	for range 2 { // The second time it is the copies that are damaged.
		rotRecord(host, g.At(0))
		rotRecord(host, g.At(g.Len()-1))
		if damaged, repaired := host.verify(); damaged != 2 || repaired != 2 {
			t.Fatalf("%d were damaged and %d repaired, of 2", damaged, repaired)
		}
		host.restart()
		if damaged, _ := host.verify(); damaged != 0 {
			t.Errorf("%d are still damaged", damaged)
		}
		if got := host.graphs[n.id]; got == nil || got.Len() != g.Len() {
			t.Fatal("the host lacks records after a restart")
		}
	}
	n.owner.replaceDisk(n.owner.disk.Copy()) // Her word now proves only a host whose own store is intact.
	w.net.heal()
	w.within(time.Minute, "the host counts", n.counts(host))
}
