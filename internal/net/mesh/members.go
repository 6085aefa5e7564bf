package mesh

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"harborline/internal/base/await"
	"harborline/internal/base/osfile"
	"harborline/internal/identity"
	"harborline/internal/identity/memberlist"
)

// Community peers keep the whole of one list of members, and spread it with the gossip. A member's device keeps the
// charters and the suspensions, and asks its home peer for the rest. The replies to pings say when there is news.

// Errors that callers tell apart.
var (
	ErrNoMemberList    = errors.New("this peer has no list of members")
	ErrOtherMemberList = errors.New("this peer has another list of members")
	ErrListNotServed   = errors.New("the network does not carry this list of members")
	ErrNotListed       = errors.New("only members are shown the list")
	ErrDetached        = errors.New("no community peer is in reach")
)

// membersQuery has Put, and at most one other field besides List.
type membersQuery struct {
	List memberlist.ID `cbor:"1,keyasint"`
	Put  [][]byte      `cbor:"2,keyasint,omitempty"`
	// Outline asks for the peer's, and for the charters that the asker lacks.
	Outline *memberlist.Outline `cbor:"3,keyasint,omitempty"`
	// Contents asks for the peer's of the same buckets, and for the entries that the asker lacks there.
	Contents *memberlist.Contents `cbor:"4,keyasint,omitempty"`
	Find     *memberlist.Search   `cbor:"5,keyasint,omitempty"`
	// Poll is a keeper's, and has the home peer put Report to every community peer.
	Poll   *pollQuery `cbor:"6,keyasint,omitempty"`
	Report *pollQuery `cbor:"7,keyasint,omitempty"`
	// Line asks for the IDs of the charters. Anyone who knows the list's may.
	Line bool `cbor:"8,keyasint,omitempty"`
	// Order is a member's, and has the home peer put it to a mint. The signatures come in Entries.
	Order *tokenOrder `cbor:"9,keyasint,omitempty"`
	// custody travels beside it, as [request.Custody].
	custody *custodyQuery
}

type membersAnswer struct {
	Entries  [][]byte            `cbor:"1,keyasint,omitempty"`
	Outline  memberlist.Outline  `cbor:"2,keyasint,omitzero"`
	Contents memberlist.Contents `cbor:"3,keyasint,omitzero"`
	Tally    *Tally              `cbor:"4,keyasint,omitempty"`
	Line     []memberlist.ID     `cbor:"5,keyasint,omitempty"`
	// Health answers a poll that is about no person.
	Health []byte `cbor:"6,keyasint,omitempty"`
	// custody travels beside it, as [reply.Custody].
	custody *custodyAnswer
}

// members is this peer's copy of the list.
type members struct {
	mesh *Mesh
	part memberlist.Part
	// catchUp is a device's, and saveListings a community peer's.
	catchUp, saveListings job
	// saving keeps an older state from being written over a newer.
	saving await.Mutex

	mu   sync.Mutex
	list *memberlist.List // nil until there is one
	// borrowed names the list, if this device has not joined it.
	borrowed memberlist.ID
	// unsaved is set while the file of listings lacks some.
	unsaved bool
	// tried are the two digests after the last comparison with a home peer. If they differ, another would not help.
	tried [2]uint64
	polls map[pollKey]*poll
	// counted is when the peers were last asked about a rival charter.
	counted time.Time
	// lapses wait to be told to the keepers.
	lapses        [][]byte
	lapsesUnsaved bool
}

func openMembers(m *Mesh) *members {
	ms := &members{mesh: m, part: memberlist.Core, polls: map[pollKey]*poll{}}
	if m.config.Role == RoleCommunity {
		ms.part = memberlist.Whole
	}
	ms.catchUp = job{tasks: &m.tasks, work: func(ctx context.Context) { ms.fetchBorrowed(ctx); _ = m.SyncMembers(ctx) }, rest: m.timing.settle} // The next ping asks again.
	ms.saveListings = m.saving(func() { _ = ms.save(memberlist.Listing) })                                                                      // It logs, and gossip brings them back.
	for _, kind := range []memberlist.Kind{memberlist.Suspension, memberlist.Listing} {
		for _, raw := range slices.Concat(readCache[[][][]byte](m, ms.path(kind))...) {
			if e, err := memberlist.ParseTrusted(raw); err == nil && ms.list == nil {
				ms.list, _ = memberlist.New(e)
			} else if err == nil {
				_, _ = ms.list.Add(e) // A listing may be older than the charters.
			}
		}
	}
	ms.lapses = readCache[[][]byte](m, ms.lapsesPath())
	return ms
}

