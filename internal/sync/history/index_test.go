package history

import (
	"math/rand/v2"
	"slices"
	"testing"

	"harborline/internal/sync/item"
)

func TestAVersionWaitsForItsParents(t *testing.T) {
	c := newCast(t)
	p, first := c.peer(c.reader), c.version(c.writer)
	second := c.version(c.writer, first)
	if missing, err := p.space.Lacking(second); err != nil || !slices.Equal(missing, idsOf(first)) {
		t.Fatalf("it lacks %x (%v), and should lack its parent", missing, err)
	}
	p.take(first, second)
	p.expectHeads("with both", second)
}

func TestHeadsDoNotDependOnTheOrderOfArrival(t *testing.T) {
	c, chance := newCast(t), rand.New(rand.NewPCG(1, 2))
	all := []*item.Item{c.version(c.owner)}
	for range 30 {
		all = append(all, c.version(c.writer, all[chance.IntN(len(all))]))
	}
	inOrder := c.peer(c.reader)
	inOrder.take(all...)
	want := IDs(inOrder.scope.Documents[0].Heads)
	if len(want) < 2 {
		t.Fatal("the history has no fork")
	}
	for range 20 {
		p := c.peer(c.reader)
		for left := slices.Clone(all); len(left) > 0; {
			if i := chance.IntN(len(left)); len(must(p.space.Lacking(left[i]))) == 0 {
				p.take(left[i])
				left = slices.Delete(left, i, i+1)
			}
		}
		if got := IDs(p.scope.Documents[0].Heads); !slices.Equal(got, want) {
			t.Fatalf("the heads are %x, and in the first order %x", got, want)
		}
	}
}
