package plan

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"harborline/load/workload"
)

const (
	// lead is how long before a write its author is chosen, and if need be comes online.
	lead = time.Second
	// changeLead is the same for changes and faults. It is longer, so that no
	// write is given to a device in the last moments before it loses the right.
	changeLead = lead + 250*time.Millisecond
	// linger is how long a device counts as busy after an operation.
	linger = 3 * time.Second
	// restartTime is how long after a fault its victim gets no work.
	restartTime = 2 * time.Second
	// draws bounds each search at random.
	draws = 32

	editorWritesPerSecond = 2
	editorGrantsPerSecond = 1
)

// step is one decision. Steps run in order of the time at which they are decided.
type step struct {
	decideAt time.Duration
	decide   func()
}

// scheduler plays the workload forward on paper. It gives an operation only to
// a device that is certain to know of its right by then, so a refusal is the
// product's fault.
type scheduler struct {
	sparesUsed int
	*Plan
	*presence
	steps []step
	// now is when the running step is decided.
	now time.Duration

	writeRand, changeRand     *rand.Rand
	spaces, documents, people *zipf
	// docs are each space's documents, most popular first.
	docs [][]DocID
	// issuer is the device that issued a grant during the run.
	issuer map[GrantID]PeerID
	// spared grants are never revoked.
	spared     map[GrantID]bool
	candidates []PeerID
}

func newScheduler(p *Plan) *scheduler {
	w := p.Workload
	s := &scheduler{
		Plan: p, writeRand: p.random("writes", 0), changeRand: p.random("changes", 0),
		spaces: &zipf{s: w.Writes.SpaceZipf}, documents: &zipf{s: w.Writes.DocumentZipf}, people: &zipf{s: popularity},
		docs: make([][]DocID, len(p.Spaces)), issuer: map[GrantID]PeerID{}, spared: map[GrantID]bool{},
	}
	var pinned []PeerID
	for _, c := range p.Cascades {
		pinned = append(pinned, p.FirstDevice(p.Spaces[c.Space].Owner), p.FirstDevice(p.Grants[c.Editor].Person))
	}
	for _, e := range p.events(workload.Import) {
		space := p.Spaces[e.SpaceRank-1]
		pinned = append(pinned, p.FirstDevice(space.Owner), s.addImport(e, space))
	}
	if p.HasList() {
		pinned = append(pinned, p.Keeper())
	}
	s.presence = newPresence(p, pinned)
	return s
}

func (s *scheduler) at(t time.Duration, decide func()) { s.steps = append(s.steps, step{t, decide}) }

func (s *scheduler) run() {
	w, whole := s.Workload, Span{0, s.End}
	s.preload()
	s.addLoad(s.random("arrivals", 0), w.Writes.PerSecond(), whole, None)
	for _, t := range arrivals(s.changeRand, w.Authority.ChangesPerSecond, whole) {
		s.at(t-changeLead, func() { s.change(t) })
	}
	for _, t := range arrivals(s.random("churn", 0), w.Churn, whole) {
		s.at(t, func() {
			if len(s.offline.list) > 0 {
				s.swapIn(pick(s.r, s.offline.list), t)
			}
		})
	}
	s.addEvents()
	for _, c := range s.Cascades {
		s.addCut(c)
	}
	// Which offline device holds the only copy of something is not in the plan, so all return.
	s.at(s.End, func() { s.wave(1, Span{s.End + lead/4, s.End + lead}) })

	slices.SortStableFunc(s.steps, func(a, b step) int { return cmp.Compare(a.decideAt, b.decideAt) })
	for _, step := range s.steps {
		s.now = step.decideAt
		step.decide()
	}
}

