package mesh

import (
	"cmp"
	"encoding/binary"
	"slices"

	"harborline/internal/identity"
)

// subject is something that peers are ranked for: a person's mail, or an owner's spaces.
type subject uint64

func subjectOf(purpose string, id [32]byte) subject {
	return subject(digestOf(append([]byte(purpose), id[:]...)))
}

// score is the rendezvous weight of a peer. Both inputs are already uniform, so a bit mixer
// (the finalizer of SplitMix64) is enough, and ranking a whole directory takes microseconds.
func (s subject) score(peer identity.DeviceID) uint64 {
	x := uint64(s) ^ binary.LittleEndian.Uint64(peer[:])
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func (s subject) compare(a, b identity.DeviceID) int { return cmp.Compare(s.score(b), s.score(a)) }

const (
	// homeCount is how many community peers keep a person's mailbox.
	homeCount = 3
	// homeWindow is how far down the ranking a device looks when they are out of reach.
	homeWindow = 12
)

// rank returns the first n peers for a person's mail, [Spread] over providers. Those that are leaving come after the rest, and those that are gone last.
func (v *view) rank(person identity.PersonID, n int) []*listing {
	s := subjectOf("harborline home", person)
	weight := func(l *listing) uint64 {
		switch score := s.score(l.key()) >> 2; {
		case l.Gone:
			return score
		case l.leaving():
			return score | 1<<62
		default:
			return score | 1<<63
		}
	}
	best := make([]*listing, 0, SpreadWindow+1)
	for i := range v.listings {
		l := &v.listings[i]
		at, w := len(best), weight(l)
		for at > 0 && w > weight(best[at-1]) {
			at--
		}
		if at < SpreadWindow {
			best = slices.Insert(best, at, l)
			best = best[:min(len(best), SpreadWindow)]
		}
	}
	staying := best
	if i := slices.IndexFunc(best, func(l *listing) bool { return l.Gone || l.leaving() }); i >= 0 {
		staying = best[:i]
	}
	Spread(staying, (*listing).provider)
	return best[:min(len(best), n)]
}

// homes returns the peers that should keep a person's mailbox.
func (v *view) homes(person identity.PersonID) []*listing {
	return slices.DeleteFunc(v.rank(person, homeCount), func(l *listing) bool { return l.Gone })
}

// window returns the peers to try, in order, to reach a person's mailbox.
func (v *view) window(person identity.PersonID) []Seed {
	var peers []Seed
	for _, l := range v.rank(person, homeWindow) {
		peers = append(peers, l.seed())
	}
	return peers
}
