package mesh

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"harborline/internal/base/await"
	"harborline/internal/base/osfile"
	"harborline/internal/identity"
)

const (
	// noticeCopies is how many community peers must acknowledge a notice. They see to the rest.
	noticeCopies = 2
	// lonelyPasses is how often a second peer is sought after one has acknowledged.
	lonelyPasses = 3
)

// outbox holds sealed notices on disk until community peers have them.
type outbox struct {
	mesh    *Mesh
	sending chan struct{} // a slot for each

	lingering lingering

	mu      sync.Mutex
	waiting int
	unheld  map[identity.PersonID]int // of those, the ones that no peer has yet
	online  chan struct{}             // closed and replaced whenever the device attaches
	damaged []string                  // the only copies of notices, which cannot be read
}

// HasLoss reports whether a notice was damaged before it was sent.
func (m *Mesh) HasLoss() bool {
	m.outbox.mu.Lock()
	defer m.outbox.mu.Unlock()
	return len(m.outbox.damaged) > 0
}

// AcceptLoss goes on without those.
func (m *Mesh) AcceptLoss() error {
	o := m.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	for ; len(o.damaged) > 0; o.damaged = o.damaged[1:] {
		if err := m.config.Files.Remove(o.damaged[0]); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func openOutbox(m *Mesh) (*outbox, error) {
	o := &outbox{mesh: m, sending: make(chan struct{}, maxSending), online: make(chan struct{}), unheld: map[identity.PersonID]int{}}
	keep := func(path string) { o.damaged = append(o.damaged, path) }
	return o, readAll(m, m.config.OutboxDir, keep, func(path string, saved savedParcel) {
		o.waiting++
		o.post(path, saved.Parcel)
	})
}

// Notify sends a notice to the unconfined devices on a card. When it returns the notice is durable here,
// and is sent in the background, across restarts, until home peers have acknowledged it. They push
// it to the devices that are online, and keep it for 30 days for the others.
func (m *Mesh) Notify(to identity.Card, kind string, payload []byte) error {
	p, err := sealNotice(m.config.Device, to, kind, payload)
	if err != nil {
		return err
	}
	return m.enqueue(p)
}

// NotifyPerson is Notify for what the person must hear even if they have lost all those devices. Their recovery key opens it too.
func (m *Mesh) NotifyPerson(to identity.Card, kind string, payload []byte) error {
	to = mergeCards(to.Person, to)
	keys := encryptionKeys(to.Unconfined())
	if len(to.Devices) > 0 {
		keys = append(keys, to.Devices[0].RecoveryKey())
	}
	p, err := sealNoticeTo(m.config.Device, to.Person, keys, kind, payload)
	if err != nil {
		return err
	}
	return m.enqueue(p)
}

// NotifyKey is Notify for one device of a person, of which only the encryption key is known.
func (m *Mesh) NotifyKey(to identity.PersonID, key identity.EncryptionKey, kind string, payload []byte) error {
	p, err := sealNoticeTo(m.config.Device, to, []identity.EncryptionKey{key}, kind, payload)
	if err != nil {
		return err
	}
	return m.enqueue(p)
}

func (m *Mesh) enqueue(p parcel) error {
	o := m.outbox
	if o.count(1) > maxOutbox {
		o.count(-1)
		return errors.New("too many notices are waiting to be sent: connect to a community peer first")
	}
	path := filepath.Join(m.config.OutboxDir, fmt.Sprintf("%016x", uint64(p.tag())))
	m.disk.enter()
	defer m.disk.leave()
	err := m.writeState(path, savedParcel{Parcel: p, Time: time.Now().Unix()}, osfile.Durable)
	o.post(path, p) // from memory, if the disk is full
	if err != nil {
		return fmt.Errorf("save a notice for sending: %w", err)
	}
	return nil
}

func (o *outbox) count(change int) int {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.waiting += change
	return o.waiting
}

// reconnected cuts short the wait of every notice.
func (o *outbox) reconnected() {
	o.mu.Lock()
	defer o.mu.Unlock()
	close(o.online)
	o.online = make(chan struct{})
}

// HasMailFor reports whether a notice to a person has yet to reach any community peer.
func (m *Mesh) HasMailFor(person identity.PersonID) bool {
	m.outbox.mu.Lock()
	defer m.outbox.mu.Unlock()
	return m.outbox.unheld[person] > 0
}

func (o *outbox) countUnheld(person identity.PersonID, change int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.unheld[person] += change; o.unheld[person] == 0 {
		delete(o.unheld, person)
	}
}

func (o *outbox) post(path string, p parcel) {
	o.countUnheld(p.Person, 1)
	o.mesh.tasks.start(func(ctx context.Context) {
		if o.deliver(ctx, p) {
			o.mesh.discard(path)
			o.count(-1)
		}
	})
}

// deliver reports true once the notice is safe, or false if the Mesh stops first.
func (o *outbox) deliver(ctx context.Context, p parcel) bool {
	m := o.mesh
	if len(m.directory.view().listings) == 0 && !await.Bell(m.listed).Wait(ctx, noticeLifetime) {
		return false
	}
	var acknowledged []identity.DeviceID
	pause, lonely := backoff{ceiling: m.timing.retry}, 0
	for {
		o.mu.Lock()
		online := o.online
		o.mu.Unlock()

		window := m.directory.view().window(p.Person)
		o.lingering.first(window, p.Person)
		wanted := max(1, min(noticeCopies, len(window)))
		untried := slices.DeleteFunc(window, func(s Seed) bool { return slices.Contains(acknowledged, s.Key) })
		acknowledged = append(acknowledged, o.pass(ctx, p, untried, max(1, wanted-len(acknowledged)))...)
		if len(acknowledged) > 0 {
			if lonely++; lonely == 1 {
				o.countUnheld(p.Person, -1)
			}
		}
		if len(acknowledged) >= wanted || lonely > lonelyPasses {
			return true
		}

		wait := pause.next()
		if len(acknowledged) == 0 && m.resident.current() == nil {
			wait += 10 * m.timing.retry // offline: the resident does the dialling for everyone
		}
		if !await.Bell(online).Wait(ctx, wait) {
			return false
		}
	}
}

// pass returns the peers that acknowledged the notice in one walk down the window.
func (o *outbox) pass(ctx context.Context, p parcel, peers []Seed, width int) []identity.DeviceID {
	select {
	case o.sending <- struct{}{}:
		defer func() { <-o.sending }()
	case <-ctx.Done():
		return nil
	}
	// Hedging is for peers that do not answer a dial. Once enough have, the others wait their turn, or
	// a slow disk would have every peer in the window write the notice.
	turns := make(chan struct{}, width)
	keys, err := canvass[identity.DeviceID]{
		peers: peers,
		width: width,
		try: func(ctx context.Context, home Seed) (identity.DeviceID, error) {
			return home.Key, o.handIn(ctx, home, p, turns)
		},
	}.run(ctx, o.mesh.timing.hedge)
	if err != nil {
		o.mesh.log.Debug("a notice was not acknowledged", "error", err)
	}
	return keys
}

// handIn gives a notice to one peer. It takes a turn, and gives it back only if it fails.
func (o *outbox) handIn(ctx context.Context, home Seed, p parcel, turns chan struct{}) (err error) {
	c := o.lingering.take(func(e *errand) bool { return e.person == p.Person && e.conn.Peer() == home.Key })
	if c == nil {
		if c, err = o.mesh.dialAnonymous(ctx, home); err != nil {
			return err
		}
	}
	defer func() {
		if err == nil && o.mesh.config.Role == RoleSource {
			o.lingering.keep(&o.mesh.tasks, &errand{c, p.Person}, lingerTime)
		} else {
			c.Close()
		}
	}()
	select {
	case turns <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	if _, err = o.mesh.over(c)(ctx, &request{Put: []parcel{p}}); err != nil {
		<-turns
	}
	return err
}