func (s *scheduler) addEvents() {
	named := SpaceID(0)
	for i, e := range s.Workload.Events {
		if e.SpaceRank > 0 {
			named = SpaceID(e.SpaceRank - 1)
		}
		at, space := e.At.Duration(), named
		switch e.Kind {
		case workload.Burst:
			rate := s.Workload.Writes.PerSecond()
			if e.SpaceRank > 0 {
				rate = s.Spaces[space].WritesPerSecond
			}
			s.addLoad(s.random("burst", i), rate*(e.Factor-1), s.spanOf(e), SpaceID(e.SpaceRank-1))
		case workload.Suspend:
			for n := range e.Count {
				t := at + e.For.Duration()*time.Duration(n)/time.Duration(e.Count)
				s.at(t-changeLead, func() { s.suspend(t) })
			}
		case workload.Reconnect:
			s.at(at, func() { s.wave(e.Fraction, Span{at, at + max(min(e.For.Duration(), s.End-at), time.Second)}) })
		case workload.Upgrade:
			s.addUpgrades(s.random("upgrades", i), e)
		case workload.Kill, workload.Pause, workload.Wipe, workload.Destroy, workload.Drain, workload.Outage:
			s.at(at-changeLead, func() { s.fault(s.random("victims", i), e, space) })
		}
	}
}

// addLoad adds Poisson writes to one space, or to all if space is None.
func (s *scheduler) addLoad(r *rand.Rand, perSecond float64, span Span, space SpaceID) {
	for _, t := range arrivals(r, perSecond, span) {
		s.at(t-lead, func() { s.write(t, space) })
	}
}

func (s *scheduler) preload() {
	members := 0
	for _, space := range s.Spaces {
		members += space.Size
	}
	w, seen, made := s.Workload, 0, 0
	for id, space := range s.Spaces {
		seen += space.Size
		for ; made < int(int64(w.Preload.Documents)*int64(seen)/int64(members)); made++ {
			doc := s.addDoc(s.drawScope(space), max(w.Preload.BlobsPerDocument-w.Writes.BlobsPerWrite, 0))
			s.docs[id] = append(s.docs[id], doc)
			s.addWrite(Write{At: SetUp, Doc: doc, Author: s.FirstDevice(space.Owner), Blobs: int32(w.Preload.BlobsPerDocument), Kind: Preloaded})
		}
	}
}

func (s *scheduler) drawScope(space Space) ScopeID {
	switch r := s.writeRand; {
	case r.Float64() < s.Workload.PublicFraction:
		return space.Public
	case len(space.Groups) > 0 && r.Float64() < groupDocShare:
		return pick(r, space.Groups)
	}
	return space.Root
}

func (s *scheduler) addDoc(scope ScopeID, kept int) DocID {
	s.Docs = append(s.Docs, Doc{Scope: scope, Kept: kept})
	return DocID(len(s.Docs) - 1)
}

func (s *scheduler) addWrite(w Write) {
	id, doc := WriteID(len(s.Writes)), &s.Docs[w.Doc]
	s.Writes = append(s.Writes, w)
	doc.Writes = append(doc.Writes, id)
	s.Scopes[doc.Scope].Writes = append(s.Scopes[doc.Scope].Writes, id)
}

func (s *scheduler) write(t time.Duration, only SpaceID) {
	for range draws {
		space := only
		if space == None {
			space = SpaceID(s.spaces.draw(s.writeRand, len(s.Spaces)))
		}
		docs := s.docs[space]
		var doc DocID = None
		var scope ScopeID
		if len(docs) == 0 || s.writeRand.Float64() < s.Workload.Writes.NewDocumentFraction {
			scope = s.drawScope(s.Spaces[space])
		} else {
			doc = docs[s.documents.draw(s.writeRand, len(docs))]
			scope = s.Docs[doc].Scope
		}
		author := s.actor(s.writeRand, s.Spaces[space].Owner, s.Scopes[scope].Grants, t)
		if author == None {
			continue
		}
		if doc == None {
			doc = s.addDoc(scope, 0)
			s.docs[space] = append(docs, doc)
		}
		s.addWrite(Write{At: t, Doc: doc, Author: author, Blobs: int32(s.Workload.Writes.BlobsPerWrite), Kind: Scheduled})
		return
	}
	s.Unplaced++
}

// addImport schedules an import, and returns the device that does it.
func (s *scheduler) addImport(e workload.Event, space Space) PeerID {
	person := space.Owner
	for _, id := range s.Scopes[space.Root].Grants {
		if g := s.Grants[id]; g.Write && !g.Cascaded {
			person, s.spared[id] = g.Person, true
			break
		}
	}
	imp := Import{At: e.At.Duration(), Author: s.FirstDevice(person), Scope: space.Root}
	s.at(imp.At-lead, func() {
		for range e.Documents {
			doc := s.addDoc(imp.Scope, 0)
			imp.Docs = append(imp.Docs, doc)
			s.addWrite(Write{At: imp.At, Doc: doc, Author: imp.Author, Blobs: int32(max(s.Workload.Preload.BlobsPerDocument, 1)), Kind: Imported})
		}
		s.Imports = append(s.Imports, imp)
	})
	return imp.Author
}

