package vault

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/seal"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// Note is one device's latest word on a topic.
type Note struct {
	Author identity.DeviceID
	// Value must not be modified.
	Value []byte
	// Time is what the author claims.
	Time time.Time
	// Heads are the authority heads that the author held. They must not be modified.
	Heads []authority.RecordID
}

// noteIndex is the latest notes of one scope. It is built on first use.
type noteIndex struct {
	// setting is held while this device writes a note.
	setting sync.Mutex
	// outdated means that keys have arrived for notes that were skipped.
	outdated atomic.Bool
	// active is set from the moment that building starts.
	active atomic.Bool

	mu       sync.Mutex
	topics   map[string]map[identity.DeviceID]heldNote
	byAuthor map[identity.DeviceID]int
	bytes    int64
	// unread is why some notes are missing. The index is then built again at its next use.
	unread error
}

type heldNote struct {
	id, epoch item.ID
	time      int64
	value     []byte
	heads     []authority.RecordID
}

// noteOverhead estimates a note's place in the index, in bytes.
const noteOverhead = 256

func (s *scope) openNote(it *item.Item) (note seal.Note, _ error) {
	err := s.unseal(it, func(key seal.Opener) (err error) {
		note, err = key.OpenNote(it.Author, it.Sealed)
		return err
	})
	if errors.Is(err, ErrNoKey) {
		if _, unread := s.item(item.Epoch, it.Epoch); isAwaited(unread) {
			return note, errors.Join(errInventoryUnread, unread)
		}
	}
	return note, err
}

func (s *scope) noteAdded(it *item.Item) {
	note, err := s.openNote(it)
	if err != nil {
		if p := s.openPage(it, s.listingsOf); p != nil {
			s.pageAdded(p)
		}
		return
	}
	if s.notes.active.Load() {
		s.notes.mu.Lock()
		s.indexNote(it, note)
		s.notes.mu.Unlock()
	}
	if !strings.HasPrefix(note.Topic, publishingTopic) {
		s.v.config.Observe(Event{Kind: NoteChanged, Scope: s.Scope, Author: it.Author, Topic: note.Topic})
	} else if it.Author != s.v.me || s.v.recovery.Load() != nil {
		s.later(func(o *owed) { o.share = true })
	}
}

// fits reports whether an author has room for a note, and what it would add. A writer always has, since deleting and withdrawing
// take notes. Only the store's allowance bounds those, which grows with the space.
func (s *scope) fits(author identity.DeviceID, note seal.Note) (grown int, ok bool) {
	grown = noteOverhead + len(note.Topic) + len(note.Value)
	if old, had := s.notes.topics[note.Topic][author]; had {
		grown = len(note.Value) - len(old.value)
	}
	if ok = s.notes.byAuthor[author]+grown <= maxNoteBytes; !ok { // A writer's notes still count once they have left.
		_ = s.v.node.Graph(s.Space, func(g *authority.Graph) { ok = g.EverWrote(author, s.ID) })
	}
	return grown, ok
}

func (s *scope) indexNote(it *item.Item, note seal.Note) {
	x := &s.notes
	old, had := x.topics[note.Topic][it.Author]
	if x.topics == nil || (had && cmp.Or(cmp.Compare(note.Time, old.time), bytes.Compare(it.ID[:], old.id[:])) <= 0) {
		return
	}
	grown, ok := s.fits(it.Author, note)
	if !ok {
		return
	}
	if x.topics[note.Topic] == nil {
		x.topics[note.Topic] = map[identity.DeviceID]heldNote{}
	}
	x.topics[note.Topic][it.Author] = heldNote{it.ID, it.Epoch, note.Time, note.Value, slices.Clone(it.Heads)}
	x.byAuthor[it.Author] += grown
	x.bytes += int64(grown)
	s.v.indexBytes.Add(int64(grown))
}

func (s *scope) forgetNotes() {
	x := &s.notes
	s.v.indexBytes.Add(-x.bytes)
	x.active.Store(false)
	x.topics, x.byAuthor, x.bytes, x.unread = nil, nil, 0, nil
}

