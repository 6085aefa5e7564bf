// Package links has the links that say where a space or a public document can be fetched, and the rules for the
// addresses in them.
package links

import (
	"errors"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/schema"
)

// Prefix starts the text of a [Link].
const Prefix = "hllink1"

// Link says where a space can be fetched. It grants nothing and holds no name.
type Link struct {
	Space authority.SpaceID `cbor:"1,keyasint" json:"space"`
	Hosts []Host            `cbor:"2,keyasint,omitempty" json:"hosts,omitempty"`
	// Member is a device that has the space, for when no host does.
	Member *Member `cbor:"3,keyasint,omitempty" json:"member,omitempty"`
	// Grant is the grant that the link came with, so that joining can wait for it.
	Grant *authority.RecordID `cbor:"4,keyasint,omitempty" json:"-"`
	// Owner is whose ranking the hosts follow when they replace each other. It is only in a person's own list.
	Owner *identity.PersonID `cbor:"5,keyasint,omitempty" json:"-"`
}

// Host is a host. Its address is empty if it was unknown.
type Host struct {
	Key     identity.DeviceID `cbor:"1,keyasint" json:"key"`
	Address string            `cbor:"2,keyasint,omitempty" json:"address,omitempty"`
	// Bridge is where it takes WebSockets. Only what brings a device into the network has it.
	Bridge string `cbor:"3,keyasint,omitempty" json:"bridge,omitempty"`
}

// Member is a member's device.
type Member struct {
	Person    identity.PersonID `cbor:"1,keyasint" json:"person"`
	Device    identity.DeviceID `cbor:"2,keyasint" json:"device"`
	Addresses []string          `cbor:"3,keyasint,omitempty" json:"addresses,omitempty"`
}

// String returns the link as one pasteable word.
func (l Link) String() string { return codec.Armor(Prefix, codec.Marshal(l)) }

// Parse reads a link, however it was wrapped or quoted on the way.
func Parse(text string) (Link, error) {
	if identity.IsCard(text) {
		return Link{}, schema.Errorf(schema.CodeInvalid, "that is a person's card, not a link to a space").
			WithHint("remember the person with `harborline contact add NAME CARD`")
	}
	var link Link
	raw, err := codec.Find(Prefix, text)
	if err == nil {
		link, err = Unmarshal(raw)
	}
	if _, notPublic := ParsePublic(text); err != nil && notPublic == nil {
		return Link{}, schema.Errorf(schema.CodeInvalid, "that is a link to a public document, not to a space").WithHint("read it with `harborline follow LINK`")
	} else if err != nil {
		return Link{}, schema.Errorf(schema.CodeInvalid, "the link is not valid: %v", err).
			WithHint("copy all of it again; it starts with %s", Prefix)
	}
	return link, nil
}

// Unmarshal reads and checks the bytes of a link.
func Unmarshal(raw []byte) (Link, error) {
	var link Link
	if err := codec.Unmarshal(raw, &link); err != nil {
		return Link{}, err
	}
	return link, link.Check()
}

// Check refuses a link with too many addresses, or one that may not be dialled.
func (l Link) Check() error {
	if len(l.Hosts) > MaxLinkHosts || l.Member != nil && len(l.Member.Addresses) > MaxAddresses {
		return errors.New("it has too many addresses")
	}
	badHost := slices.ContainsFunc(l.Hosts, func(h Host) bool { return h.Address != "" && !IsDialable(h.Address) || h.Bridge != "" })
	if badHost || l.Member != nil && !AllDialable(l.Member.Addresses) {
		return errors.New("it has an address that cannot be dialled")
	}
	return nil
}
