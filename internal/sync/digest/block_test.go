package digest

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// pagedSet is a set with a pretend disk.
type pagedSet struct {
	Set
	disk   map[uint64]map[Member]bool
	blocks map[uint64]Block
	pager  Pager
}

func (p *pagedSet) start() {
	p.Set = Set{}
	p.pager = Pager{Cache: new(Cache), Read: func(number uint64) []Member { return slices.Collect(maps.Keys(p.disk[number])) }}
	p.SetPager(&p.pager)
}

func newPagedSet() *pagedSet {
	p := &pagedSet{disk: map[uint64]map[Member]bool{}, blocks: map[uint64]Block{}}
	p.start()
	return p
}

// write changes a block on disk. Meanwhile may change the set.
func (p *pagedSet) write(number uint64, gain func(Member) bool, lost []Member, meanwhile func()) {
	inMemory := p.InMemory(number)
	if p.disk[number] == nil {
		p.disk[number] = map[Member]bool{}
	}
	for _, m := range lost {
		delete(p.disk[number], m)
	}
	gained := slices.DeleteFunc(slices.Clone(inMemory), func(m Member) bool { return !gain(m) })
	for _, m := range gained {
		p.disk[number][m] = true
	}
	p.blocks[number] = Describe(number, p.pager.Read(number), inMemory)
	meanwhile()
	p.Written(p.blocks[number], gained, lost)
}

func (p *pagedSet) restart(members []Member) {
	p.start()
	for _, b := range p.blocks {
		p.Restore(b)
	}
	for _, m := range members {
		if !p.disk[BlockOf(m.Rank)][m] {
			p.AddNew(m.Rank, m.ID)
		}
	}
}

func randomMember(r *rand.Rand, ranks uint64) Member {
	m := Member{Rank: r.Uint64N(ranks)}
	for i := range m.ID {
		m.ID[i] = byte(r.Uint32())
	}
	return m
}

func TestWhereMembersAreChangesNoMessage(t *testing.T) {
	for seed := range uint64(40) {
		r := rand.New(rand.NewPCG(seed, 0))
		ranks := []uint64{3, 3000, 100_000, 1 << 63}[seed%4]
		paged, plain, other := newPagedSet(), new(Set), new(Set)
		var members, removed []Member
		change := func() {
			if i := r.IntN(4*len(members) + 1); i < len(members) {
				m := members[i]
				paged.Remove(m.Rank, m.ID)
				plain.Remove(m.Rank, m.ID)
				members, removed = slices.Delete(members, i, i+1), append(removed, m)
				return
			}
			m := randomMember(r, ranks)
			paged.Add(m.Rank, m.ID)
			plain.Add(m.Rank, m.ID)
			if members = append(members, m); r.IntN(20) > 0 {
				other.Add(m.Rank, m.ID)
			}
		}
		forget := func() {
			for len(removed) > 0 {
				paged.write(BlockOf(removed[0].Rank), func(Member) bool { return false }, removed[:1], func() {})
				removed = removed[1:]
			}
		}
		for range 600 {
			change()
			switch action := r.IntN(40); {
			case len(members) == 0:
			case action < 6:
				paged.write(BlockOf(members[r.IntN(len(members))].Rank), func(Member) bool { return r.IntN(5) > 0 }, nil, change)
			case action < 8:
				if m := members[r.IntN(len(members))]; paged.disk[BlockOf(m.Rank)][m] {
					paged.Recall(m)
					paged.write(BlockOf(m.Rank), func(Member) bool { return false }, []Member{m}, func() {})
				}
			case action == 8:
				forget()
				paged.restart(members)
			}
			if paged.Len() != plain.Len() || paged.Sum() != plain.Sum() {
				t.Fatalf("seed %d: the sums differ", seed)
			}
		}
		if msg := other.Probe(); ranks <= 3000 { // With more blocks, a step may stop early.
			got, _, _ := paged.Step(msg)
			if want, _, _ := plain.Step(msg); !bytes.Equal(got, want) {
				t.Fatalf("seed %d: the answers differ", seed)
			}
		}
	}
}

func TestAPagedSetFindsTheSameDifference(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	paged, other, only := newPagedSet(), new(Set), map[[32]byte]bool{}
	for range 20_000 {
		m := randomMember(r, 300<<blockBits)
		if paged.Add(m.Rank, m.ID); r.IntN(30) > 0 {
			other.Add(m.Rank, m.ID)
		} else {
			only[m.ID] = true
		}
	}
	for number := range uint64(300) {
		paged.write(number, func(Member) bool { return true }, nil, func() {})
	}
	found := map[[32]byte]bool{}
	for msg, turn := other.Probe(), 0; msg != nil; turn++ {
		before := paged.pager.reads()
		reply, send, err := []*Set{&paged.Set, other}[turn%2].Step(msg)
		if reads := paged.pager.reads() - before; err != nil || reads > 2*maxBlockReads {
			t.Fatalf("a step read %d blocks: %v", reads, err)
		}
		for _, id := range send {
			found[id] = true
		}
		msg = reply
	}
	if !maps.Equal(found, only) {
		t.Errorf("found %d of %d", len(found), len(only))
	}
}

func TestAStartReadsNoBlockForItsSum(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 0))
	paged := newPagedSet()
	var members []Member
	for range 5000 {
		m := randomMember(r, 20<<blockBits)
		paged.Add(m.Rank, m.ID)
		members = append(members, m)
	}
	for number := range uint64(20) {
		paged.write(number, func(Member) bool { return r.IntN(50) > 0 }, nil, func() {})
	}
	want, probe := paged.Sum(), paged.Probe()
	if paged.restart(members); paged.Sum() != want || paged.pager.reads() > 0 || !bytes.Equal(paged.Probe(), probe) {
		t.Errorf("the sum changed, or took %d reads", paged.pager.reads())
	}
}
