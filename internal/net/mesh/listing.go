package mesh

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/identity/blindtoken"
	"harborline/internal/net/wire"
)

// Hosting says whom a community peer offers to host spaces for.
type Hosting uint8

// The offers that an operator can make. Who is on a list is not published.
const (
	HostAnyone Hosting = iota
	HostListed
	HostNobody
)

// Policy is what a community peer publishes about its willingness to host.
type Policy struct {
	Hosting Hosting
	// Room is how many more bytes it will store. Negative means no limit.
	Room int64
	// Provider is empty unless its operator has named one.
	Provider Provider
	// ForAnyone goes with HostAnyone, and has it host for those too who are not on the network's list of members.
	ForAnyone bool
	// Name and Contact are its operator's, and Free is the room that it has, in bytes. Each may be unknown.
	Name, Contact string
	Free          int64
}

// about is the part of an advert that may be empty.
type about struct {
	ForAnyone bool   `cbor:"1,keyasint,omitempty"`
	Name      string `cbor:"2,keyasint,omitempty"`
	Contact   string `cbor:"3,keyasint,omitempty"`
	Free      int64  `cbor:"4,keyasint,omitempty"`
	// Mint is the key of a peer that signs members' tokens.
	Mint cbor.ByteString `cbor:"5,keyasint,omitempty"`
}

func (a about) wellFormed() bool {
	return len(a.Name) <= MaxOperatorName && len(a.Contact) <= MaxOperatorContact && a.Free >= 0 && len(a.Mint) <= blindtoken.KeySize
}

// following returns what to publish under a policy. The room is left as it was until it is off by a fifth, since each change is gossip.
func (a about) following(p Policy, mint blindtoken.Key) about {
	next := about{ForAnyone: p.ForAnyone, Name: p.Name, Contact: p.Contact, Free: max(p.Free, 0), Mint: cbor.ByteString(mint)}
	if off := next.Free - a.Free; max(off, -off) <= a.Free/5 {
		next.Free = a.Free
	}
	return next
}

func (p Policy) full() bool { return p.Room >= 0 && p.Room < minRoom }

// Entry describes one community peer in the directory.
type Entry struct {
	Key     identity.DeviceID
	Address string
	// Bridge is where it takes WebSockets, if it does.
	Bridge  string
	Hosting Hosting
	Full    bool
	// Provider is the one that its operator has named, or else its address's network.
	Provider Provider
	// Name and Contact are what its operator says, and Free is roughly its room in bytes, or 0. A device is not told when Free changes.
	Name, Contact string
	Free          int64
	// Down reports that the peer has stopped answering, and DownFor since how long. A community
	// peer knows within half a minute. A device is told only of a peer that has stayed down for minutes.
	Down    bool
	DownFor time.Duration
	// Against counts the members that have signed for expelling it, and Expelled is set once they are enough. Only a community peer knows.
	Against  int
	Expelled bool
	// GivenUpBy counts the members that have signed that it is gone for good, and WrittenOff is set once they are enough.
	GivenUpBy  int
	WrittenOff bool
}

// advert is what a community peer signs about itself.
type advert struct {
	Key      identity.DeviceID
	Serial   uint64 // the higher one wins
	Boot     uint32 // new at each start, when the peer may have lost its mailboxes
	Address  string
	Hosting  Hosting
	Full     bool
	Bridge   string
	Provider Provider
	About    about
	// later is the array of the fields that later releases have added. They are signed and passed on as they came.
	later string
}

// maxLaterAdvert bounds those, in bytes.
const maxLaterAdvert = 512

// An advert is encoded as an array of its fields. Empty ones at the end are left out, so those that older versions signed and stored stay valid.
func (a *advert) fields() []any {
	return []any{&a.Key, &a.Serial, &a.Boot, &a.Address, &a.Hosting, &a.Full, &a.Bridge, &a.Provider, &a.About}
}

// MarshalCBOR implements [cbor.Marshaler].
func (a advert) MarshalCBOR() ([]byte, error) {
	fields := a.fields()
	if a.later != "" {
		var later []cbor.RawMessage
		_ = cbor.Unmarshal([]byte(a.later), &later) // It was made from such a list.
		for _, field := range later {
			fields = append(fields, field)
		}
		return codec.Marshal(fields), nil
	}
	for _, empty := range []bool{a.About == about{}, a.Provider == "", a.Bridge == ""} {
		if !empty {
			break
		}
		fields = fields[:len(fields)-1]
	}
	return codec.Marshal(fields), nil
}

// UnmarshalCBOR implements [cbor.Unmarshaler]. It may be lax, since [codec.Unmarshal] checks the whole value's encoding.
func (a *advert) UnmarshalCBOR(raw []byte) error {
	var parts []cbor.RawMessage
	err, fields := cbor.Unmarshal(raw, &parts), a.fields()
	for i := range min(len(parts), len(fields)) {
		err = cmp.Or(err, cbor.Unmarshal(parts[i], fields[i]))
	}
	if err == nil && len(parts) > len(fields) && !bytes.Equal(parts[len(parts)-1], codec.Marshal("")) {
		later, err := cbor.Marshal(parts[len(fields):])
		a.later = string(later)
		return err
	}
	return err
}

