package authority

import (
	"cmp"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// The types in this file are the graph's working form of its records.

// scope is the space's root or a group.
type scope struct {
	id      ScopeID
	parent  *scope
	depth   int
	index   int32    // in Graph.scopes
	feeders []*tally // grants on this scope to other scopes, one tally for each, by that scope's ID
	visit   uint64   // the last walk that reached it
}

// within reports whether s is outer or lies below it.
func (s *scope) within(outer *scope) bool {
	for s.depth > outer.depth {
		s = s.parent
	}
	return s == outer
}

// compareScopes puts outer scopes first, in an order that every peer shares.
func compareScopes(a, b *scope) int {
	return cmp.Or(cmp.Compare(a.depth, b.depth), codec.CompareIDs(a.id, b.id))
}

// person is an owner, or anyone whom a grant or remove names.
type person struct {
	// All that a check reads and a cascade writes comes first.
	standing   // its holdings are in room until they outgrow it
	room       [4]holding
	liveGrants int32       // how many of grants are live
	badge      badgeNumber // the first that is not stale

	id      identity.PersonID
	tallies []*tally // one for each holding
	grants  []*grant
	removes []*cut
	devices []*enrolment
	seats   []*seat
	visit   uint64 // the last walk that reached it
}

// standing is all that rule 8 needs to know of a person.
type standing struct {
	holdings []holding // by scope index
	rank
}

type rank struct {
	owns      uint8 // has the bit 1<<lens for each lens under which the person is an owner
	everAdmin bool  // without it, a check need not look at the scopes above
}

func (r rank) owner() bool { return r.owns&(1<<liveOnly) != 0 }

// holding is a copy of a tally's levels, kept beside the person.
type holding struct {
	scope  int32
	levels [lenses]levelSet
}

// deviceEntry lets a check go from a key straight to its person.
type deviceEntry struct {
	*device
	actsFor *person // if set, the device has one enrolment, and that is live
}

// device is a key that some chain or retire names.
type device struct {
	enrolments []*enrolment // chains that end at it: one, unless it countersigned several
	below      []*enrolment // chains that pass through or end at it
	retires    []*cut
	room       [2]*enrolment // for the first of enrolments and of below
}

// enrolment stands for all the device records that carry one chain.
type enrolment struct {
	// All that Entitled reads comes first.
	person  *person
	records []position
	dead    bool
	room    struct { // for the first of records and of path
		record [1]position
		device [1]*device
	}

	chain  identity.Chain
	path   []*device // the chain's devices
	issued []*grant

	wasMember bool                          // see Graph.wasMember
	judged    struct{ records, grants int } // how many wasMember has tried together
}

// device returns the one that the chain ends at.
func (e *enrolment) device() *device { return e.path[len(e.path)-1] }

// grant is a grant record.
type grant struct {
	record      *Record
	signer      *enrolment
	scope       *scope
	to          *person // nil for a grant to a scope
	tally       *tally
	via         *grant
	jump        *grant // an ancestor, spaced so that finding any takes O(log depth) steps
	child       *grant // the newest child
	sibling     *grant // the next older child of via
	revoke      *cut   // the newest that touches it
	killedAfter *grant // the one that the same cut killed just before
	at          position
	index       int32 // in to.grants
	depth       int32 // how many ancestors it has
	level       Level
	canShare    bool
	noHistory   bool // by its own record, or an ancestor's
	state       grantState
}

type grantState uint8

const (
	live         grantState = iota
	dead                    // some children may have been kept
	deadWithRest            // so is everything below it
)

func newGrant(r *Record, signer *enrolment, via *grant, on *scope) *grant {
	x := &grant{record: r, signer: signer, scope: on, via: via, level: r.level, canShare: r.CanShare(), noHistory: r.NoHistory() || via != nil && via.noHistory}
	x.jump = x
	if via != nil {
		x.depth, x.jump = via.depth+1, via
		if via.depth-via.jump.depth == via.jump.depth-via.jump.jump.depth {
			x.jump = via.jump.jump
		}
	}
	return x
}

func (x *grant) live() bool { return x.state == live }

// descendsFrom reports whether ancestor is in x's via chain.
func (x *grant) descendsFrom(ancestor *grant) bool {
	if x == ancestor {
		return false
	}
	for x.depth > ancestor.depth {
		if x.jump.depth >= ancestor.depth {
			x = x.jump
		} else {
			x = x.via
		}
	}
	return x == ancestor
}

// actor is the authority that a record's signer has by the record's past.
type actor struct {
	signer *enrolment
	via    *grant
	owner  bool
}

// cut is a revoke, remove, retire or succession record.
type cut struct {
	record    *Record
	at        position
	actor              // zero for a retire or a succession
	term      *term    // succession
	target    *grant   // revoke
	earlier   *cut     // revoke: the one before it that touches target
	successor *grant   // revoke: set if it is a replacement
	idle      bool     // revoke by a host: its target has no date, and was live in its past
	backers   []*grant // revoke by the hosts; nil if it is unfounded
	scope     *scope   // remove
	touched   bitset   // which of the person's grants a remove touches; 0 for a revoke's target

	// What was live until this cut arrived. Unlike the above, it depends on order.
	lastKilled *grant
	retired    []*enrolment
}

// tally sums up the grants to one audience on one scope, so that a check costs
// the same however many there are.
type tally struct {
	sorts   *sorts // nil until asked for
	levels  [lenses]levelSet
	holding int32 // its index in the audience's holdings, if that is a person
	counts  [Admin + 1]int32
	from    *scope // the audience, if that is a scope
	grants  []*grant
	witness *grant // the grant that liveAt last returned, until one is added or cut
}

// lens chooses which grants a question counts.
type lens uint8

const (
	liveOnly lens = iota
	ignoringCuts
	lenses
)

// levelSet has the bit 1<<level for each level present.
type levelSet uint8

func (s levelSet) has(level Level) bool { return s&(1<<level) != 0 }

func (t *tally) count(level Level, delta int32) {
	t.counts[level] += delta
	t.witness = nil
	t.levels[liveOnly] &^= 1 << level
	if t.counts[level] > 0 {
		t.levels[liveOnly] |= 1 << level
	}
}

// liveAt returns the oldest of t's live grants of exactly this level. There is none for a host that only the roster keeps.
func (g *Graph) liveAt(t *tally, level Level) *grant {
	if t.witness == nil || t.witness.level != level {
		t.witness = nil
		for _, x := range t.grants {
			if x.live() && x.level == level {
				t.witness = g.older(t.witness, x)
			}
		}
	}
	return t.witness
}

// older returns the one of two grants that every peer takes to be older. Either may be nil.
func (g *Graph) older(a, b *grant) *grant {
	if b == nil || a != nil && g.compareAge(a.at, b.at) < 0 {
		return a
	}
	return b
}

// findTally is a binary search, written out so that it is inlined into a check.
func (p *standing) findTally(s *scope) (int, bool) {
	low, high := 0, len(p.holdings)
	for low < high {
		if middle := (low + high) / 2; p.holdings[middle].scope < s.index {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, low < len(p.holdings) && p.holdings[low].scope == s.index
}

// tallyOn returns p's grants on s. There must be some.
func (p *person) tallyOn(s *scope) *tally {
	i, _ := p.findTally(s)
	return p.tallies[i]
}

// levelsOn returns the levels of p's grants on s itself.
func (p *standing) levelsOn(s *scope, l lens) levelSet {
	if i, found := p.findTally(s); found {
		return p.holdings[i].levels[l]
	}
	return 0
}

type bitset []uint64

func (b bitset) has(i int32) bool { return int(i/64) < len(b) && b[i/64]&(1<<(i%64)) != 0 }

func (b *bitset) addAll(other bitset) {
	for i, word := range other {
		if i == len(*b) {
			*b = append(*b, 0)
		}
		(*b)[i] |= word
	}
}

func (b *bitset) add(i int32) {
	for int(i/64) >= len(*b) {
		*b = append(*b, 0)
	}
	(*b)[i/64] |= 1 << (i % 64)
}
