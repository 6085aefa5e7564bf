package votes

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
)

// Book holds verified votes of one space. The zero Book is empty.
type Book struct {
	// byVoter has each voter's votes in the order of their serials, and voters their keys in the order of arrival.
	byVoter map[identity.DeviceID][]*Vote
	voters  []identity.DeviceID
}

// Mark says that a peer has a voter's votes up to a serial.
type Mark struct {
	Voter  identity.DeviceID
	Serial uint64
}

func bySerial(v *Vote, serial uint64) int { return cmp.Compare(v.Serial, serial) }

// Lacks reports whether Add would keep a vote.
func (b *Book) Lacks(v *Vote, history bool) bool {
	list := b.byVoter[v.Voter]
	i, found := slices.BinarySearchFunc(list, v.Serial, bySerial)
	return !found && (history || i == len(list))
}

// Add keeps a vote, and reports whether it is new. Without history, only the voter's latest is kept.
func (b *Book) Add(v *Vote, history bool) bool {
	if !b.Lacks(v, history) {
		return false
	}
	list := b.byVoter[v.Voter]
	if len(list) == 0 {
		b.voters = append(b.voters, v.Voter)
	}
	if b.byVoter == nil {
		b.byVoter = map[identity.DeviceID][]*Vote{}
	}
	if !history {
		list = nil
	}
	i, _ := slices.BinarySearchFunc(list, v.Serial, bySerial)
	b.byVoter[v.Voter] = slices.Insert(list, i, v)
	return true
}

// Voters returns everyone who has a vote here. The caller must not change it.
func (b *Book) Voters() []identity.DeviceID { return b.voters }

// Latest returns a voter's latest vote, or nil.
func (b *Book) Latest(voter identity.DeviceID) *Vote {
	if list := b.byVoter[voter]; len(list) > 0 {
		return list[len(list)-1]
	}
	return nil
}

func (b *Book) hasPrevious(v *Vote) bool {
	i, found := slices.BinarySearchFunc(b.byVoter[v.Voter], v.Follows, bySerial)
	return found && b.byVoter[v.Voter][i].Disk == v.Disk
}

// Through returns the serial up to which no vote of a voter is missing.
func (b *Book) Through(voter identity.DeviceID) (serial uint64) {
	for _, v := range b.byVoter[voter] {
		if v.Follows > serial {
			break
		}
		serial = v.Serial
	}
	return serial
}

// HasAllBefore reports whether every earlier vote of the same voter is here, but for those that went with a store that it has lost.
func (b *Book) HasAllBefore(v *Vote) bool {
	list := b.byVoter[v.Voter]
	i, _ := slices.BinarySearchFunc(list, v.Serial, bySerial)
	for ; list[i].Disk == list[len(list)-1].Disk && list[i].Follows != 0; i-- {
		if i == 0 || list[i-1].Serial < list[i].Follows {
			return false
		}
	}
	return true
}

// After returns the votes that follow a mark, in order. The caller must not change it.
func (b *Book) After(m Mark) []*Vote {
	list := b.byVoter[m.Voter]
	return list[sort.Search(len(list), func(i int) bool { return list[i].Serial > m.Serial }):]
}

// Supporters returns the voters whose latest vote is for a record.
func (b *Book) Supporters(g *authority.Graph, id authority.RecordID) []identity.DeviceID {
	return slices.DeleteFunc(slices.Clone(b.voters), func(voter identity.DeviceID) bool { return !b.Latest(voter).supports(g, id) })
}

// since returns a voter's votes from the first that may cover a record.
func (b *Book) since(voter identity.DeviceID, g *authority.Graph, id authority.RecordID) []*Vote {
	list := b.byVoter[voter]
	return list[sort.Search(len(list), func(i int) bool { return !list[i].legible(g) || list[i].Covers(g, id) }):]
}

// FirstFor returns the first vote for a record of each present or former host that has one, the earliest first.
func (b *Book) FirstFor(g *authority.Graph, id authority.RecordID) []*Vote {
	return b.first(g, id, (*Vote).supports)
}

// FirstWith is FirstFor with the votes that withhold the record too. Each says when its host first had the record.
func (b *Book) FirstWith(g *authority.Graph, id authority.RecordID) []*Vote {
	return b.first(g, id, func(v *Vote, g *authority.Graph, id authority.RecordID) bool { return v.legible(g) && v.Covers(g, id) })
}

func (b *Book) first(g *authority.Graph, id authority.RecordID, wanted func(*Vote, *authority.Graph, authority.RecordID) bool) (first []*Vote) {
	for _, host := range slices.Concat(g.Hosts(), g.FormerHosts()) {
		list := b.since(host, g, id)
		if i := slices.IndexFunc(list, func(v *Vote) bool { return wanted(v, g, id) }); i >= 0 {
			first = append(first, list[i])
		}
	}
	slices.SortStableFunc(first, func(a, b *Vote) int { return a.At.Compare(b.At) })
	return first
}

// SurelyFirstWith is FirstWith without the votes that may not be the first: the one before is missing, or was cast with another store.
func (b *Book) SurelyFirstWith(g *authority.Graph, id authority.RecordID) []*Vote {
	return slices.DeleteFunc(b.FirstWith(g, id), func(v *Vote) bool { return !b.hasPrevious(v) })
}

// ConfirmedAt returns when more than half of so many hosts had voted for a record, by their clocks.
func (b *Book) ConfirmedAt(g *authority.Graph, id authority.RecordID, hosts int) (time.Time, bool) {
	if first := b.FirstFor(g, id); 2*len(first) > hosts {
		return first[hosts/2].At, true
	}
	return time.Time{}, false
}