const advertDomain = "harborline mesh advert"

// listing is an advert and what is known of its peer's health. At one serial, down beats up, so
// a report of death spreads until the peer itself answers it with a higher serial.
type listing struct {
	_         struct{} `cbor:",toarray"`
	Advert    advert
	Signature [64]byte
	// DownSince is zero while the peer is up. In memory and on disk it is a local Unix time in
	// milliseconds. In a message it is an age, because clocks differ: see flipAges.
	DownSince int64
	// Gone is set once the peer has been down for so long that its duties move to others.
	Gone bool
}

func signAdvert(device *identity.Device, a advert) listing {
	return listing{Advert: a, Signature: device.Sign(advertDomain, codec.Marshal(a))}
}

func (l *listing) key() identity.DeviceID { return l.Advert.Key }
func (l *listing) down() bool             { return l.DownSince != 0 }
func (l *listing) seed() Seed             { return Seed{Key: l.key(), Address: l.Advert.Address} }

func (l *listing) downFor(now time.Time) time.Duration {
	if !l.down() {
		return 0
	}
	return max(0, now.Sub(time.UnixMilli(l.DownSince)))
}

func (l *listing) wellFormed() bool {
	return l.Advert.Hosting <= HostNobody && l.Advert.About.wellFormed() && len(l.Advert.later) <= maxLaterAdvert && checkAddress(l.Advert.Address) == nil && (l.down() || !l.Gone) &&
		(l.Advert.Bridge == "" || checkAddress(l.Advert.Bridge) == nil) && providerName.MatchString(string(l.Advert.Provider))
}

func (l *listing) signed() bool {
	return identity.Verify(l.key(), advertDomain, codec.Marshal(l.Advert), l.Signature)
}

func (l *listing) sameAdvert(other *listing) bool {
	return l.Advert == other.Advert && l.Signature == other.Signature
}

// supersedes orders two listings of one key. Signatures break ties, so that peers agree even about
// one that signed two adverts with the same serial.
func (l *listing) supersedes(old *listing) bool {
	if l.sameAdvert(old) {
		return l.down() && !old.down()
	}
	return cmp.Or(cmp.Compare(l.Advert.Serial, old.Advert.Serial), bytes.Compare(l.Signature[:], old.Signature[:])) > 0
}

// flipAges turns the times in listings into ages for sending, or received ages back into times.
func flipAges(listings []listing) []listing {
	now := time.Now().UnixMilli()
	for i := range listings {
		if l := &listings[i]; l.down() {
			l.DownSince = min(max(now-l.DownSince, 1), now)
		}
	}
	return listings
}

// checkAddress accepts a host and port that is fit for others to dial.
func checkAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	number, portErr := strconv.ParseUint(port, 10, 16)
	if err != nil || portErr != nil || number == 0 || host == "" || len(address) > identity.MaxAddressLength ||
		strings.ContainsFunc(host, func(r rune) bool { return r <= ' ' || r > '~' || r == '/' }) {
		return errors.New("it is not a host and port, such as peer.example.org:7420")
	}
	if ip, err := netip.ParseAddr(host); err == nil && !ip.Unmap().IsGlobalUnicast() && !ip.IsLoopback() {
		return errors.New("other peers cannot dial that IP address: give this machine's own address or name")
	}
	return nil
}

// Seed is a way into the network: one community peer.
type Seed struct {
	// Key is the peer's device key. If it is zero, whoever answers at the address is believed.
	Key     identity.DeviceID
	Address string
	// Bridge is where it takes WebSockets, if it is known to.
	Bridge string
}

// ParseBridge returns the host and port of a bridge that is written [wss://]HOST[:PORT].
func ParseBridge(text string) (string, error) {
	u, err := url.Parse(bridgeScheme + strings.TrimPrefix(text, bridgeScheme))
	if err != nil || u.User != nil || u.RequestURI() != "/" && u.RequestURI() != wire.BridgePath {
		return "", errors.New("it is not a bridge's address, such as wss://peer.example.org")
	}
	address := net.JoinHostPort(strings.ToLower(u.Hostname()), cmp.Or(u.Port(), "443"))
	return address, checkAddress(address)
}

const bridgeScheme = "wss://"

// ParseSeed reads a community peer's card, a bare host and port, or a bridge's wss://HOST.
func ParseSeed(text string) (Seed, error) {
	seed := Seed{Address: strings.TrimSpace(text)}
	if strings.HasPrefix(seed.Address, bridgeScheme) {
		address, err := ParseBridge(seed.Address)
		return Seed{Address: address, Bridge: address}, err
	}
	if identity.IsCard(text) {
		card, err := identity.ParseCard(text)
		if err != nil {
			return Seed{}, err
		}
		live := card.Live()
		if card.Address == "" || len(live) == 0 {
			return Seed{}, errors.New("that card has no address: use the card that `harborline id` prints on a running community peer")
		}
		seed = Seed{Key: live[0].Device(), Address: card.Address}
	}
	if err := checkAddress(seed.Address); err != nil {
		return Seed{}, fmt.Errorf("peer address %q: %w", seed.Address, err)
	}
	return seed, nil
}