// addCut schedules a cascade's revocation, and keeps its editor writing and
// granting for as long as a partition hides the cut from them.
func (s *scheduler) addCut(c Cascade) {
	space := s.Spaces[c.Space]
	editor := s.FirstDevice(s.Grants[c.Editor].Person)
	s.at(c.At-changeLead, func() {
		s.Changes = append(s.Changes, Change{At: c.At, Signer: s.FirstDevice(space.Owner), Grant: c.Editor, Revoke: true})
	})
	i := slices.IndexFunc(s.Partitions, func(p Partition) bool { return p.Contains(c.At) })
	if i < 0 {
		return
	}
	r, apart := s.random("editor", int(c.Editor)), Span{s.Partitions[i].From, s.Partitions[i].To - lead}
	for _, t := range arrivals(r, editorWritesPerSecond, apart) {
		s.at(t-lead, func() {
			w := Write{At: t, Author: editor, Blobs: int32(max(s.Workload.Writes.BlobsPerWrite, 1)), Kind: Scheduled}
			if t >= c.At {
				w.Kind = Unaware
			}
			w.Doc = s.addDoc(space.Root, 0)
			s.addWrite(w)
		})
	}
	for _, t := range arrivals(r, editorGrantsPerSecond, apart) {
		s.at(t-changeLead, func() {
			if person := s.newcomer(editor, space.Root, t); person != None {
				id := s.addGrant(Grant{Person: person, Scope: space.Root, Write: true, Cascaded: true, Span: Span{t, c.At}})
				s.Changes = append(s.Changes, Change{At: t, Signer: editor, Grant: id})
			}
		})
	}
}

// fault picks victims: first among the peers of a space, then anywhere. It
// leaves out those that another fault holds or that an event needs.
func (s *scheduler) fault(r *rand.Rand, e workload.Event, space SpaceID) {
	f := Fault{Kind: e.Fault(), Role: e.Role, Span: s.spanOf(e)}
	recovery := restartTime
	if e.Kind == workload.Wipe {
		f.To, recovery = f.From, s.Settled(f.From)-f.From
	}
	var first, rest []PeerID
	switch {
	case e.Kind == workload.Outage:
		for id := range s.Workload.CommunityPeers - s.Workload.Spares() {
			if s.Workload.ProviderOf(id) == workload.ProviderName(e.Provider) {
				first = append(first, PeerID(id))
			}
		}
		f.Role, e.Count = workload.Community, len(first)
	case e.Role == workload.Community:
		first = s.Hosts(space)
		for id := range s.Workload.CommunityPeers - s.Workload.Spares() {
			rest = append(rest, PeerID(id))
		}
	default:
		first = slices.DeleteFunc(s.Readers(s.Spaces[space].Root, f.From), func(id PeerID) bool { return !s.state[id].online })
		rest = slices.Clone(s.online.list)
	}
	for _, id := range slices.Concat(shuffle(r, first), shuffle(r, rest), s.offlineIf(e.Role == workload.Device)) {
		if len(f.Victims) == e.Count {
			break
		}
		state := &s.state[id]
		if faults := s.Peers[id].Faults; state.busyUntil == Forever || len(faults) > 0 && (faults[len(faults)-1] == len(s.Faults) || s.Faults[faults[len(faults)-1]].To >= f.From) {
			continue
		}
		if s.Gone(id) {
			continue
		}
		if e.Kind.IsFinal() {
			s.sparesUsed++
			f.Spares = append(f.Spares, PeerID(s.Workload.CommunityPeers-s.sparesUsed))
		}
		s.connect(id, s.now)
		s.hold(id, f.To+Settle)
		state.upSince, state.downUntil = f.To, max(state.downUntil, f.To+recovery)
		s.Peers[id].Faults = append(s.Peers[id].Faults, len(s.Faults))
		f.Victims = append(f.Victims, id)
	}
	s.Faults = append(s.Faults, f)
}

func (s *scheduler) offlineIf(wanted bool) []PeerID {
	if !wanted {
		return nil
	}
	return s.offline.list
}
