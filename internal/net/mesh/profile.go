package mesh

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// profile is a device's copy of its person's mailbox: the card, the list, and what it has handled.
type profile struct {
	mesh *Mesh
	path string
	save job
	// writing keeps the saves in order.
	writing sync.Mutex

	mu       sync.Mutex
	card     identity.Card
	state    profileState
	again    map[tag]int64 // see savedProfile
	unsaved  bool          // state differs from its file
	resealAt time.Time
	// shutOut is set while other devices' lists have come, and none was sealed to this one. It has a file of its own.
	shutOut, shutOutSaved bool
}

// profileState is the part that is kept on disk.
type profileState struct {
	_       struct{} `cbor:",toarray"`
	List    entries
	Writer  uint64
	Version uint64
	// Published is the last list sealed, zero if the list has changed since. Readers sums up the keys
	// that it was sealed to.
	Published tag
	Readers   digest
	Slots     map[slot]tag  // the list last read from each other slot
	Notices   map[tag]int64 // when each was handled, in Unix seconds
}

// savedProfile is the profile's file. Releases up to 0.6.0 wrote only the State.
type savedProfile struct {
	_     struct{} `cbor:",toarray"`
	State profileState
	// Again are the notices that one of those had handled. It said the same of any that it could not read, so they are fetched once more.
	Again map[tag]int64
}

func readProfile(m *Mesh, path string) (_ profileState, again map[tag]int64) {
	if state, err := readState[profileState](m, path); err == nil {
		again, state.Notices = state.Notices, map[tag]int64{}
		return state, again
	}
	saved := readCache[savedProfile](m, path)
	return saved.State, saved.Again
}

func openProfile(m *Mesh) *profile {
	p := &profile{mesh: m, path: filepath.Join(m.config.Dir, "profile")}
	p.save = job{tasks: &m.tasks, work: func(context.Context) { p.write() }, rest: m.timing.settle}
	p.card = mergeCards(m.person(), m.config.Device.Card(), m.config.Card)
	if p.state, p.again = readProfile(m, p.path); p.state.Writer == 0 {
		p.state = profileState{Writer: rand.Uint64() | 1, List: entries{}, Slots: map[slot]tag{}, Notices: map[tag]int64{}}
	}
	p.shutOut = readCache[bool](m, p.path+shutOutSuffix)
	p.shutOutSaved = p.shutOut
	return p
}

const shutOutSuffix = "-shut-out"

// changed schedules a save. The lock is held.
func (p *profile) changed() {
	p.unsaved = true
	p.save.kick()
}

// SaveProfile writes the file that has the person's list, even if nothing has changed.
func (m *Mesh) SaveProfile() {
	m.profile.mu.Lock()
	m.profile.unsaved = true
	m.profile.mu.Unlock()
	m.profile.write()
}

func (p *profile) write() {
	p.writing.Lock()
	defer p.writing.Unlock()
	p.mu.Lock()
	if !p.unsaved {
		p.mu.Unlock()
		return
	}
	state, again := p.state, maps.Clone(p.again)
	state.List, state.Slots, state.Notices = maps.Clone(state.List), maps.Clone(state.Slots), maps.Clone(state.Notices)
	shutOut, news := p.shutOut, p.shutOut != p.shutOutSaved
	p.unsaved, p.shutOutSaved = false, shutOut
	p.mu.Unlock()
	if news {
		p.mesh.saveCache(p.path+shutOutSuffix, shutOut)
	}
	p.mesh.saveCache(p.path, savedProfile{State: state, Again: again})
}

// have returns the parcels that a home peer need not send.
func (p *profile) have() []tag {
	p.mu.Lock()
	defer p.mu.Unlock()
	card := parcelOfCard(p.card)
	tags := slices.AppendSeq([]tag{card.tag(), p.state.Published}, maps.Values(p.state.Slots))
	oldest := time.Now().Add(-2 * noticeLifetime).Unix()
	expired := func(_ tag, handled int64) bool { return handled < oldest }
	maps.DeleteFunc(p.state.Notices, expired)
	maps.DeleteFunc(p.again, expired)
	return slices.AppendSeq(tags, maps.Keys(p.state.Notices))
}