// path names the file of the listings, or else that of the charters and the suspensions.
func (ms *members) path(kind memberlist.Kind) string {
	if kind == memberlist.Listing {
		return ms.pathOf("listings")
	}
	return ms.pathOf("keepers")
}

// pathOf places a file. A community peer's may be the only copies, so they lie beside its roster, which a backup has.
func (ms *members) pathOf(name string) string {
	config := &ms.mesh.config
	if ms.part == memberlist.Whole && config.RosterFile != "" {
		return config.RosterFile + "." + name
	}
	return filepath.Join(config.Dir, name)
}

func (ms *members) save(kind memberlist.Kind) error {
	ms.saving.Lock()
	defer ms.saving.Unlock()
	if ms.isBorrowed() {
		return nil
	}
	var entries []*memberlist.Entry
	ms.with(func(l *memberlist.List) {
		if kind != memberlist.Listing {
			entries = append(l.Entries(memberlist.Charter), l.Entries(kind)...)
		} else if ms.unsaved {
			entries, ms.unsaved = l.Entries(kind), false
		}
	})
	if kind == memberlist.Listing && entries == nil {
		return nil
	}
	err := ms.saveLapses() // The file that follows may no longer have them.
	if err == nil {
		err = ms.mesh.writeState(ms.path(kind), memberlist.Batches(entries), osfile.Durable)
	}
	if err != nil {
		ms.with(func(*memberlist.List) { ms.unsaved = ms.unsaved || kind == memberlist.Listing })
		ms.mesh.log.Warn("cannot save the list of members: check the disk", "error", osfile.Cause(err))
	}
	return err
}

// with calls f with the list under the lock, and reports whether there is one.
func (ms *members) with(f func(*memberlist.List)) bool {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	if ms.list != nil {
		f(ms.list)
	}
	return ms.list != nil
}

// digestFor is zero without a list. Devices are given that of the core.
func (ms *members) digestFor(d detail) (sum uint64) {
	part := memberlist.Core
	if d == complete {
		part = ms.part
	}
	ms.with(func(l *memberlist.List) { sum = l.Digest(part) })
	return sum
}

// take adds the entries that count, and returns the first refusal. What a charter or a suspension does never waits for the disk.
// With adopt, a peer that has no list takes the one that the entries start.
func (ms *members) take(raws [][]byte, adopt bool) (refusal, error) {
	return ms.takeAnd(raws, adopt, func([][]byte) {})
}

// takeAnd is take, and first calls tell with the charters and suspensions that were new, if any.
func (ms *members) takeAnd(raws [][]byte, adopt bool, tell func([][]byte)) (refusal, error) {
	entries, err := parseEntries(raws)
	if err != nil {
		return 0, err
	}
	var news [][]byte
	var refused refusal
	var core, listings bool
	ms.mu.Lock()
	if ms.list == nil && adopt && len(entries) > 0 {
		ms.list, _ = memberlist.New(entries[0])
		core = ms.list != nil
	}
	for _, e := range entries {
		if ms.list == nil || e.Kind == memberlist.Listing && ms.part != memberlist.Whole {
			continue
		}
		switch added, err := ms.list.Add(e); {
		case errors.Is(err, memberlist.ErrFull):
			refused = errFull
		case err != nil:
			refused = errPolicy
		case added && e.Kind == memberlist.Listing:
			listings = true
		case added:
			core, news = true, append(news, e.Bytes())
		}
	}
	ms.unsaved = ms.unsaved || listings
	ms.mu.Unlock()
	if listings {
		ms.saveListings.kick()
		ms.mesh.gossiper.warm()
	}
	if len(news) > 0 {
		tell(news)
	}
	if core && ms.changed() != nil {
		refused = errStorage
	}
	return refused, nil
}

