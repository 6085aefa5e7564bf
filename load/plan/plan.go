// Package plan turns a workload into everything that a run does: who exists,
// who may read what, and who does what when. A plan is a pure function of the
// workload, so machines that never talk to each other agree on it.
package plan

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"time"

	"harborline/load/workload"
)

// Indices into the tables of a [Plan].
type (
	// PeerID is a peer. Community peers come first.
	PeerID int32
	// PersonID is a person who has devices.
	PersonID int32
	// SpaceID is a space's rank, less one.
	SpaceID int32
	// ScopeID is a space's root, its public scope or one of its groups.
	ScopeID int32
	// GrantID is a grant to a person.
	GrantID int32
	// DocID is a document.
	DocID int32
	// WriteID is one version of a document.
	WriteID int32
)

// None stands for a missing index.
const None = -1

// Times count from the start of the load. These two lie outside any run.
const (
	SetUp   time.Duration = math.MinInt64 / 4
	Forever time.Duration = math.MaxInt64 / 4
)

// Settle is the time after which a peer that connected counts as caught up.
const Settle = 10 * time.Second

// Span is the time from From up to, but not including, To.
type Span struct{ From, To time.Duration }

// Contains reports whether t is in s.
func (s Span) Contains(t time.Duration) bool { return s.From <= t && t < s.To }

// Overlaps reports whether the spans share a moment.
func (s Span) Overlaps(o Span) bool { return s.From < o.To && o.From < s.To }

// Plan is a whole run. It is read-only, and safe for concurrent use.
type Plan struct {
	// Upgrades has when each peer stops to be upgraded. It is nil in a run with no such event.
	Upgrades []time.Duration
	Workload workload.Workload
	Keys     *Keys
	Links    *Links
	// End is when writes, changes, churn and faults stop.
	End time.Duration

	Peers  []Peer
	People []Person
	Spaces []Space
	Scopes []Scope
	Grants []Grant
	Docs   []Doc
	// Writes and Changes are in order of time.
	Writes  []Write
	Changes []Change

	Faults      []Fault
	Partitions  []Partition
	Imports     []Import
	Cascades    []Cascade
	Suspensions []Suspension
	// Unplaced counts the operations that were dropped because faults left nobody who could do them.
	Unplaced int
}

// Peer is a community peer or a device.
type Peer struct {
	// Person is None for a community peer.
	Person PersonID
	// Sessions are when its user has it on. Faults come on top of them.
	Sessions []Span
	// Faults index the faults that hit it.
	Faults []int
}

// Person is someone with devices.
type Person struct {
	Devices []PeerID
	Grants  []GrantID
	Owns    []SpaceID
}

// Space is a root of authority.
type Space struct {
	Owner        PersonID
	Root, Public ScopeID
	// Groups lists parents before their children.
	Groups []ScopeID
	// Size counts the people at the start, the owner included.
	Size int
	// WritesPerSecond is its share of the steady load.
	WritesPerSecond float64
}

// Scope is a set of documents with the same readers.
type Scope struct {
	Space SpaceID
	// Parent is None unless the scope is a group.
	Parent ScopeID
	Public bool
	Grants []GrantID
	// Writes are in order of time.
	Writes []WriteID
}

// Grant is a person's access to one scope.
type Grant struct {
	Person PersonID
	Scope  ScopeID
	Write  bool
	// Cascaded marks access that hangs on a cascade's editor, or is the editor's own.
	Cascaded bool
	// Span runs from issue to cut. It is empty for a grant that an editor
	// issues, unaware, after being cut.
	Span
}

// Doc is a document. Every later version has the blobs of one write, and Kept more from the version before it.
type Doc struct {
	Scope ScopeID
	Kept  int
	// Writes starts with the one that creates it.
	Writes []WriteID
}

// WriteKind says where a write comes from.
type WriteKind uint8

// The kinds of write.
const (
	Preloaded WriteKind = iota // in set-up
	Scheduled                  // open-loop, timed from At
	Imported                   // one of an import that starts at At
	Unaware                    // scheduled, by an editor who has been cut beyond a partition
)

