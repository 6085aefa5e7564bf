package identity

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"harborline/internal/base/codec"
)

// ErrCard reports a card that is not valid.
var ErrCard = errors.New("invalid card")

const cardPrefix = "hlcard1"

// Card is the public part of a person: what another needs to grant them
// access. It holds no name. Each device and notice carries its own proof, so
// anyone may merge two cards; the address is only a hint.
type Card struct {
	Person      PersonID
	Devices     []Chain
	Retirements []Retirement
	Address     string // where a community peer listens
}

// cardBody leaves chains and notices as bytes, so that they are counted before
// any signature is checked.
type cardBody struct {
	_           struct{} `cbor:",toarray"`
	Person      PersonID
	Devices     [][]byte
	Retirements [][]byte
	Address     string
}

// Marshal returns the card in binary.
func (c Card) Marshal() []byte {
	body := cardBody{Person: c.Person, Address: c.Address}
	for _, chain := range c.Devices {
		body.Devices = append(body.Devices, chain.Marshal())
	}
	for _, notice := range c.Retirements {
		body.Retirements = append(body.Retirements, notice.Marshal())
	}
	return codec.Marshal(body)
}

// UnmarshalCard decodes and verifies what Marshal wrote.
func UnmarshalCard(raw []byte) (Card, error) {
	card, err := decodeCard(raw)
	if err != nil {
		return Card{}, fmt.Errorf("%w: %w", ErrCard, err)
	}
	return card, nil
}

func decodeCard(raw []byte) (Card, error) {
	var body cardBody
	if err := codec.Unmarshal(raw, &body); err != nil {
		return Card{}, err
	}
	if len(body.Devices) > MaxCardDevices+CardSlack || len(body.Retirements) > MaxCardRetirements+CardSlack {
		return Card{}, fmt.Errorf("more than %d devices or %d retirements", MaxCardDevices+CardSlack, MaxCardRetirements+CardSlack)
	}
	if len(body.Address) > MaxAddressLength || strings.ContainsFunc(body.Address, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return Card{}, errors.New("the address is not a host and port")
	}
	card := Card{Person: body.Person, Address: body.Address}
	for _, raw := range body.Devices {
		chain, err := ParseChain(raw)
		if err != nil {
			return Card{}, err
		}
		if chain.Person() != card.Person {
			return Card{}, errors.New("it lists another person's device")
		}
		card.Devices = append(card.Devices, chain)
	}
	for _, raw := range body.Retirements {
		notice, err := ParseRetirement(raw)
		if err != nil {
			return Card{}, err
		}
		if notice.Person() != card.Person {
			return Card{}, errors.New("it retires another person's device")
		}
		card.Retirements = append(card.Retirements, notice)
	}
	return card, nil
}

// String returns the card as a pasteable word.
func (c Card) String() string { return codec.Armor(cardPrefix, c.Marshal()) }

// ParseCard reads and verifies what String wrote, however it was wrapped or
// quoted on the way.
func ParseCard(text string) (Card, error) {
	raw, err := codec.Find(cardPrefix, text)
	if err != nil {
		return Card{}, fmt.Errorf("%w: %w", ErrCard, err)
	}
	return UnmarshalCard(raw)
}

// IsCard reports whether text is meant as a card, even a damaged one, and not
// as a name or an ID.
func IsCard(text string) bool { return codec.IsArmored(cardPrefix, text) }

// MarshalBinary lets a Card be a field of a CBOR value.
func (c Card) MarshalBinary() ([]byte, error) { return c.Marshal(), nil }

// UnmarshalBinary is UnmarshalCard.
func (c *Card) UnmarshalBinary(raw []byte) (err error) {
	*c, err = UnmarshalCard(raw)
	return err
}

// MarshalText lets a Card be a field of a JSON value.
func (c Card) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText is ParseCard.
func (c *Card) UnmarshalText(text []byte) (err error) {
	*c, err = ParseCard(string(text))
	return err
}

// Retired reports whether a notice on the card retires chain.
func (c Card) Retired(chain Chain) bool {
	return slices.ContainsFunc(c.Retirements, func(r Retirement) bool { return r.Retires(chain) })
}

// Live returns the card's devices that it does not also retire.
func (c Card) Live() []Chain { return slices.DeleteFunc(slices.Clone(c.Devices), c.Retired) }

// Merge returns what two cards of one person say together: every notice, and
// every device that none of them retires. other's address wins if it has one.
// A card of another person adds nothing.
//
// Where the result would pass a card's limits by more than [CardSlack], the entries nearest the person's
// key stay, so a stolen device cannot crowd out the ones above it.
func (c Card) Merge(other Card) Card {
	if other.Person != c.Person {
		return c
	}
	merged := Card{Person: c.Person, Address: cmp.Or(other.Address, c.Address)}

	notices := slices.Concat(c.Retirements, other.Retirements)
	slices.SortFunc(notices, func(a, b Retirement) int {
		return cmp.Or(compareChains(a.chain, b.chain), cmp.Compare(a.raw, b.raw))
	})
	merged.Retirements = slices.CompactFunc(notices, func(a, b Retirement) bool { return a.raw == b.raw })

	devices := slices.DeleteFunc(slices.Concat(c.Devices, other.Devices), merged.Retired)
	slices.SortFunc(devices, compareChains)
	devices = slices.Compact(devices)
	merged.Devices = devices[:min(len(devices), MaxCardDevices+CardSlack)]
	merged.Retirements = trimNotices(merged.Retirements, MaxCardRetirements+CardSlack)
	return merged
}

// Without returns the card without a device.
func (c Card) Without(chain Chain) Card {
	c.Devices = slices.DeleteFunc(slices.Clone(c.Devices), func(other Chain) bool { return other == chain })
	return c
}

// HasRoomFor reports whether the card can take a notice, and still retire all that it does.
func (c Card) HasRoomFor(notice Retirement) bool {
	merged := c.Merge(Card{Person: c.Person, Retirements: []Retirement{notice}})
	merged.Retirements = trimNotices(merged.Retirements, max(MaxCardRetirements, len(c.Retirements)))
	return merged.Retired(notice.chain) && !slices.ContainsFunc(c.Retirements, func(r Retirement) bool { return !merged.Retired(r.chain) })
}

// trimNotices fits sorted notices into some places. The first to go are those that add
// no retired key, which a retired device can mint without end.
func trimNotices(notices []Retirement, places int) []Retirement {
	if len(notices) <= places {
		return notices
	}
	var kept Card
	for _, notice := range notices {
		if len(kept.Retirements) < places && !kept.Retired(notice.chain) {
			kept.Retirements = append(kept.Retirements, notice)
		}
	}
	return kept.Retirements
}

func compareChains(a, b Chain) int {
	return cmp.Or(cmp.Compare(a.Len(), b.Len()), cmp.Compare(a.raw, b.raw))
}
