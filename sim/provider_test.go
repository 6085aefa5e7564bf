package sim

import (
	"slices"
	"testing"
	"time"

	"harborline/internal/net/mesh"
	"harborline/tools/slow"
)

// rent gives each of an office's community peers, in their order, the provider that one letter names.
func (d office) rent(letters string) {
	for i, p := range d.peers {
		d.providers[p] = mesh.Provider(letters[i : i+1])
	}
}

func (d office) dependsOnOneProvider() bool {
	var providers []mesh.Provider
	for _, p := range d.hosts() {
		providers = append(providers, d.providers[p])
	}
	return slices.ContainsFunc(providers, func(p mesh.Provider) bool { return p.Pauses(providers) })
}

func TestASpaceOnOneProviderSpreadsAndThenOutlivesIt(t *testing.T) {
	slow.Test(t)
	for hosts, providers := range map[int]string{3: "aabbccaa", 5: "aaaaabbcca"} {
		w, d := newOffice(t, len(providers), hosts, hosts)
		d.rent(providers)
		records := d.records()
		if w.run(testWaits.Urgent); d.records() != records {
			t.Error("the space moved at once")
		}
		d.whileDelivering(20*time.Minute, "no provider has most hosts", func() bool { return len(d.hosts()) == hosts && !d.dependsOnOneProvider() })
		w.run(time.Minute)
		records = d.records()
		if w.run(testWaits.Usual); d.records() != records {
			t.Error("the space went on moving")
		}
		for _, p := range d.peers {
			if d.providers[p] == "a" {
				p.crash()
			}
		}
		end := w.now.Add(2 * time.Minute)
		d.whileDelivering(3*time.Minute, "the outage ends", func() bool { return w.now.After(end) })
	}
}

func TestASpaceStaysWhereTheNetworkAllowsNoBetter(t *testing.T) {
	for _, providers := range []string{"aaaaaa", "aabbab"} {
		w, d := newOffice(t, len(providers), 3, 3)
		d.rent(providers)
		records := d.records()
		if w.run(testWaits.Usual); d.records() != records {
			t.Errorf("it moved among %s", providers)
		}
	}
}

func TestHostsThatAreWrittenOffAreReplacedAtOnceAndElsewhere(t *testing.T) {
	w, d := newOffice(t, 9, 5, 5)
	d.rent("aabbcdbce")
	d.peers[0].crash()
	d.peers[1].crash()
	d.writtenOff = "a"
	d.whileDelivering(testWaits.Urgent-10*time.Second, "both are replaced", func() bool { return d.replaced(d.peers[0], 5)() && d.replaced(d.peers[1], 5)() })
	if w.run(5 * time.Second); d.dependsOnOneProvider() || slices.ContainsFunc(d.hosts(), func(p *peer) bool { return !d.holdsAll(p) }) {
		t.Errorf("the hosts are %v", d.hosts())
	}
}

func TestAReadersPrimaryAndStandbyDoNotFailTogether(t *testing.T) {
	for first := range 5 {
		for second := range first {
			w := newWorld(t, 1)
			hosts := []*peer{w.host("h0"), w.host("h1"), w.host("h2"), w.host("h3"), w.host("h4")}
			hosts[first].rentedFrom, hosts[second].rentedFrom = 1, 1
			owner, reader := w.person("owner"), w.person("reader")
			s := w.space(owner, hosts...)
			s.staff(reader)
			s.save(owner, s.root, "first")
			w.run(time.Minute)
			w.net.split(hosts[first], hosts[second])
			w.within(2*time.Second, "a write is saved and delivered", s.write(owner, s.root, "next").savedAndReaches(reader))
		}
	}
}
