package peer

import (
	"errors"

	"harborline/client"
	"harborline/internal/base/codec"
	"harborline/internal/sync/item"
)

const publicLinkPrefix = "hlpub1"

// publicLink says where a public document can be read. It names no space or person.
type publicLink struct {
	Resource item.ResourceID `cbor:"1,keyasint" json:"resource"`
	Hosts    []LinkHost      `cbor:"2,keyasint" json:"hosts"`
}

func (l publicLink) String() string { return codec.Armor(publicLinkPrefix, codec.Marshal(l)) }

func parsePublicLink(text string) (link publicLink, err error) {
	raw, err := codec.Find(publicLinkPrefix, text)
	if err == nil {
		err = codec.Unmarshal(raw, &link)
	}
	if err == nil {
		err = Link{Hosts: link.Hosts}.check()
	}
	if err == nil && len(link.Hosts) == 0 {
		err = errors.New("it names no host")
	}
	if err != nil {
		return link, client.Errorf(client.CodeInvalid, "that is not a link to a public document: %v", err).
			WithHint("copy all of it again; it starts with %s", publicLinkPrefix)
	}
	return link, nil
}
