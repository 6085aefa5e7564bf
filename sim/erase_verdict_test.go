package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/tools/crashfs"
)

// refusedErasure has Ann erase her story while she is away and Bert builds on it.
func (d *desk) refusedErasure() (x *erasure, first, second *write) {
	first = d.story(d.ann, 60_000)
	d.converge(5 * time.Second)
	d.w.net.split(d.ann)
	second = d.edited(d.bert, first)
	d.w.within(5*time.Second, "the edit is saved", second.isSaved)
	x = d.erase(d.ann, first, true)
	d.w.net.heal()
	d.w.within(60*time.Second, "the erasure is refused", func() bool { return x.progress().Refused })
	d.converge(60 * time.Second)
	return x, first, second
}

func TestARefusedErasureNeverTakesEffect(t *testing.T) {
	for name, later := range map[string]func(d *desk){
		"nothing else happens": func(*desk) {},
		"all restart":          (*desk).restartAll,
		"a host is refilled":   func(d *desk) { d.hosts[0].replaceDisk(crashfs.New(1)) },
		"a host is added":      func(d *desk) { d.w.must(d.grant(d.owner, d.w.host("next"), d.root, authority.Hold)) },
		"the hosts are dismissed": func(d *desk) {
			for _, host := range d.hosts {
				d.w.must(d.remove(d.owner, host, d.root))
				d.w.run(10 * time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t, 3)
			x, first, second := d.refusedErasure()
			later(d)
			d.w.run(time.Minute)
			d.w.within(10*time.Second, "Bert erases his own version", d.erase(d.bert, second, false).isConfirmed)
			d.w.run(time.Minute)
			if d.mustKeep(first); !x.progress().Refused {
				t.Fatal("it is no longer called refused")
			}
		})
	}
}

func TestAnErasureIsNotCalledRefusedWhileAHostMayCarryItOut(t *testing.T) {
	d := newDesk(t, 3)
	first := d.story(d.ann, 60_000)
	d.converge(5 * time.Second)
	d.w.net.split(d.ann, d.bert, d.hosts[0])
	x := d.erase(d.ann, first, false)
	second := d.edited(d.bert, first)
	d.w.within(60*time.Second, "the edit brings the story back to Ann", func() bool { return second.currentOn(d.ann) })
	if p := x.progress(); p.Refused || p.Confirmed {
		t.Fatalf("most hosts have not heard of it, and it is %+v", p)
	}
	d.w.net.heal()
	d.w.within(60*time.Second, "the hosts decide", func() bool { return x.progress().Refused || x.isConfirmed() })
	refused := x.progress().Refused
	d.converge(60 * time.Second)
	if kept := first.readBy(d.owner) == nil; kept != refused {
		t.Fatalf("refused: %t, kept: %t", refused, kept)
	}
}

func TestAHostThatWentBeforeAnErasureHasNoSayInIt(t *testing.T) {
	d := newDesk(t, 4)
	d.w.must(d.remove(d.owner, d.hosts[3], d.root))
	d.w.run(10 * time.Second)
	d.refusedErasure()
}

func TestErasingADeclineLeavesTheLateEditSetAside(t *testing.T) {
	d := newDesk(t, 3)
	first := d.story(d.bert, 2000)
	d.converge(5 * time.Second)
	d.w.net.split(d.ann)
	d.w.must(d.remove(d.owner, d.ann, d.root))
	d.w.run(2 * time.Minute)
	late := d.edited(d.ann, first)
	d.w.net.heal()
	d.w.within(60*time.Second, "the late edit comes", func() bool { return d.owner.has(d.id, late.entry.Version) })
	decline, err := d.owner.vault.Decline(t.Context(), first.entry.Scope, first.entry.Resource, late.entry.Version)
	d.w.must(err)
	d.owner.settle()
	d.w.run(5 * time.Second)
	d.w.within(10*time.Second, "the erasure is confirmed", d.erase(d.owner, &write{entry: decline}, false).isConfirmed)
	if d.w.run(time.Minute); !first.currentOn(d.owner) || !first.currentOn(d.bert) {
		t.Fatal("the text before the decline is not current")
	}
}

func TestAnErasureIsNotCalledRefusedWhileAReplacedHostMayHaveCarriedItOut(t *testing.T) {
	d := newDesk(t, 3)
	first := d.story(d.ann, 60_000)
	d.converge(5 * time.Second)
	d.w.net.split(d.ann, d.hosts[0])
	d.w.net.split(d.hosts[1])
	x := d.erase(d.ann, first, false)
	d.edited(d.bert, first)
	d.w.run(5 * time.Second)
	d.w.net.heal()
	d.w.net.split(d.hosts[:2]...)
	d.w.within(time.Minute, "two hosts carry it out", func() bool { return !d.hosts[0].has(d.id, first.entry.Version) })
	for _, host := range d.hosts[:2] {
		d.w.must(d.remove(d.owner, host, d.root))
	}
	d.w.must(d.owner.node.Cuts.Override(d.id, d.recovery))
	d.owner.settle()
	d.w.run(2 * time.Minute)
	if p := x.progress(); p.Refused || !p.Disputed {
		t.Errorf("two hosts have carried it out, and it is %+v", p)
	}
	d.w.net.heal()
	d.w.within(2*time.Minute, "it is confirmed", x.isConfirmed)
}