func (p *profile) sawNotice(t tag) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	_, seen := p.state.Notices[t]
	return seen
}

func (p *profile) comesAgain(t tag) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	_, again := p.again[t]
	return again
}

func (p *profile) noteNotice(t tag) {
	p.mu.Lock()
	defer p.mu.Unlock()
	seen := p.state.Notices
	if len(seen) >= maxSeenNotices {
		delete(seen, slices.MinFunc(slices.Collect(maps.Keys(seen)), func(a, b tag) int { return cmp.Compare(seen[a], seen[b]) }))
	}
	seen[t] = time.Now().Unix()
	p.changed()
}

// mergeCard reports whether the card changed. This device joins a card that lacks it only where it pushes no other off.
func (p *profile) mergeCard(card identity.Card) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	before, own := p.card.Marshal(), p.mesh.config.Device
	if !slices.Contains(card.Devices, own.Chain()) || !slices.Contains(p.card.Devices, own.Chain()) {
		p.card, card = p.card.Without(own.Chain()), card.Without(own.Chain())
	}
	if p.card = mergeCards(own.Person(), p.card, card); len(p.card.Devices) < identity.MaxCardDevices {
		p.card = mergeCards(own.Person(), p.card, own.Card())
	}
	return !bytes.Equal(before, p.card.Marshal())
}

// mergeList takes in another slot, and reports each entry that changed. Only a recovery takes all that a
// retired device wrote: a thief may have written it, but it may also be all that is left. See also [Mesh.Salvage].
func (p *profile) mergeList(from parcel, recovery *identity.Recovery, report func(key string, value []byte)) {
	header, sealed, err := verifyList(from.Person, from.Body)
	if err != nil || header.chain.IsConfined() && header.chain != p.mesh.config.Device.Chain() {
		return
	}
	var list entries // stays empty if it is not sealed to this device; its writer will seal it again
	if recovery != nil {
		list, _ = openList(sealed, recovery, from.Person)
	} else if !p.mesh.Card().Retired(header.chain) {
		list, _ = openList(sealed, p.mesh.config.Device, from.Person)
	}
	p.adoptAll(list, report)

	p.mu.Lock()
	defer p.mu.Unlock()
	defer p.changed()
	if header.chain.Device() == p.mesh.config.Device.ID() {
		if header.version >= p.state.Version && from.tag() != p.state.Published { // this device was wiped or restored
			p.state.Version, p.state.Published = header.version, 0
		}
		if header.writer == p.state.Writer {
			return
		}
	}
	p.shutOut = list == nil && (p.shutOut || len(p.state.Slots) == 0 && !header.chain.IsConfined() && !p.card.Retired(header.chain))
	if len(p.state.Slots) >= maxLists {
		clear(p.state.Slots)
	}
	p.state.Slots[header.slot()] = from.tag()
	if recovery != nil {
		p.state.Published = 0
	}
}

// visible returns a copy of the value that is nil only for a deletion.
func (e listEntry) visible() []byte {
	if e.Deleted {
		return nil
	}
	return append([]byte{}, e.Value...)
}

func (p *profile) adoptAll(list entries, report func(key string, value []byte)) {
	for _, key := range slices.Sorted(maps.Keys(list)) {
		if e := list[key]; p.adopt(key, e) && report != nil {
			report(key, e.visible())
		}
	}
}

// republish has the list sent again, for entries that no live device's slot has.
func (p *profile) republish() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.state.Published = 0
	p.changed()
}

// adopt takes an entry if it is newer, and reports whether the key's value changed.
func (p *profile) adopt(key string, e listEntry) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	old, existed := p.state.List[key]
	if existed && !e.supersedes(old) {
		return false
	}
	p.state.List[key] = e
	return !existed || old.Deleted != e.Deleted || !bytes.Equal(old.Value, e.Value)
}

func (p *profile) set(key string, e listEntry, send bool) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	old, existed := p.state.List[key]
	if (existed && old.Deleted == e.Deleted && bytes.Equal(old.Value, e.Value)) || (!existed && e.Deleted) {
		return nil
	}
	e.Stamp = nextSerial(old.Stamp)
	p.state.List[key] = e
	if p.changed(); send {
		p.state.Published = 0
		p.mesh.resident.wake.Ring()
	}
	return nil
}

