package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// A host whose dismissal has been asked for can sign no report, so no device would know why a version is missing there.
func TestALeavingHostDoesNotEraseAheadOfTheOthers(t *testing.T) {
	w, n := newBureau(t, 3)
	leaving, newcomer := n.hosts[0], w.person("newcomer")
	work := n.save(n.ada, n.root, "story")
	n.converge(20 * time.Second)
	w.stallElections()
	isElection := w.net.withhold
	w.net.withhold = func(from *end, frame []byte) bool {
		m, ok := decoded[*protocol.Item](frame)
		return isElection(from, frame) || ok && m.Item.Kind == item.Erasure && from.other.owner.community && from.other.owner != leaving
	}
	w.must(n.remove(n.owner, leaving, n.root))
	w.run(5 * time.Second)
	w.net.cut[[2]*peer{n.owner, n.hosts[1]}], w.net.cut[[2]*peer{n.owner, n.hosts[2]}] = true, true
	w.net.cut[[2]*peer{newcomer, n.hosts[1]}], w.net.cut[[2]*peer{newcomer, n.hosts[2]}] = true, true
	x := n.erase(n.owner, work, true)
	w.within(time.Minute, "the leaving host has the order", func() bool { return leaving.has(n.id, x.items[0]) })
	w.run(10 * time.Second)
	w.must(n.grant(n.owner, newcomer, n.root, authority.Read))
	w.within(time.Minute, "the newcomer is current", func() bool { return newcomer.node.Freshness(n.id, n.root).State.Current() })
	if !newcomer.has(n.id, work.entry.Version) && !n.erasedOn(newcomer, work) {
		t.Error("it lacks the version, and does not know it to be erased")
	}
	w.net.withhold = nil
	w.net.heal()
	w.within(5*time.Minute, "it is erased", func() bool {
		return x.isConfirmed() && n.erasedOn(newcomer, work) && !leaving.has(n.id, work.entry.Version)
	})
}
