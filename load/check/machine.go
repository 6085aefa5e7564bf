package check

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/load/check/history"
	"harborline/load/check/model"
)

// never is the time of something that did not happen.
const never = math.MaxInt64

// machine is all that one machine's journals hold so far.
type machine struct {
	reader *history.Reader
	lives  map[history.Life]*life
	peers  map[key]*peerHistory

	spaces   map[key]*space
	scopes   map[key]scopeRef
	devices  map[key]identity.DeviceID
	records  map[key]*record    // by ID
	copies   map[uint64]*record // by fingerprint; an ID may come with a forged signature
	items    map[key]*content
	writes   map[key]*write
	revoked  map[key][]history.Event // by record
	givenUp  givenUp
	mismatch []history.Event
	unread   []error

	// changed is when any peer last gained or lost a record or an item.
	changed int64
}

// space is what the machine knows of one space.
type space struct {
	id      authority.SpaceID
	firstAt int64
	// raisedAt is when a raise was first seen, or zero.
	raisedAt int64
	records  []*record
	items    []*content
	// trails lists, for each life, its events that concern this space.
	trails map[*life][]int32

	rules *model.Space
}

func newMachine(dir string) *machine {
	return &machine{
		reader: history.NewReader(dir),
		lives:  map[history.Life]*life{}, peers: map[key]*peerHistory{},
		spaces: map[key]*space{}, scopes: map[key]scopeRef{}, devices: map[key]identity.DeviceID{},
		records: map[key]*record{}, copies: map[uint64]*record{}, items: map[key]*content{},
		writes: map[key]*write{}, revoked: map[key][]history.Event{}, givenUp: newGivenUp(),
	}
}

// read takes in what the journals have gained. Bytes are recorded before the
// events that mention them but perhaps in another log, so only the events of
// the first pass are sure to be understood after the second.
func (m *machine) read() error {
	if err := m.reader.Read(m.take); err != nil {
		return err
	}
	ends := make(map[*life]int, len(m.lives))
	for _, l := range m.lives {
		ends[l] = len(l.events)
	}
	if err := m.reader.Read(m.take); err != nil {
		return err
	}
	for _, w := range m.writes { // Only now, since the logs of a worker and of its successor are read in any order.
		m.supersede(w)
	}
	for l, end := range ends {
		for ; l.routed < end; l.routed++ {
			m.route(l, l.routed)
		}
	}
	return nil
}

func (m *machine) take(name history.Life, e history.Event, data []byte) error {
	switch e.Kind {
	case evRecordBytes:
		m.takeRecord(e.At, bytes.Clone(data))
	case evItemBytes:
		return m.takeItem(e.At, bytes.Clone(data))
	case evWrote:
		return m.takeWrite(e.At, data)
	case evErasing:
		return m.givenUp.takeErasure(e.At, data)
	case evRevoked:
		m.revoked[e.B] = append(m.revoked[e.B], e)
	case evMismatch:
		m.mismatch = append(m.mismatch, e)
	case evUnread:
		m.unread = append(m.unread, errors.New(string(data)))
	case evStart:
		m.begin(name, e, identity.DeviceID(data))
	default:
		l := m.lives[name]
		if l == nil {
			return fmt.Errorf("history %s has an event of no peer", name.Log)
		}
		m.takeStep(l, e, data)
	}
	return nil
}

func (m *machine) begin(name history.Life, e history.Event, device identity.DeviceID) {
	p := m.peers[keyOf(device)]
	if p == nil {
		p = &peerHistory{device: device, community: e.C&flagCommunity != 0}
		m.peers[keyOf(device)], m.devices[keyOf(device)] = p, device
	}
	l := &life{peer: p, start: e.At, wiped: e.C&flagWiped != 0, light: e.C&flagLight != 0}
	m.lives[name] = l
	p.lives = append(p.lives, l)
	slices.SortFunc(p.lives, func(a, b *life) int { return cmp.Compare(a.start, b.start) })
}

func (m *machine) takeStep(l *life, e history.Event, data []byte) {
	switch e.Kind {
	case evStop:
		l.stopped = true
		return
	case evSynced:
		if len(l.syncs) == 0 || e.A > l.syncs[len(l.syncs)-1].A {
			l.syncs = append(l.syncs, e)
		}
		return
	case evApplied, evStored, evListed, evEvicted, evDestroyed, evForgotten, evErased:
		m.changed = max(m.changed, e.At)
	case evSentRecords, evSentHeads, evSaidInSync, evSaidList, evSaidText, evSaidAbsent, evSaidAccess:
		if len(data) == 0 {
			return
		}
		e.B, e.C = uint64(len(l.lists)), uint32(len(data)/8)
		for k := range slices.Chunk(data, 8) {
			l.lists = append(l.lists, binary.BigEndian.Uint64(k))
		}
	}
	l.events = append(l.events, e)
}

func (m *machine) space(id authority.SpaceID, at int64) *space {
	s := m.spaces[keyOf(id)]
	if s == nil {
		s = &space{id: id, firstAt: at, trails: map[*life][]int32{}}
		m.spaces[keyOf(id)] = s
		m.scopes[keyOf(id.Root())] = scopeRef{id.Root(), s}
		m.scopes[keyOf(id.Public())] = scopeRef{id.Public(), s}
	}
	s.firstAt = min(s.firstAt, at)
	return s
}