// Write is one new version of a document.
type Write struct {
	At     time.Duration
	Doc    DocID
	Author PeerID
	Blobs  int32
	Kind   WriteKind
}

// Timed reports whether the write's latency is measured.
func (w Write) Timed() bool { return w.Kind == Scheduled || w.Kind == Unaware }

// Change is a grant or a revocation during the run.
type Change struct {
	At     time.Duration
	Signer PeerID
	Grant  GrantID
	Revoke bool
}

// Fault is a kill, a pause, a wipe, an upgrade, a destruction or a drain. A wipe's span is empty. That of the last two is the time allowed for the repair.
type Fault struct {
	Kind workload.Kind
	Role workload.Role
	Span
	Victims []PeerID
	// Spares begin to host as the victims of a destruction or a drain stop.
	Spares []PeerID
}

// Down returns when its victims do not run.
func (f Fault) Down() Span {
	switch f.Kind {
	case workload.Destroy:
		return Span{f.From, Forever}
	case workload.Drain:
		return Span{f.To, Forever}
	default:
		return f.Span
	}
}

// Gone reports whether a peer is destroyed or drained during the run.
func (p *Plan) Gone(id PeerID) bool {
	return slices.ContainsFunc(p.Peers[id].Faults, func(f int) bool { return p.Faults[f].Kind.IsFinal() })
}

// Absent reports whether a device misses the preloaded documents. One that writes some does not.
func (p *Plan) Absent(id PeerID) bool {
	_, online := Find(p.Peers[id].Sessions, SetUp)
	return p.Workload.Preload.MissedOffline && !online && !p.Community(id) &&
		!slices.ContainsFunc(p.Spaces, func(s Space) bool { return p.FirstDevice(s.Owner) == id })
}

// Partition cuts some peers off from the rest.
type Partition struct {
	Span
	// CutOff is indexed by PeerID.
	CutOff []bool
}

// Import is a run of new documents that one device writes as fast as it can.
type Import struct {
	At     time.Duration
	Author PeerID
	Scope  ScopeID
	Docs   []DocID
}

// Cascade is an editor's grant with a tree of grants below it.
type Cascade struct {
	At     time.Duration
	Space  SpaceID
	Editor GrantID
	// Extras are the people in the tree. Plan.Tree gives its shape.
	Extras       []PersonID
	Size, Levels int
}

// New derives the plan of a valid workload.
func New(w workload.Workload) *Plan {
	p := &Plan{Workload: w, Keys: NewKeys(w.Seed), Links: DealLinks(w), End: w.Duration.Duration()}
	p.populate()
	p.addCascades()
	p.addPartitions()
	newScheduler(p).run()
	return p
}

// Community reports whether a peer is a community peer.
func (p *Plan) Community(id PeerID) bool { return int(id) < p.Workload.CommunityPeers }

// ScopeOf returns the scope that a write goes to.
func (p *Plan) ScopeOf(w WriteID) ScopeID { return p.Docs[p.Writes[w].Doc].Scope }

// FirstDevice returns the device that acts for a person in set-up and in events.
func (p *Plan) FirstDevice(person PersonID) PeerID { return p.People[person].Devices[0] }

// Fingerprint differs between plans that schedule different operations, or have different links.
func (p *Plan) Fingerprint() string {
	h := sha256.New()
	var row []byte
	add := func(values ...int64) {
		row = row[:0]
		for _, v := range values {
			row = binary.AppendVarint(row, v)
		}
		h.Write(row)
	}
	add(p.Workload.Seed, int64(len(p.Peers)), int64(len(p.Grants)))
	for _, w := range p.Writes {
		add(int64(w.At), int64(w.Doc), int64(w.Author), int64(w.Blobs))
	}
	for _, c := range p.Changes {
		add(int64(c.At), int64(c.Grant), int64(c.Signer))
	}
	for _, s := range p.Suspensions {
		add(int64(s.At), int64(s.Person))
	}
	if links := p.Workload.Links; links != nil {
		fmt.Fprint(h, *links)
	}
	return hex.EncodeToString(h.Sum(nil)[:8])
}