func parseEntries(raws [][]byte) (entries []*memberlist.Entry, _ error) {
	for _, raw := range raws {
		e, err := memberlist.Parse(raw)
		if err != nil {
			return nil, errProtocol
		}
		entries = append(entries, e)
	}
	return entries, nil
}

// changed follows a change of the core.
func (ms *members) changed() error {
	if ms.mesh.gossiper != nil {
		ms.mesh.gossiper.warm()
	}
	ms.noteLapses()
	ms.tell()
	return ms.save(memberlist.Suspension)
}

func (ms *members) tell() {
	ms.mesh.Restate()
	if told := ms.mesh.config.OnMembers; told != nil {
		told()
	}
}

// gossip follows another community peer's digest.
func (ms *members) gossip(ctx context.Context, peer identity.DeviceID, call caller, theirs uint64) {
	if theirs == ms.digestFor(complete) {
		return
	}
	if err := ms.compare(ctx, call, ms.mesh.roster.believes(peer)); err != nil {
		ms.mesh.log.Debug("the lists of members were not compared", "error", osfile.Cause(err))
	}
}

// followed returns the part that this peer can keep in step. An expelled one is shut out of the gossip, and may still host
// the spaces whose owners named it. So it asks a home peer for the suspensions, as any device may.
func (ms *members) followed() memberlist.Part {
	if ms.mesh.expulsions.expelled(ms.mesh.config.Device.ID()) {
		return memberlist.Core
	}
	return ms.part
}

// heard follows a home peer's digest.
func (ms *members) heard(l *link, theirs uint64) {
	l.members.Store(theirs)
	if ms.followed() != memberlist.Whole && !l.noticesOnly && ms.lags(theirs) {
		ms.catchUp.kick()
	}
}

func askAboutMembers(ctx context.Context, call caller, q *membersQuery) (*membersAnswer, error) {
	r, err := call(ctx, &request{Members: q, Custody: q.custody})
	switch {
	case errors.Is(err, errAbsent):
		return nil, ErrListNotServed
	case err != nil:
		return nil, err
	case r.Members == nil:
		return nil, errProtocol
	}
	r.Members.custody = r.Custody
	return r.Members, nil
}

// compare leaves both copies with what either has, as far as one pass goes.
func (ms *members) compare(ctx context.Context, call caller, adopt bool) error {
	part := ms.followed()
	theirs, err := ms.compareCharters(ctx, call, part, adopt)
	if errors.Is(err, ErrListNotServed) || errors.Is(err, errPolicy) {
		if err = ms.giveWay(ctx, call); err == nil {
			theirs, err = ms.compareCharters(ctx, call, part, adopt)
		}
	}
	if err != nil {
		return err
	}
	var groups [][]uint16
	ms.with(func(l *memberlist.List) { groups = l.Differences(part, theirs) })
	for _, buckets := range groups {
		if err := ms.compareBuckets(ctx, call, part, theirs.List, buckets); err != nil {
			return err
		}
	}
	return nil
}

// compareCharters returns the other's outline once both have the same charters.
func (ms *members) compareCharters(ctx context.Context, call caller, part memberlist.Part, adopt bool) (memberlist.Outline, error) {
	var put [][]byte
	for range memberlist.MaxCharters + 1 {
		var own memberlist.Outline
		ms.with(func(l *memberlist.List) { own = l.Outline(part) })
		a, err := askAboutMembers(ctx, call, &membersQuery{List: own.List, Put: put, Outline: &own})
		if err != nil {
			return own, err
		} else if a.Outline.Charter == own.Charter {
			return a.Outline, nil
		}
		if refused, err := ms.take(a.Entries, adopt); err != nil {
			return own, err
		} else if refused == errPolicy || own.Charters == 0 && !adopt {
			break
		}
		ms.with(func(l *memberlist.List) { put = l.ChartersAfter(a.Outline) })
		if len(put)+len(a.Entries) == 0 {
			break
		}
	}
	return memberlist.Outline{}, ErrListNotServed // The two have rival charters.
}

