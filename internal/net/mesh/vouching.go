package mesh

import (
	"context"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"harborline/internal/base/osfile"
	"harborline/internal/identity"
	"harborline/internal/identity/blindtoken"
	"harborline/internal/identity/memberlist"
)

// A community peer that carries a list of members hosts for those, unless its operator says otherwise. It takes a space if
// a member owns it, if a voucher is for it, or if another peer that hosts for members has it already.

// maxVouched is how many vouchers a peer remembers. Past that it forgets any one.
const maxVouched = 1 << 16

// spreadPings is how long the gossip is given to spread an advert, in pings.
const spreadPings = 4

// Voucher is one with the peer that signed its token.
type Voucher struct {
	_       struct{} `cbor:",toarray"`
	Mint    identity.DeviceID
	Voucher blindtoken.Voucher
}

// credentials go with a request to host a space.
type credentials struct {
	// Listing is the owner's, which the gossip may not have brought yet.
	Listing []byte   `cbor:"1,keyasint,omitempty"`
	Voucher *Voucher `cbor:"2,keyasint,omitempty"`
}

// vouched are the spaces for which this peer has been shown a voucher.
type vouched struct {
	mesh *Mesh
	save job

	mu     sync.Mutex
	spent  map[[32]byte]blindtoken.Mark
	spaces map[blindtoken.Mark]bool
}

func openVouched(m *Mesh) *vouched {
	vs := &vouched{mesh: m, spent: map[[32]byte]blindtoken.Mark{}, spaces: map[blindtoken.Mark]bool{}}
	path := filepath.Join(m.config.Dir, "vouched")
	for token, space := range readCache[map[[32]byte]blindtoken.Mark](m, path) {
		vs.spent[token], vs.spaces[space] = space, true
	}
	vs.save = m.saving(func() {
		vs.mu.Lock()
		spent := maps.Clone(vs.spent)
		vs.mu.Unlock()
		if err := m.writeState(path, spent, osfile.Durable); err != nil {
			m.log.Warn("cannot save the vouchers: check the disk", "error", osfile.Cause(err))
		}
	})
	return vs
}

// take reports whether a voucher holds, and its token has not been spent here on another space.
func (vs *vouched) take(v *Voucher) bool {
	m := vs.mesh
	mint := m.directory.view().find(v.Mint)
	if mint == nil || !m.roster.believes(v.Mint) || !v.Voucher.IsUnder(blindtoken.Key(mint.Advert.About.Mint)) {
		return false
	}
	vs.mu.Lock()
	defer vs.mu.Unlock()
	if space, spent := vs.spent[v.Voucher.Token]; spent {
		return space == v.Voucher.Space
	}
	for token, space := range vs.spent {
		if len(vs.spent) < maxVouched {
			break
		}
		delete(vs.spent, token)
		delete(vs.spaces, space)
	}
	vs.spent[v.Voucher.Token], vs.spaces[v.Voucher.Space] = v.Voucher.Space, true
	vs.save.kick()
	return true
}

// IsOfMembers reports whether a community peer that hosts for members takes a space, given those of its owners who stand behind it
// and the peer that offers it. Without a list it takes any. It does not wait.
func (m *Mesh) IsOfMembers(space [32]byte, owners []identity.PersonID, by identity.DeviceID) bool {
	m.vouched.mu.Lock()
	isVouched := m.vouched.spaces[blindtoken.MarkOf(space)]
	m.vouched.mu.Unlock()
	return isVouched || m.speaksForMembers(owners, by)
}

// IsKnownToHostForAnyone reports whether the other peers have had time to hear so. Until then they would take this peer's spaces for members'.
func (m *Mesh) IsKnownToHostForAnyone() bool {
	g := m.gossiper
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.own.About.ForAnyone && time.Since(g.forAnyoneSince) >= spreadPings*m.timing.ping
}

func (m *Mesh) speaksForMembers(owners []identity.PersonID, by identity.DeviceID) bool {
	listed := true
	m.members.with(func(l *memberlist.List) { listed = slices.ContainsFunc(owners, l.IsMember) })
	fellow := m.directory.view().find(by)
	return listed || fellow != nil && fellow.Advert.Hosting != HostListed && !fellow.Advert.About.ForAnyone && m.roster.believes(by)
}

// accepts is the same for a request that comes before the space does.
func (m *Mesh) accepts(asker identity.DeviceID, owners []identity.PersonID, shown *credentials) bool {
	if shown != nil && shown.Listing != nil {
		if e, err := memberlist.Parse(shown.Listing); err == nil && e.Kind == memberlist.Listing {
			_, _ = m.members.take([][]byte{shown.Listing}, false) // What follows shows whether it counts.
		}
	}
	return shown != nil && shown.Voucher != nil && m.vouched.take(shown.Voucher) || m.speaksForMembers(owners, asker)
}

// credentialsFor returns what this device shows for a space of its own, or nil.
func (m *Mesh) credentialsFor(ctx context.Context, space [32]byte) *credentials {
	if m.config.Credentials == nil {
		return nil
	}
	listing, voucher := m.config.Credentials(ctx, space)
	if listing == nil && voucher == nil {
		return nil
	}
	return &credentials{listing, voucher}
}

// NameHosts asks the peers that an owner has named whether they take a space, and returns those whose policy says no.
// Those of this device's network are shown its credentials. One that is not reached takes the space from another that was.
func (m *Mesh) NameHosts(ctx context.Context, space [32]byte, owners []identity.PersonID, hosts []identity.DeviceID) (refusing []identity.DeviceID) {
	directory := m.directory.view()
	inNetwork := func(key identity.DeviceID) bool { return directory.find(key) != nil }
	var shown *credentials
	if slices.ContainsFunc(hosts, inNetwork) {
		shown = m.credentialsFor(ctx, space)
	}
	var peers []Entry
	for _, key := range hosts {
		if address, known := m.Address(key); known {
			peers = append(peers, Entry{Key: key, Address: address})
		}
	}
	refused := survey(peers, func(peer Seed) (bool, error) {
		var own *credentials
		if inNetwork(peer.Key) {
			own = shown
		}
		if (own == nil || own.Voucher == nil) && !m.mayNameOwners(ctx, peer.Key) {
			return false, nil
		}
		_, err := m.hostCard(ctx, peer, owners, own)
		return errors.Is(err, errPolicy), nil
	})
	return slices.DeleteFunc(slices.Clone(hosts), func(key identity.DeviceID) bool { return !refused[key] })
}

// mayNameOwners reports whether a peer may learn this person's ID together with this device's address. An alias speaks only with a voucher.
func (m *Mesh) mayNameOwners(ctx context.Context, peer identity.DeviceID) bool {
	return m.config.Avoid == nil && (m.config.BeforeSync == nil || m.config.BeforeSync(ctx, peer) == nil) && m.caution(peer) == Openly
}
