package links

import (
	"errors"

	"harborline/internal/base/codec"
	"harborline/internal/sync/item"
	"harborline/schema"
)

const publicLinkPrefix = "hlpub1"

// Public says where a public document can be read. It names no space or person.
type Public struct {
	Resource item.ResourceID `cbor:"1,keyasint" json:"resource"`
	Hosts    []Host          `cbor:"2,keyasint" json:"hosts"`
}

func (l Public) String() string { return codec.Armor(publicLinkPrefix, codec.Marshal(l)) }

// ParsePublic reads a link to a public document, however it was wrapped or quoted on the way.
func ParsePublic(text string) (link Public, err error) {
	raw, err := codec.Find(publicLinkPrefix, text)
	if err == nil {
		err = codec.Unmarshal(raw, &link)
	}
	if err == nil {
		err = Link{Hosts: link.Hosts}.Check()
	}
	if err == nil && len(link.Hosts) == 0 {
		err = errors.New("it names no host")
	}
	if err != nil {
		return link, schema.Errorf(schema.CodeInvalid, "that is not a link to a public document: %v", err).
			WithHint("copy all of it again; it starts with %s", publicLinkPrefix)
	}
	return link, nil
}
