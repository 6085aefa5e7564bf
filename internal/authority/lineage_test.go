package authority

import "testing"

func followed(g *Graph, records []*Record) *Successors {
	s := new(Successors)
	for _, r := range records {
		s.Follow(g, r)
	}
	return s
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

	lineage := c.g.Lineage(then.g.Heads(), dev("f").ID())
	equal(t, "the records shown", len(lineage), 6)
	equal(t, "the records shown of the first", len(c.g.Lineage(then.g.Heads(), dev("d").ID())), 2)
	equal(t, "the records shown of a known host", len(c.g.Lineage(then.g.Heads(), dev("c").ID())), 0)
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