func (ms *members) compareBuckets(ctx context.Context, call caller, part memberlist.Part, list memberlist.ID, buckets []uint16) error {
	var put [][]byte
	for more := true; more; {
		var own memberlist.Contents
		ms.with(func(l *memberlist.List) { own = l.Contents(part, buckets) })
		a, err := askAboutMembers(ctx, call, &membersQuery{List: list, Put: put, Contents: &own})
		if err != nil {
			return err
		}
		before, sent := ms.digestFor(complete), len(put) > 0
		if _, err := ms.take(a.Entries, false); err != nil {
			return err
		}
		ms.with(func(l *memberlist.List) { put = l.Beyond(part, a.Contents) })
		more = ms.digestFor(complete) != before || len(put) > 0 && !sent // The next pass goes on where this one stops.
	}
	return nil
}

// answer serves another community peer, or with a chain an attached device.
func (ms *members) answer(ctx context.Context, asker identity.DeviceID, device *identity.Chain, q *membersQuery) (*reply, error) {
	m, beside := ms.mesh, cmp.Or(q.custody, &custodyQuery{})
	isPeer := device == nil && m.directory.view().find(asker) != nil && m.roster.believes(asker)
	var same bool
	has := ms.with(func(l *memberlist.List) { same = l.ID() == q.List || isPeer && q.List == memberlist.ID{} })
	if a := new(membersAnswer); q.Line && same {
		ms.with(func(l *memberlist.List) { a.Line = l.Line() })
		return &reply{Members: a}, nil
	} else if device == nil && !isPeer || !same && (has || !isPeer) {
		return &reply{Refusal: errAbsent}, nil
	}
	refused, err := ms.takeAnd(q.Put, isPeer, func(news [][]byte) {
		if !isPeer {
			ms.passOn(q.List, news)
		}
	})
	if err != nil {
		return nil, err
	} else if refused == 0 && !isPeer && len(q.Put) > 0 && ms.save(memberlist.Listing) != nil { // No other peer may have them yet.
		refused = errStorage
	}
	a, part, allowed := &membersAnswer{}, memberlist.Core, isPeer
	if isPeer {
		part = memberlist.Whole
	}
	ms.with(func(l *memberlist.List) {
		switch {
		case q.Outline != nil:
			a.Outline, a.Entries, allowed = l.Outline(part), l.ChartersAfter(*q.Outline), true
		case q.Contents != nil:
			a.Contents, a.Entries, allowed, refused = l.Contents(part, q.Contents.Buckets), l.Beyond(part, *q.Contents), true, 0
		case q.Find != nil && device != nil:
			if allowed = l.IsMember(device.Person()) || l.Charter().IsKeeper(*device) || q.Find.Person == device.Person(); allowed {
				a.Entries = slices.Concat(memberlist.Batches(l.Find(*q.Find))...)
			}
		case q.Poll != nil:
			allowed = device != nil && l.Charter().IsKeeper(*device)
		case q.Order != nil && device != nil:
			allowed = l.IsMember(device.Person())
		case q.Report == nil:
			allowed = true
		}
	})
	switch {
	case !allowed:
		return &reply{Refusal: errPolicy}, nil
	case q.Poll != nil && device != nil:
		q.Poll.key = beside.Key
		a = ms.poll(ctx, asker, *q.Poll)
	case q.Order != nil && device != nil:
		return m.minter.passOn(ctx, device.Person(), q), nil
	case q.Order != nil:
		return m.minter.sign(q.Order), nil
	case beside.State != nil:
		return m.custody.answer(device, *beside.State), nil
	case q.Report != nil && isPeer:
		q.Report.key = beside.Key
		a.Tally = new(ms.report(*q.Report))
	case refused != 0:
		return &reply{Refusal: refused}, nil
	}
	return &reply{Members: a}, nil
}

// MemberList calls f with this peer's copy of the list, and reports whether it has one. f must be quick, and must not keep the list.
func (m *Mesh) MemberList(f func(*memberlist.List)) bool {
	ms := m.members
	ms.mu.Lock()
	defer ms.mu.Unlock()
	has := ms.list != nil && ms.borrowed == memberlist.ID{}
	if has {
		f(ms.list)
	}
	return has
}

