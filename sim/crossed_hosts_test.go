package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
)

func TestAChangeOfHostsIsConfirmedThoughMostHostsResignedAcrossIt(t *testing.T) {
	w, m := newMove(t, 1)
	leaving, carrier := m.old[:2], w.person("carrier")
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
	w.net.split(leaving...) // The resignations arrive first.
	w.run(30 * time.Second)
	w.net.heal()
	w.run(time.Minute)
	m.mustGoOn()
	if leaving[0].node.Cuts.Needed(m.id) || leaving[1].node.Cuts.Needed(m.id) {
		t.Error("a host that resigned is still needed")
	}
}

// A resignation stands in for no signature.
func TestOneResignationConfirmsNoChangeWithoutMostOfTheOthers(t *testing.T) {
	w, m := newMove(t, 1)
	away, resigns := m.old[0], m.old[2]
	carrier := w.person("carrier")
	m.staff(carrier)
	away.crash()
	w.net.split(resigns, carrier)
	w.run(10 * time.Second)
	w.must(m.remove(resigns, resigns, m.root))
	w.must(m.grant(m.owner, m.next[0], m.root, authority.Hold))
	w.must(m.remove(m.owner, resigns, m.root))
	w.run(10 * time.Second)
	resigns.crash()
	w.net.heal()
	w.run(2 * time.Minute)
	if st, _ := m.next[0].node.SpaceStatus(m.id); st.Serving || m.old[1].graphs[m.id].IsHost(m.next[0].id) {
		t.Error("the new host serves, though only one of the two hosts that stay has heard of it")
	}
}
