package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
)

func TestKnownIssueAChangeOfHostsStaysUnconfirmedIfMostHostsResignedAcrossIt(t *testing.T) {
	w, m := newMove(t, 1)
	leaving, carrier := m.old[:2], w.person("carrier") // The senior leaves, or half would do.
	m.staff(carrier)
	w.net.split(leaving[0], leaving[1], carrier)
	w.run(10 * time.Second)
	for _, p := range leaving {
		w.must(m.remove(p, p, m.root))
	}
	m.next = m.next[:2]
	for _, p := range m.next {
		w.must(m.grant(m.owner, p, m.root, authority.Hold))
	}
	for _, p := range leaving {
		w.must(m.remove(m.owner, p, m.root))
	}
	w.run(10 * time.Second)
	w.net.heal()
	w.net.split(leaving...) // The resignations arrive first, so those two are never told of the changes.
	w.run(30 * time.Second)
	w.net.heal()
	w.run(time.Minute)
	if st, _ := m.owner.node.SpaceStatus(m.id); len(st.Pending) == 0 {
		t.Error("no change is pending now, so ask for that here and take the known issue out of the README")
	}
}

// A resignation stands in for no answer but its own host's.
func TestOneResignationConfirmsNoChangeWithoutMostOfTheOthers(t *testing.T) {
	w, m := newMove(t, 1)
	away, resigns := m.old[0], m.old[2] // The senior, or half would do.
	away.crash()
	w.net.split(resigns)
	w.run(time.Second)
	w.must(m.remove(resigns, resigns, m.root))
	w.must(m.grant(m.owner, m.next[0], m.root, authority.Hold))
	w.must(m.remove(m.owner, resigns, m.root))
	w.run(10 * time.Second)
	w.net.heal()
	w.run(2 * time.Minute)
	if st, _ := m.next[0].node.SpaceStatus(m.id); st.Serving {
		t.Error("the new host serves, though only one of the two hosts that stay has heard of it")
	}
}
