package authority

import (
	"slices"
	"testing"

	"harborline/internal/identity"
)

// followed follows each record as if it were an appointment, with all those after it for its devices.
func followed(g *Graph, records []*Record, attesters ...identity.DeviceID) *Successors {
	s := new(Successors)
	for i := range records {
		s.Follow(g, records[i:], attesters)
	}
	return s
}

func (c council) lineage(since council, host string, attested bool) []*Record {
	return slices.Concat(c.g.Lineage(since.g.Heads(), dev(host).ID(), func(Appointment) bool { return attested })...)
}

func TestALineageShowsTheLaterHostsAndNothingElse(t *testing.T) {
	c := newCouncil(t)
	then := c.fork()
	c.appoint("olga", "named")
	c.revoke("olga", "named")
	c.elect("learner", true, "a", "b")
	c.elect("d", false, "a", "b")
	c.dismiss("a", "b", "c", "d")
	c.elect("e", false, "c", "d")
	c.dismiss("b", "c", "d", "e")
	c.elect("f", false, "d", "e")

	lineage := c.lineage(then, "f", false)
	equal(t, "the records shown", len(lineage), 6)
	equal(t, "the records shown of the first", len(c.lineage(then, "d", false)), 2)
	equal(t, "the records shown of a known host", len(c.lineage(then, "c", false)), 0)
	equal(t, "the last, with the whole", followed(then.g, lineage).Has(dev("f").ID()), true)
	equal(t, "the last, without the first", followed(then.g, lineage[2:]).Has(dev("f").ID()), false)

	var all []*Record
	for i := range c.g.Len() {
		all = append(all, c.g.At(i))
	}
	for _, name := range []string{"named", "learner"} {
		equal(t, name, followed(then.g, all).Has(dev(name).ID()), false)
	}
	c.dismiss("d", "c", "e", "f")
	equal(t, "one whose dismissal is known", followed(c.g, all).Has(dev("d").ID()), false)
}

func TestOneHostCannotMakeALineage(t *testing.T) {
	c := newCouncil(t)
	then := c.fork()
	c.elect("friend", true, "a", "b")
	c.elect("friend", false, "a", "friend")
	var all []*Record
	for i := range c.g.Len() {
		all = append(all, c.g.At(i))
	}
	equal(t, "its friend", followed(then.g, append(all, all...)).Has(dev("friend").ID()), false)
}

func TestAnOwnersAppointmentTakesTheWordOfMostHosts(t *testing.T) {
	c := newCouncil(t)
	then := c.fork()
	c.appoint("olga", "named")
	equal(t, "the records shown unattested", len(c.lineage(then, "named", false)), 0)
	shown, named := c.lineage(then, "named", true), dev("named").ID()
	equal(t, "that its heads show it", Appointment(shown).IsAmong(c.g.Heads()), true)
	equal(t, "that earlier heads show it", Appointment(shown).IsAmong(then.g.Heads()), false)
	equal(t, "with two of three", followed(then.g, shown, dev("a").ID(), dev("b").ID()).Has(named), true)
	equal(t, "with one, itself and the owner", followed(then.g, shown, dev("a").ID(), dev("a").ID(), named, dev("olga").ID()).Has(named), false)
}
