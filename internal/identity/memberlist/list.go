package memberlist

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// Errors that callers tell apart.
var (
	// ErrNotKeepers reports an entry that too few of the present keepers have signed.
	ErrNotKeepers = errors.New("it is not signed by enough of the list's keepers")
	// ErrOutOfStep reports an entry that was made for another list, or for another state of this one.
	ErrOutOfStep = errors.New("it does not follow from the list as it is now")
	// ErrFull reports an entry for which a peer has no room.
	ErrFull = fmt.Errorf("a list holds at most %d listings and %d suspensions", MaxListings, MaxSuspensions)
)

// List is one peer's copy: a line of charters, and the entries that count under the last of them.
// A device's copy leaves out the listings. It is not safe for concurrent use.
type List struct {
	charters []*Entry
	kept     map[ID]bool
	people   map[identity.PersonID][]*Entry
	// suspended has each person's suspension with the highest number.
	suspended map[identity.PersonID]*Entry
	buckets   [bucketCount]map[uint64]*Entry
	sums      [bucketCount]uint64
	counts    [Suspension + 1]int
	lapses    []Lapse
}

// Found returns the first charter of a new list, whose one keeper is its signer.
func Found(by *identity.Device) (*Entry, error) {
	return Sign(Statement{Kind: Charter, Under: identity.NewSeed(), Keepers: []identity.PersonID{by.Person()}}, by)
}

// New starts a copy from a list's first charter.
func New(first *Entry) (*List, error) {
	if err := checkFirst(first); err != nil {
		return nil, err
	}
	return start([]*Entry{first}), nil
}

// start returns a copy that has only some charters.
func start(charters []*Entry) *List {
	l := &List{charters: charters, kept: map[ID]bool{}, people: map[identity.PersonID][]*Entry{}, suspended: map[identity.PersonID]*Entry{}}
	for _, charter := range charters {
		for id := range slices.Chunk(charter.kept, len(ID{})) {
			l.kept[ID(id)] = true
		}
	}
	return l
}

func checkFirst(e *Entry) error {
	if e.Kind != Charter || e.Number != 0 || e.Keeps != (ID{}) || !e.isQuorum(e) {
		return malformed("a list starts with a charter that its own keepers have signed")
	}
	return nil
}

// checkFollows checks a charter or a suspension against the charter that it is made under.
func checkFollows(e, charter *Entry) error {
	switch {
	case e.Under != charter.id || e.Kind == Charter && e.Number != charter.Number+1:
		return ErrOutOfStep
	case !charter.isQuorum(e):
		return ErrNotKeepers
	}
	return nil
}

// ID returns the list's ID.
func (l *List) ID() ID { return l.charters[0].id }

// First returns the charter that the list started with.
func (l *List) First() *Entry { return l.charters[0] }

// Charter returns the one in force.
func (l *List) Charter() *Entry { return l.charters[len(l.charters)-1] }

// WasKeeper reports whether a device signed for a keeper under any charter, and is not barred now.
func (l *List) WasKeeper(device identity.Chain) bool {
	return !slices.ContainsFunc(l.Charter().Barred, device.Contains) && slices.ContainsFunc(l.charters, func(c *Entry) bool { return c.IsKeeper(device) })
}

// Add takes in an entry, and reports whether it is new. Of two charters that follow the same one, a copy keeps to the
// one that it had first, unless it is told to [List.GiveWay].
func (l *List) Add(e *Entry) (added bool, err error) {
	if e.Kind == Charter {
		return l.addCharter(e)
	}
	if l.buckets[e.bucket()][e.tag()] != nil {
		return false, nil
	}
	if err := l.Check(e); err != nil {
		return false, err
	} else if l.counts[e.Kind] >= [...]int{Listing: MaxListings, Suspension: MaxSuspensions}[e.Kind] {
		return false, ErrFull
	}
	l.file(e)
	return true, nil
}

// Check reports why a listing or a suspension does not count, if it does not.
func (l *List) Check(e *Entry) error {
	now := l.Charter()
	if e.Kind == Listing {
		if e.Under != l.ID() || e.Number > l.Suspensions(e.Person) {
			return ErrOutOfStep
		} else if !now.IsKeeper(e.signers[0]) {
			return ErrNotKeepers
		}
		return nil
	}
	at := l.indexOf(e.Under)
	if at < 0 || e.Kind != Suspension {
		return ErrOutOfStep
	} else if !l.charters[at].isQuorum(e) || !now.isQuorum(e) && !l.kept[e.id] {
		return ErrNotKeepers
	}
	return nil
}

func (l *List) indexOf(charter ID) int {
	return slices.IndexFunc(l.charters, func(c *Entry) bool { return c.id == charter })
}

func (l *List) file(e *Entry) {
	b, tag := e.bucket(), e.tag()
	if l.buckets[b] == nil {
		l.buckets[b] = map[uint64]*Entry{}
	}
	l.buckets[b][tag] = e
	l.sums[b] += tag
	l.counts[e.Kind]++
	l.people[e.Person] = append(l.people[e.Person], e)
	if e.Kind == Suspension && e.Number > l.Suspensions(e.Person) {
		l.suspended[e.Person] = e
	}
}

