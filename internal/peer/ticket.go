package peer

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"harborline/client"
	"harborline/internal/app/home"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
)

const ticketPrefix = "hlinvite1"

// ticket is an invitation's link: a secret, and how to get it to the one device
// that can redeem it. It names no space and gives nobody's name or whereabouts.
type ticket struct {
	_       struct{} `cbor:",toarray"`
	Secret  ticketSecret
	Source  bool
	Expires int64 // Unix seconds
	Person  identity.PersonID
	Device  identity.DeviceID
	Key     identity.EncryptionKey
	// Seeds let a newcomer find the network.
	Seeds []LinkHost
}

type ticketSecret [16]byte

// invitationID is the hash of a secret, which is all that either side keeps.
type invitationID string

func (s ticketSecret) id() invitationID {
	sum := sha256.Sum256(slices.Concat([]byte(ticketPrefix), s[:]))
	return invitationID(hex.EncodeToString(sum[:len(s)]))
}

func (t ticket) String() string { return codec.Armor(ticketPrefix, codec.Marshal(t)) }

func (t ticket) expiry() time.Time { return time.Unix(t.Expires, 0).UTC() }

func isTicket(text string) bool { return codec.Mentions(ticketPrefix, text) }

// parseTicket reads an invitation, alone or in the message that it came in.
func parseTicket(text string) (t ticket, err error) {
	raw, err := codec.Find(ticketPrefix, text)
	if err == nil {
		err = codec.Unmarshal(raw, &t)
	}
	if err == nil {
		err = checkSeeds(t.Seeds)
	}
	if err == nil && (len(t.Seeds) == 0 || t.Expires < 0 || t.Expires > maxUnixSeconds) {
		err = errors.New("it lacks a community peer or an expiry")
	}
	if err != nil {
		return ticket{}, client.Errorf(client.CodeInvalid, "the invitation is not valid: %v", err).
			WithHint("copy all of it again; it starts with %s", ticketPrefix)
	}
	return t, nil
}

func checkSeeds(seeds []LinkHost) error {
	if len(seeds) > maxTicketSeeds || slices.ContainsFunc(seeds, func(s LinkHost) bool { return !isDialable(s.Address) }) {
		return errors.New("it has too many addresses, or one that cannot be dialled")
	}
	return nil
}

// someSeeds picks community peers at random, so that they say nothing of this person's spaces.
func (p *Peer) someSeeds() []LinkHost {
	if p.isAlias() {
		return p.seedsOutside(p.circle())
	}
	return p.seedsOutside(nil)
}

// seedsOutside picks community peers at random, as far from a circle as there are any.
func (p *Peer) seedsOutside(circle mesh.Circle) (picked []LinkHost) {
	var live, others []mesh.Seed
	for _, entry := range p.mesh.Directory() {
		if seed := (mesh.Seed{Key: entry.Key, Address: entry.Address}); entry.Down {
			others = append(others, seed)
		} else {
			live = append(live, seed)
		}
	}
	if len(live)+len(others) == 0 {
		for _, seed := range p.home.Settings.Get().Peers {
			others = append(others, mesh.Seed(seed))
		}
	}
	rand.Shuffle(len(live), func(i, j int) { live[i], live[j] = live[j], live[i] })
	for _, seed := range append(circle.Farthest(live), circle.Farthest(others)...) {
		if len(picked) < maxTicketSeeds && isDialable(seed.Address) {
			picked = append(picked, LinkHost(seed))
		}
	}
	return picked
}

// adoptSeeds lets a device that knows no community peer use these, now and at later starts.
func (p *Peer) adoptSeeds(seeds []LinkHost) error {
	return p.home.Settings.Update(func(s home.Settings) (home.Settings, error) {
		if len(s.Peers) == 0 {
			s.Peers = homePeers(seeds)
		}
		for _, seed := range seeds {
			p.mesh.AddSeed(mesh.Seed(seed))
		}
		return s, nil
	})
}

func homePeers(seeds []LinkHost) (peers []home.Peer) {
	for _, seed := range seeds {
		peers = append(peers, home.Peer(seed))
	}
	return peers
}