// resealIfDue has the list sent again at the times of [Config.ResealEvery]. They depend on nothing that the user does.
func (p *profile) resealIfDue(now time.Time) {
	every := p.mesh.config.ResealEvery
	p.mu.Lock()
	defer p.mu.Unlock()
	if every == 0 || now.Before(p.resealAt) {
		return
	} else if !p.resealAt.IsZero() {
		p.state.Published = 0
	}
	p.resealAt = now.Add(every/2 + rand.N(every))
}

// nextSerial returns a number above last. The clock makes it likely to be above any that was lost.
func nextSerial(last uint64) uint64 { return max(last+1, uint64(max(0, time.Now().UnixMilli()))) }

// unpublished returns the list and the card, as far as a home peer lacks them.
func (p *profile) unpublished(held func(tag) bool) (parcels []parcel, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	device, s := p.mesh.config.Device, &p.state
	readers := listReaders(device, p.card)
	sum := digestOf(codec.Marshal(readers))
	if len(s.List) > 0 && (s.Published == 0 || s.Readers != sum || !held(s.Published)) {
		s.Version = nextSerial(s.Version)
		list, err := sealList(device, readers, s.Writer, s.Version, s.List.fitted(p.mesh.isMinor))
		if err != nil {
			return nil, err
		}
		s.Published, s.Readers = list.tag(), sum
		parcels = append(parcels, list)
		p.changed()
	}
	if card := parcelOfCard(p.card); !held(card.tag()) && p.mesh.config.Role != RoleSource {
		parcels = append(parcels, card)
	}
	return parcels, nil
}

// Set puts a value in the person's list, which their devices share and home peers keep sealed. The
// last write to a key wins. Setting the value that a key already has costs nothing.
func (m *Mesh) Set(key string, value []byte) error {
	return m.set(key, listEntry{Value: bytes.Clone(value)}, true)
}

// SetQuietly is [Mesh.Set], or with nil [Mesh.Delete]. With [Config.ResealEvery] it causes no traffic, and the change goes with the next list.
func (m *Mesh) SetQuietly(key string, value []byte) error {
	return m.set(key, listEntry{Value: bytes.Clone(value), Deleted: value == nil}, m.config.ResealEvery == 0)
}

func (m *Mesh) set(key string, e listEntry, send bool) error {
	if key == "" || len(key) > maxKeyLength || !utf8.ValidString(key) {
		return fmt.Errorf("a key in the list must be 1 to %d bytes of UTF-8", maxKeyLength)
	}
	if e.size(key) > maxListSize {
		return fmt.Errorf("an entry of the list must be under %d KiB", maxListSize>>10)
	}
	return m.profile.set(key, e, send)
}

// Delete takes a key out of the person's list, on all their devices.
func (m *Mesh) Delete(key string) {
	_ = m.profile.set(key, listEntry{Deleted: true}, true) // only growth can fail
}

// Get returns one value of the person's list, or nil if there is none.
func (m *Mesh) Get(key string) []byte {
	p := m.profile
	p.mu.Lock()
	defer p.mu.Unlock()
	if e, listed := p.state.List[key]; listed {
		return e.visible()
	}
	return nil
}

// List returns a copy of the person's list.
func (m *Mesh) List() map[string][]byte {
	p := m.profile
	p.mu.Lock()
	defer p.mu.Unlock()
	list := make(map[string][]byte, len(p.state.List))
	for key, e := range p.state.List {
		if !e.Deleted {
			list[key] = e.visible()
		}
	}
	return list
}

// Card returns this person's card, without an address.
func (m *Mesh) Card() identity.Card {
	p := m.profile
	p.mu.Lock()
	defer p.mu.Unlock()
	card := p.card
	card.Devices, card.Retirements = slices.Clone(card.Devices), slices.Clone(card.Retirements)
	return card
}

// UpdateCard merges devices and retirements into this person's card, and publishes the result.
func (m *Mesh) UpdateCard(card identity.Card) error {
	if card.Person != m.person() {
		return errors.New("the card belongs to another person")
	}
	if m.profile.mergeCard(card) {
		m.resident.wake.Ring()
	}
	return nil
}