func (l *List) addCharter(e *Entry) (bool, error) {
	if l.indexOf(e.id) >= 0 {
		return false, nil
	} else if e.Number != uint64(len(l.charters)) {
		return false, ErrOutOfStep
	}
	err := l.putCharter(e)
	return err == nil, err
}

// Entries returns a fresh slice of all those of one kind. Charters are in their order.
func (l *List) Entries(kind Kind) (all []*Entry) {
	buckets := l.buckets[suspensionBuckets:]
	switch kind {
	case Charter:
		return slices.Clone(l.charters)
	case Suspension:
		buckets = l.buckets[:suspensionBuckets]
	case Listing:
	}
	for _, bucket := range buckets {
		all = slices.AppendSeq(all, maps.Values(bucket))
	}
	return all
}

// Suspensions returns the number of a person's last suspension, or 0.
func (l *List) Suspensions(person identity.PersonID) uint64 {
	if e := l.suspended[person]; e != nil {
		return e.Number
	}
	return 0
}

// LastSuspension returns that one, or nil.
func (l *List) LastSuspension(person identity.PersonID) *Entry { return l.suspended[person] }

// Suspended yields everyone who has ever been suspended, with the number of their last suspension.
func (l *List) Suspended() iter.Seq2[identity.PersonID, uint64] {
	return func(yield func(identity.PersonID, uint64) bool) {
		for person, e := range l.suspended {
			if !yield(person, e.Number) {
				return
			}
		}
	}
}

// IsCurrent reports whether a listing makes its person a member now: it counts, and has seen their last suspension.
func (l *List) IsCurrent(e *Entry) bool {
	return e.Kind == Listing && l.Check(e) == nil && e.Number == l.Suspensions(e.Person)
}

// Latest returns a person's latest listing, current or not, or nil.
func (l *List) Latest(person identity.PersonID) (latest *Entry) {
	for _, e := range l.people[person] {
		if e.Kind == Listing && (latest == nil || cmp.Or(cmp.Compare(e.Number, latest.Number), cmp.Compare(e.Time, latest.Time), codec.CompareIDs(e.id, latest.id)) > 0) {
			latest = e
		}
	}
	return latest
}

// IsMember reports whether a person is listed, and has not been suspended since. It takes a copy with the listings.
func (l *List) IsMember(person identity.PersonID) bool {
	latest := l.Latest(person)
	return latest != nil && l.IsCurrent(latest)
}

// Suspend returns a person's next suspension, with one signature.
func (l *List) Suspend(person identity.PersonID, by *identity.Device) (*Entry, error) {
	return Sign(Statement{Kind: Suspension, Under: l.Charter().id, Person: person, Number: l.Suspensions(person) + 1}, by)
}

// Amend returns the next charter, with one signature. It keeps every suspension that counts now.
func (l *List) Amend(keepers []identity.PersonID, barred []identity.DeviceID, by *identity.Device) (*Entry, error) {
	return l.nextCharter(keepers, barred, l.Charter().Gateway, by)
}

// NameGateway is Amend for a charter that changes only the gateway.
func (l *List) NameGateway(address string, by *identity.Device) (*Entry, error) {
	return l.nextCharter(l.Charter().Keepers, l.Charter().Barred, address, by)
}

func (l *List) nextCharter(keepers []identity.PersonID, barred []identity.DeviceID, gateway string, by *identity.Device) (*Entry, error) {
	now, kept := l.Charter(), l.unkept()
	return encoded{Kept: kept, Statement: Statement{
		Kind: Charter, Under: now.id, Number: now.Number + 1, Keeps: hashOfKept(kept), Gateway: gateway,
		Keepers: codec.SortIDs(slices.Clone(keepers)), Barred: codec.SortIDs(slices.Clone(barred)),
	}}.signed(by)
}

// unkept returns the suspensions that no charter keeps yet, in order.
func (l *List) unkept() (packed []byte) {
	var ids []ID
	for _, e := range l.Entries(Suspension) {
		if !l.kept[e.id] {
			ids = append(ids, e.id)
		}
	}
	for _, id := range codec.SortIDs(ids) {
		packed = append(packed, id[:]...)
	}
	return packed
}

// Complete returns a proposed charter or suspension, ready for a second signature. It fails if the list has moved on since:
// a yes must not cover a charter that would drop a later suspension, or suspend someone who has been listed again.
func (l *List) Complete(proposed *Entry) (*Entry, error) {
	now := l.Charter()
	switch {
	case proposed.Under != now.id || proposed.Kind == Listing:
		return nil, ErrOutOfStep
	case len(proposed.signers) != 1 || !now.IsKeeper(proposed.signers[0]):
		return nil, ErrNotKeepers
	case proposed.Kind == Suspension && proposed.Number == l.Suspensions(proposed.Person)+1:
		return proposed, nil
	case proposed.Kind == Charter && proposed.Keeps == hashOfKept(l.unkept()):
		return proposed.withKept(l.unkept()), nil
	}
	return nil, ErrOutOfStep
}
