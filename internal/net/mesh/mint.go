package mesh

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"harborline/internal/base/await"
	"harborline/internal/base/osfile"
	"harborline/internal/identity"
	"harborline/internal/identity/blindtoken"
	"harborline/internal/identity/memberlist"
)

// The first community peers of one fixed ranking are the network's mints. Each has its key in the directory, so all members use the same.
// A member's home peer checks that they are one and passes their order on, so the mint does not learn who asked.

const (
	mintCount = 2
	// A home peer passes on a burst of so many orders for one person, and then one in each orderEvery.
	orderBurst = 8
	orderEvery = 3 * time.Hour
)

// ErrNoMint reports a directory in which no mint is up.
var ErrNoMint = errors.New("no community peer that signs vouchers is in reach")

// Mint is a community peer that signs members' tokens.
type Mint struct {
	_    struct{} `cbor:",toarray"`
	Peer identity.DeviceID
	Key  []byte
}

// Equal reports whether two are the same peer with the same key.
func (m Mint) Equal(other Mint) bool { return m.Peer == other.Peer && slices.Equal(m.Key, other.Key) }

type tokenOrder struct {
	_       struct{} `cbor:",toarray"`
	Mint    identity.DeviceID
	Blinded [][]byte
}

// minter is a community peer's part in issuing tokens.
type minter struct {
	mesh *Mesh

	// making is held while a key is made and saved.
	making await.Mutex

	mu      sync.Mutex
	own     *blindtoken.Mint // nil until this peer has been a mint
	ordered map[identity.PersonID]*rate.Limiter
}

func openMinter(m *Mesh) *minter {
	mt := &minter{mesh: m, ordered: map[identity.PersonID]*rate.Limiter{}}
	if own, err := blindtoken.ParseMint(readCache[[]byte](m, mt.path())); err == nil { // Otherwise members fetch tokens under a new key.
		mt.own = own
	}
	return mt
}

func (mt *minter) path() string { return filepath.Join(mt.mesh.config.Dir, "mint") }

// minters returns the peers that are to be mints, best first.
func (v *view) minters() (best []*listing) {
	for i := range v.listings {
		if l := &v.listings[i]; !l.Gone {
			best = append(best, l)
		}
	}
	ranking := subjectOf("harborline mint", [32]byte{})
	slices.SortFunc(best, func(a, b *listing) int { return ranking.compare(a.key(), b.key()) })
	return best[:min(len(best), mintCount)]
}

// key returns this peer's, which it makes once it carries a list and is to be a mint.
func (mt *minter) key() blindtoken.Key {
	m := mt.mesh
	mt.making.Lock()
	defer mt.making.Unlock()
	mt.mu.Lock()
	own := mt.own
	mt.mu.Unlock()
	if own != nil {
		return own.Key()
	}
	isOwn := func(l *listing) bool { return l.key() == m.config.Device.ID() }
	if m.members.digestFor(outline) == 0 || !slices.ContainsFunc(m.directory.view().minters(), isOwn) {
		return ""
	}
	own, err := blindtoken.NewMint()
	if err == nil {
		err = m.writeState(mt.path(), own.Marshal(), osfile.Durable)
	}
	if err != nil {
		m.log.Warn("cannot save the key for vouchers: check the disk", "error", osfile.Cause(err))
		return ""
	}
	mt.mu.Lock()
	defer mt.mu.Unlock()
	mt.own = own
	return own.Key()
}

// sign answers a member's home peer.
func (mt *minter) sign(order *tokenOrder) *reply {
	mt.mu.Lock()
	own := mt.own
	mt.mu.Unlock()
	if own == nil || order.Mint != mt.mesh.config.Device.ID() {
		return &reply{Refusal: errAbsent}
	}
	signed, err := own.Sign(order.Blinded)
	if err != nil {
		return &reply{Refusal: errPolicy}
	}
	return &reply{Members: &membersAnswer{Entries: signed}}
}

// passOn answers a member's device. An order that brings no tokens does not count against them.
func (mt *minter) passOn(ctx context.Context, member identity.PersonID, q *membersQuery) *reply {
	m := mt.mesh
	mint := m.directory.view().find(q.Order.Mint)
	if mint == nil {
		return &reply{Refusal: errAbsent}
	}
	mt.mu.Lock()
	if mt.ordered[member] == nil {
		mt.ordered[member] = rate.NewLimiter(rate.Every(orderEvery), orderBurst)
	}
	now := time.Now()
	turn := mt.ordered[member].ReserveN(now, 1)
	mt.mu.Unlock()
	if turn.DelayFrom(now) > 0 {
		turn.CancelAt(now)
		return &reply{Refusal: errFull}
	}
	ctx, cancel := context.WithTimeout(ctx, m.timing.attempt/2) // The device's own wait must outlast it.
	defer cancel()
	a, err := askAboutMembers(ctx, m.pool.to(mint.seed()), &membersQuery{List: q.List, Order: q.Order})
	if err != nil {
		turn.CancelAt(now)
		return &reply{Refusal: errAbsent}
	}
	return &reply{Members: &membersAnswer{Entries: a.Entries}}
}

// Mints returns the network's mints, best first. A token of any other could single out its holder.
func (m *Mesh) Mints() (mints []Mint) {
	for _, l := range m.directory.view().minters() {
		if key := l.Advert.About.Mint; key != "" {
			mints = append(mints, Mint{Peer: l.key(), Key: []byte(key)})
		}
	}
	return mints
}

// FetchTokens has the first mint that answers sign a batch, by way of this member's home peer.
func (m *Mesh) FetchTokens(ctx context.Context) (Mint, [blindtoken.Batch]blindtoken.Token, error) {
	var tokens [blindtoken.Batch]blindtoken.Token
	if !m.MemberList(func(*memberlist.List) {}) {
		return Mint{}, tokens, ErrNoMemberList
	}
	for _, mint := range m.Mints() {
		order, err := blindtoken.NewOrder(blindtoken.Key(mint.Key))
		if err != nil {
			continue
		}
		switch a, err := m.askHome(ctx, &membersQuery{Order: &tokenOrder{Mint: mint.Peer, Blinded: order.Blinded}}); {
		case errors.Is(err, errPolicy):
			return Mint{}, tokens, ErrNotListed
		case errors.Is(err, ErrListNotServed):
		case err != nil:
			return Mint{}, tokens, err
		default:
			if tokens, err = order.Finish(a.Entries); err == nil {
				return mint, tokens, nil
			}
		}
	}
	return Mint{}, tokens, ErrNoMint
}