// withNotes runs fn with the index built and locked.
func (s *scope) withNotes(fn func(*noteIndex)) {
	x := &s.notes
	x.mu.Lock()
	if x.outdated.Swap(false) || x.topics == nil {
		s.forgetNotes()
		x.active.Store(true)
		x.topics, x.byAuthor = map[string]map[identity.DeviceID]heldNote{}, map[identity.DeviceID]int{}
		for _, id := range s.v.node.Reader.Items(s.Space, s.ID, item.Note) {
			it, err := s.item(item.Note, id)
			if isAwaited(err) {
				x.unread = err
				x.outdated.Store(true)
			} else if err != nil {
				continue
			} else if note, err := s.openNote(it); err == nil {
				s.indexNote(it, note)
			} else if errors.Is(err, errInventoryUnread) {
				x.unread = err
				x.outdated.Store(true)
			}
		}
	}
	fn(x)
	x.mu.Unlock()
	s.used()
}

var errPublicNote = errors.New("the public scope has no notes")

// Notes returns each device's latest note on a topic, the newest first. Any past
// or present reader may have written one: the caller decides whose to believe.
// If some cannot be read for now, it returns the others with the error.
func (v *Vault) Notes(in Scope, topic string) ([]Note, error) {
	notes, err := v.Labels(in, topic)
	v.noteDamage(in.Space, err)
	return notes, err
}

// Labels is Notes for names that are only shown. Damage among them stops nothing, so that a device can go on with those that it has.
func (v *Vault) Labels(in Scope, topic string) ([]Note, error) {
	s, err := v.scope(in)
	if err != nil || s.public {
		return nil, err
	}
	var notes []Note
	s.withNotes(func(x *noteIndex) {
		err = x.unread
		for author, note := range x.topics[topic] {
			notes = append(notes, Note{author, note.value, time.UnixMilli(note.time), note.heads})
		}
	})
	slices.SortFunc(notes, func(a, b Note) int {
		return cmp.Or(b.Time.Compare(a.Time), bytes.Compare(a.Author[:], b.Author[:]))
	})
	return notes, err
}

// EachNote visits every note whose topic has a prefix, even one that its author has replaced since.
// A device that was put back from a backup replaces notes that it has never seen.
func (v *Vault) EachNote(in Scope, prefix string, visit func(Note)) (failure error) {
	s, err := v.scope(in)
	if err != nil || s.public {
		return err
	}
	defer func() { s.noteDamage(failure) }()
	for _, id := range v.node.Reader.Items(s.Space, s.ID, item.Note) {
		it, err := s.item(item.Note, id)
		if isAwaited(err) {
			return err
		} else if err != nil {
			continue
		}
		if note, err := s.openNote(it); errors.Is(err, errInventoryUnread) { // One that does not open may be a page of an inventory.
			return err
		} else if err == nil && strings.HasPrefix(note.Topic, prefix) {
			visit(Note{it.Author, note.Value, time.UnixMilli(note.Time), it.Heads})
		}
	}
	return nil
}

// SetNote sets this device's note on a topic, and returns its item. If the note
// has that value already, nothing is written. It refuses while a note that the value should have followed from may be unread.
func (v *Vault) SetNote(in Scope, topic string, value []byte) (item.ID, error) {
	s, err := v.scope(in)
	if err != nil {
		return item.ID{}, err
	}
	if s.public {
		return item.ID{}, errPublicNote
	}
	if s.withNotes(func(x *noteIndex) { err = x.unread }); err != nil {
		return item.ID{}, fmt.Errorf("%w: %w", ErrOverlooked, err)
	}
	return s.setNote(topic, value)
}

func (s *scope) setNote(topic string, value []byte) (item.ID, error) {
	note := seal.Note{Topic: topic, Time: s.v.config.Now().UnixMilli(), Value: bytes.Clone(value)}
	if err := note.Check(); err != nil {
		return item.ID{}, err
	}
	s.notes.setting.Lock()
	defer s.notes.setting.Unlock()
	var old heldNote
	var had, room bool
	s.withNotes(func(x *noteIndex) {
		old, had = x.topics[topic][s.v.me]
		_, room = s.fits(s.v.me, note)
	})
	switch {
	case had && bytes.Equal(old.value, value):
		return old.id, nil
	case !room:
		return item.ID{}, fmt.Errorf("this device's notes in the scope are over their limit of %d KiB", maxNoteBytes>>10)
	case had:
		note.Time = max(note.Time, old.time+1) // even if the clock went back
	}
	it, err := s.publish(item.Note, nil, false, func(body *item.Body) error {
		key, err := s.writeKey(body.Heads)
		if err != nil {
			return err
		}
		body.Epoch = key.id
		body.Sealed, err = key.secret.SealNote(s.v.me, note)
		return err
	})
	if err != nil {
		return item.ID{}, err
	}
	s.withNotes(func(*noteIndex) { s.indexNote(it, note) })
	return it.ID, nil
}