func (m *machine) takeRecord(at int64, raw []byte) {
	fingerprint := xxhash.Sum64(raw)
	if m.copies[fingerprint] != nil {
		return
	}
	parsed, id, err := decodeRecord(raw)
	if err != nil {
		m.unread = append(m.unread, fmt.Errorf("a record: %w", err))
		return
	}
	r := m.records[keyOf(parsed.ID)]
	if r == nil {
		s := m.space(id, at)
		r = &record{Record: parsed, space: s, raw: raw}
		m.records[keyOf(r.ID)] = r
		s.records, s.rules = append(s.records, r), nil
		for _, device := range r.Chain {
			m.devices[keyOf(device)] = device
		}
		if r.Raises() && (s.raisedAt == 0 || at < s.raisedAt) {
			s.raisedAt = at
		}
		if r.Kind == model.Group {
			m.scopes[keyOf(r.ID)] = scopeRef{r.ID, s}
		}
	}
	m.copies[fingerprint] = r
}

func (m *machine) takeItem(at int64, raw []byte) error {
	it, err := item.Parse(raw)
	if err != nil {
		return fmt.Errorf("an item in a history: %w", err)
	}
	if m.items[keyOf(it.ID)] == nil {
		c := &content{Item: it, space: m.space(it.Space, at), heads: plainIDs(it.Heads)}
		m.items[keyOf(it.ID)] = c
		c.space.items = append(c.space.items, c)
		if order, err := item.ParseOrder(it.Sealed); err == nil && it.Kind == item.Erasure {
			for _, target := range order.Targets {
				m.givenUp.parents[keyOf(target.ID)] = target.Parents
			}
		}
	}
	return nil
}

func (m *machine) takeWrite(at int64, data []byte) error {
	var reported Write
	if err := json.Unmarshal(data, &reported); err != nil {
		return fmt.Errorf("a write in a history: %w", err)
	}
	w := m.writes[keyOf(reported.Version)]
	if w == nil {
		w = &write{Write: reported, savedAt: never}
		m.writes[keyOf(w.Version)] = w
	}
	if reported.Saved {
		w.savedAt = min(w.savedAt, at)
	}
	return nil
}

// route files an event under the space that it concerns.
func (m *machine) route(l *life, i int) {
	e := l.events[i]
	s := m.spaceOf(l, e)
	if s != nil {
		s.trails[l] = append(s.trails[l], int32(i))
	} else if e.Kind != evSentSpace && e.Kind != evErased && !isAnswer(e.Kind) && !isStray(e) && len(m.unread) < maxNotes {
		// A peer that follows a link names a space, and may be asked about one, of which it has no record yet.
		m.unread = append(m.unread, fmt.Errorf("peer %.4x mentions a record, item or scope that no history holds (event type %d)", l.peer.device[:], e.Kind))
	}
}

func (m *machine) spaceOf(l *life, e history.Event) *space {
	var r *record
	var c *content
	switch e.Kind {
	case evApplied:
		r = m.records[e.A]
	case evSentRecords:
		r = m.copies[l.list(e)[0]]
	case evSentHeads:
		r = m.records[l.list(e)[0]]
	case evStored, evListed, evEvicted, evDestroyed, evForgotten:
		c = m.items[e.A]
	case evSentItem, evSentReceipt, evSentForward, evSentDate, evAccepted:
		c = m.items[e.B]
	case evParked:
		return m.spaces[e.A]
	case evSentWord:
		r = m.records[e.B]
	case evSentScope:
		return m.scopes[e.B].space
	case evSaidInSync, evSaidList, evSaidText, evSaidAbsent, evSaidAccess:
		return m.scopes[l.list(e)[0]].space
	case evSentSpace:
		return m.spaces[e.B]
	case evErased:
		return m.spaces[e.A]
	}
	if r != nil {
		return r.space
	} else if c != nil {
		return c.space
	}
	return nil
}

// device returns the ID that a key stands for. One that no record mentions
// gets a stand-in, which has no access.
func (m *machine) device(k key) (id identity.DeviceID) {
	id, ok := m.devices[k]
	if !ok {
		binary.BigEndian.PutUint64(id[:], k)
	}
	return id
}

// bySize lists the spaces, those with the most records first, so that the
// longest work starts soonest.
func (m *machine) bySize() []*space {
	spaces := slices.Collect(maps.Values(m.spaces))
	slices.SortFunc(spaces, func(a, b *space) int {
		return cmp.Or(cmp.Compare(len(b.records), len(a.records)), cmp.Compare(keyOf(a.id), keyOf(b.id)))
	})
	return spaces
}

// build brings the space's model up to date with its records.
func (s *space) build() {
	if s.rules != nil {
		return
	}
	records := make([]*model.Record, len(s.records))
	for i, r := range s.records {
		records[i] = r.Record
	}
	s.rules = model.NewSpace(s.id, s.id.Public(), records)
	for _, r := range s.records {
		r.node = s.rules.Node(r.ID)
	}
}

// peers lists the peers that had anything to do with the space.
func (s *space) peers() []*peerHistory {
	set := map[*peerHistory]bool{}
	for l := range s.trails {
		set[l.peer] = true
	}
	return slices.SortedFunc(maps.Keys(set), func(a, b *peerHistory) int { return bytes.Compare(a.device[:], b.device[:]) })
}

func plainIDs[K ~[32]byte](ids []K) []model.ID {
	plain := make([]model.ID, len(ids))
	for i, id := range ids {
		plain[i] = id
	}
	return plain
}

// short names an ID in a note, and is formatted only if the note is written.
type short [32]byte

func (s short) String() string { return fmt.Sprintf("%x", s[:4]) }
