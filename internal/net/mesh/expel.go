package mesh

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"harborline/internal/base/osfile"
	"harborline/internal/identity"
)

// A member is expelled once the operators of ExpelQuorum others have each signed for that. The directory then has
// it as down for good, so that it is chosen for nothing, and its gossip and its later signatures count for nothing.

const (
	// ExpelQuorum is how many members it takes to expel another.
	ExpelQuorum = 2
	// maxExpulsions bounds the signatures that a peer keeps, and expulsionsEach those of one member.
	maxExpulsions  = 4096
	expulsionsEach = 64

	expelDomain = "harborline mesh expel"
)

// Errors that callers tell apart.
var (
	ErrExpelled  = errors.New("that peer has been expelled, and can come back only with a new identity")
	ErrNotSigned = errors.New("nothing was signed")
)

// expulsion is one member's signature against another.
type expulsion struct {
	_         struct{} `cbor:",toarray"`
	By, Of    identity.DeviceID
	Signature [64]byte
}

// expulsions are the signatures that a community peer has accepted, in that order.
type expulsions struct {
	mesh *Mesh

	mu   sync.Mutex
	list []expulsion
}

func (m *Mesh) expulsionsFile() string { return m.config.RosterFile + ".expelled" }

// openExpulsions refuses a damaged file. Gossip cannot stand in for it, since the first peer to answer may be an expelled one.
func openExpulsions(m *Mesh) (*expulsions, error) {
	list, err := readState[[]expulsion](m, m.expulsionsFile())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("cannot read %s: %w; restore it from a backup, or delete it and trust expelled peers until another member has been reached",
			m.expulsionsFile(), osfile.Cause(err))
	}
	return &expulsions{mesh: m, list: list}, nil
}

func countIn[T any](list []T, matches func(T) bool) (n int) {
	for _, x := range list {
		if matches(x) {
			n++
		}
	}
	return n
}

func against(list []expulsion, key identity.DeviceID) int {
	return countIn(list, func(x expulsion) bool { return x.Of == key })
}

func (xs *expulsions) all() []expulsion {
	if xs == nil {
		return nil
	}
	xs.mu.Lock()
	defer xs.mu.Unlock()
	return slices.Clip(xs.list)
}

func (xs *expulsions) expelled(key identity.DeviceID) bool {
	return against(xs.all(), key) >= ExpelQuorum
}

// digestFor does not depend on the order. Devices need none.
func (xs *expulsions) digestFor(d detail) (sum digest) {
	if d != complete {
		return 0
	}
	for _, x := range xs.all() {
		sum += digestOf(slices.Concat(x.By[:], x.Of[:]))
	}
	return sum
}

// take keeps the signatures of members that are new here. They take effect only once they are on disk.
func (xs *expulsions) take(heard []expulsion) error {
	m := xs.mesh
	heard = slices.DeleteFunc(slices.Clone(heard[:min(len(heard), maxExpulsions)]), func(x expulsion) bool { return !m.roster.knows(x.By) })
	xs.mu.Lock()
	defer xs.mu.Unlock()
	list := slices.Clip(xs.list)
	for _, x := range heard {
		switch {
		case x.By == x.Of, len(list) >= maxExpulsions, against(list, x.By) >= ExpelQuorum:
		case slices.ContainsFunc(list, func(old expulsion) bool { return old.By == x.By && old.Of == x.Of }):
		case countIn(list, func(old expulsion) bool { return old.By == x.By }) >= expulsionsEach:
		case !identity.Verify(x.By, expelDomain, x.Of[:], x.Signature):
			return errProtocol
		default:
			list = append(list, x)
		}
	}
	if len(list) == len(xs.list) {
		return nil
	}
	if err := m.writeState(m.expulsionsFile(), list, osfile.Durable); err != nil {
		return err
	}
	xs.list = list
	m.tasks.start(func(context.Context) {
		m.directory.edit(func(e *draft) { xs.strike(e.listings) })
		m.gossiper.warm()
	})
	return nil
}

// strike marks the expelled as gone, whatever they say of themselves. Devices do not hear of one that is only down.
func (xs *expulsions) strike(listings []listing) {
	for i := range listings {
		if l := &listings[i]; !l.Gone && l.key() != xs.mesh.config.Device.ID() && xs.expelled(l.key()) {
			l.DownSince, l.Gone = cmp.Or(l.DownSince, time.Now().UnixMilli()), true
		}
	}
}

// compare swaps signatures with a peer whose digest of them differs.
func (xs *expulsions) compare(ctx context.Context, call caller, theirs digest) {
	if theirs == xs.digestFor(complete) {
		return
	}
	r, err := call(ctx, &request{Expel: &expelQuery{List: xs.all()}})
	if err == nil {
		err = xs.take(r.Expelled)
	}
	if err != nil {
		xs.mesh.log.Debug("expulsions were not exchanged", "error", osfile.Cause(err))
	}
}

type expelQuery struct {
	_    struct{} `cbor:",toarray"`
	List []expulsion
}

// maySign reports why this peer's signature would not count.
func (m *Mesh) maySign() error {
	switch {
	case m.expulsions == nil || !m.membersOnly():
		return fmt.Errorf("%w: that takes a network for members, so run `harborline network close` on every community peer", ErrNotSigned)
	case m.expulsions.expelled(m.config.Device.ID()):
		return fmt.Errorf("%w: this peer has been expelled", ErrNotSigned)
	}
	return nil
}

// Expel signs for putting a member out of the network.
func (m *Mesh) Expel(key identity.DeviceID) error {
	self := m.config.Device.ID()
	if err := m.maySign(); err != nil {
		return err
	} else if key == self {
		return fmt.Errorf("%w: that is this peer, which can leave with `harborline drain`", ErrNotSigned)
	}
	own := expulsion{By: self, Of: key, Signature: m.config.Device.Sign(expelDomain, key[:])}
	if err := m.expulsions.take([]expulsion{own}); err != nil {
		return err
	}
	if !slices.ContainsFunc(m.expulsions.all(), func(x expulsion) bool { return x.By == self && x.Of == key }) {
		return fmt.Errorf("%w: a peer signs at most %d expulsions, and keeps %d", ErrNotSigned, expulsionsEach, maxExpulsions)
	}
	return nil
}
