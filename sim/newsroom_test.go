package sim

import (
	"slices"
	"testing"
	"time"

	"harborline/internal/sync/replicate"
)

// newsroom is the cast of the scripted tests: a space with its hosts, an owner and three writers.
type newsroom struct {
	*space
	hosts         []*peer
	ada, ben, cam *peer
}

func newNewsroom(t *testing.T, hosts int) (*world, newsroom) {
	t.Helper()
	w := newWorld(t, 1)
	var n newsroom
	for _, name := range []string{"host0", "host1", "host2"}[:hosts] {
		n.hosts = append(n.hosts, w.host(name))
	}
	n.space = w.space(w.person("owner"), n.hosts...)
	n.ada, n.ben, n.cam = w.person("ada"), w.person("ben"), w.person("cam")
	n.staff(n.ada, n.ben, n.cam)
	n.save(n.owner, n.root, "first")
	n.converge(5 * time.Second)
	w.run(2 * time.Second)
	return w, n
}

// primaryOf returns the host that a device takes pushes from.
func (n newsroom) primaryOf(p *peer) *peer {
	st, _ := p.node.SpaceStatus(n.id)
	i := slices.IndexFunc(st.Peers, func(ps replicate.PeerStatus) bool { return ps.Host && ps.InSync })
	if i < 0 {
		n.w.t.Fatalf("%s is in sync with no host", p)
	}
	return n.w.byID[st.Peers[i].Device]
}

func (n newsroom) status(p *peer) replicate.SpaceStatus {
	st, _ := p.node.SpaceStatus(n.id)
	return st
}

// makesWait reports whether a question about the space's documents would wait.
func (n newsroom) makesWait(p *peer) bool { return p.node.Freshness(n.id, n.root).State.InProgress() }