// KeepMemberList has this peer keep the list that starts with a charter, or with nil none.
// It gives up another list, or with the same one what it has of that, only if it is to replace.
func (m *Mesh) KeepMemberList(first *memberlist.Entry, replace bool) (err error) {
	ms := m.members
	var fresh *memberlist.List
	if first != nil {
		if fresh, err = memberlist.New(first); err != nil {
			return err
		}
	}
	ms.mu.Lock()
	if ms.borrowed != (memberlist.ID{}) {
		ms.list, ms.borrowed = nil, memberlist.ID{}
	}
	old := ms.list
	if old == nil || replace {
		ms.list, ms.tried = fresh, [2]uint64{}
	}
	ms.mu.Unlock()
	switch {
	case old != nil && !replace && (fresh == nil || old.ID() != fresh.ID()):
		return ErrOtherMemberList
	case old != nil && !replace, old == nil && fresh == nil:
		return nil
	case m.gossiper == nil:
		ms.catchUp.kick()
	}
	return ms.changed()
}

// patiently is a caller that lets a request finish, since to give up on one would close the link.
func (l *link) patiently(ctx context.Context, q *request) (*reply, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return l.call(context.WithoutCancel(ctx), q)
}

// askHome puts a question about this device's list to its home peer.
func (m *Mesh) askHome(ctx context.Context, q *membersQuery) (*membersAnswer, error) {
	l := m.resident.current()
	if !m.members.with(func(list *memberlist.List) { q.List = list.ID() }) {
		return nil, ErrNoMemberList
	} else if l == nil {
		return nil, ErrDetached
	}
	return askAboutMembers(ctx, l.patiently, q)
}

// SyncMembers brings this device's charters and suspensions in step with its home peer's, both ways.
func (m *Mesh) SyncMembers(ctx context.Context) error {
	ms, l := m.members, m.resident.current()
	if ms.digestFor(outline) == 0 {
		return ErrNoMemberList
	} else if l == nil {
		return ErrDetached
	}
	heard := l.members.Load()
	err := ms.compare(ctx, l.patiently, false)
	if err == nil {
		l.members.Store(ms.digestFor(outline))
		ms.tell()
	} else if errors.Is(err, ErrListNotServed) || refused(err) {
		ms.with(func(list *memberlist.List) { ms.tried = [2]uint64{heard, list.Digest(memberlist.Core)} })
	}
	return err
}

// MembersCurrent reports whether this device has the charters and the suspensions that its home peer last spoke of.
func (m *Mesh) MembersCurrent() bool {
	l := m.resident.current()
	return l != nil && !m.members.isBorrowed() && l.members.Load() != 0 && l.members.Load() == m.members.digestFor(outline)
}

// AwaitMembers returns once this device has the suspensions that a home peer had at some time, or has sought one in vain since then.
func (m *Mesh) AwaitMembers(ctx context.Context, asOf time.Time) error {
	compared := func(l *link) bool { return !m.members.lags(l.members.Load()) }
	for pause := time.Millisecond; !m.resident.check(asOf, compared); pause = min(2*pause, m.timing.settle) {
		if err := await.Sleep(ctx, pause); err != nil {
			return err
		}
	}
	return nil
}

// KeepSuspension adds a suspension to this device's copy, durably. The device passes it on whenever it has a home peer that lacks it.
func (m *Mesh) KeepSuspension(e *memberlist.Entry) (err error) {
	if !m.members.with(func(l *memberlist.List) { _, err = l.Add(e) }) {
		return ErrNoMemberList
	} else if err != nil {
		return err
	}
	return m.members.changed()
}

// PutMembers leaves entries with this device's home peer, in order. They are on its disk when it returns.
func (m *Mesh) PutMembers(ctx context.Context, entries ...*memberlist.Entry) error {
	for _, batch := range memberlist.Batches(entries) {
		switch _, err := m.askHome(ctx, &membersQuery{Put: batch}); {
		case errors.Is(err, errPolicy):
			return memberlist.ErrOutOfStep
		case errors.Is(err, errFull):
			return memberlist.ErrFull
		case err != nil:
			return err
		}
	}
	return nil
}

// FindMembers asks this device's home peer for a page of listings. The caller checks whether each counts.
func (m *Mesh) FindMembers(ctx context.Context, q memberlist.Search) ([]*memberlist.Entry, error) {
	a, err := m.askHome(ctx, &membersQuery{Find: &q})
	if errors.Is(err, errPolicy) {
		return nil, ErrNotListed
	} else if err != nil {
		return nil, err
	}
	return parseEntries(a.Entries)
}
