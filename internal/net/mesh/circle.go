package mesh

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"harborline/internal/identity"
)

// Closeness is how much a community peer has to do with another identity of the same human being.
type Closeness uint8

// The degrees of closeness.
const (
	// Unrelated is a peer that has nothing to do with it.
	Unrelated Closeness = iota
	// Fallback is one that it turns to if its home peers are slow or out of reach.
	Fallback
	// Acquainted is one that it is likely to connect to.
	Acquainted
	// Shown is one that has been shown its key.
	Shown
	// Insider is one that hosts its spaces, or may belong to its newsroom.
	Insider
)

// Circle has the community peers that are not [Unrelated].
type Circle map[identity.DeviceID]Closeness

// Farthest returns the peers, the least close first and otherwise in their order. It
// leaves out insiders unless there are only insiders, as in a newsroom's own small network.
func (c Circle) Farthest(peers []Seed) []Seed {
	outside := slices.DeleteFunc(slices.Clone(peers), func(s Seed) bool { return c[s.Key] == Insider })
	if len(outside) == 0 {
		return peers
	}
	slices.SortStableFunc(outside, func(a, b Seed) int { return cmp.Compare(c[a.Key], c[b.Key]) })
	return outside
}

// Acquaintances returns the community peers that this identity may connect to whatever its spaces,
// or would pick as hosts. Any peer that hosts only for a list counts as an insider.
func (m *Mesh) Acquaintances() Circle {
	c, entries := Circle{}, m.Directory()
	for _, seed := range m.directory.view().window(m.person()) {
		c[seed.Key] = Fallback
	}
	pool := RankHosts(entries, m.person(), [32]byte{})
	for _, e := range pool[:min(len(pool), OwnerPool)] {
		c[e.Key] = Acquainted
	}
	for _, key := range m.Homes(m.person()) {
		c[key] = Acquainted
	}
	for _, seed := range m.config.Bootstrap {
		c[seed.Key] = Acquainted
	}
	for _, e := range entries {
		if e.Hosting != HostAnyone {
			c[e.Key] = Insider
		}
	}
	return c
}

// Homes returns the community peers that would keep a person's mailbox.
func (m *Mesh) Homes(person identity.PersonID) (keys []identity.DeviceID) {
	for _, home := range m.directory.view().homes(person) {
		keys = append(keys, home.key())
	}
	return keys
}

var errShunned = errors.New("that community peer hosts a source's space, and is not shown this device's key")

func (m *Mesh) shunned() Circle {
	c := Circle{}
	if m.config.Shunned != nil {
		for _, key := range m.config.Shunned() {
			c[key] = Shown
		}
	}
	return c
}

// passOverShunned fails for a peer that this device may not attach to. It copies that peer's
// directory under a throwaway key, since all the others that it knows may have left.
// A home peer is passed over only if the endpoint insists, since those who write to this person send their mail there.
func (m *Mesh) passOverShunned(ctx context.Context, peer Seed) error {
	if m.config.Endpoint.MayShow(peer.Key) && (slices.Contains(m.Homes(m.person()), peer.Key) || m.shunned()[peer.Key] == Unrelated) {
		return nil
	}
	c, err := m.dialAnonymous(ctx, peer)
	if err != nil {
		return err
	}
	defer c.Close()
	_, err = m.copyDirectory(ctx, m.over(c))
	return cmp.Or(err, errShunned)
}
