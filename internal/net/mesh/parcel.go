package mesh

import (
	"errors"
	"slices"
	"time"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// parcelKind says what a parcel's body is.
type parcelKind uint8

const (
	cardParcel   parcelKind = iota + 1 // an identity.Card with no address
	listParcel                         // a signedList
	noticeParcel                       // a box that holds a signedNotice
)

// parcel is one thing in a person's mailbox.
type parcel struct {
	_      struct{} `cbor:",toarray"`
	Person identity.PersonID
	Kind   parcelKind
	Body   []byte
	Age    uint32 // seconds since a home peer first had it
}

// tag names a parcel. It is short because a device lists those it has each time it connects. To
// shadow a parcel one would have to match its tag before knowing its random contents.
type tag uint64

func (p *parcel) tag() tag {
	return tag(digestOf(slices.Concat(p.Person[:], []byte{byte(p.Kind)}, p.Body)))
}

func parcelOfCard(card identity.Card) parcel {
	return parcel{Person: card.Person, Kind: cardParcel, Body: card.Marshal()}
}

// mergeCards returns the one encoding of what cards of a person say together, without an address.
func mergeCards(person identity.PersonID, cards ...identity.Card) identity.Card {
	merged := identity.Card{Person: person}
	for _, card := range cards {
		merged = merged.Merge(card)
	}
	merged.Address = ""
	return merged
}

// stored is a parcel that has been checked as far as anyone but its addressee can.
type stored struct {
	person  identity.PersonID
	kind    parcelKind
	body    []byte
	tag     tag
	arrived time.Time

	card identity.Card // of a card
	list listHeader    // of a list

	// The post office's lock guards the rest.
	holders   []holder // other home peers that have it, or are not pressed to take it
	unkept    []holder // those of them that had no room, or are leaving
	delivered bool     // some device has said that it has handled it
	written   bool     // it is on disk
}

// holder is one run of a community peer.
type holder struct {
	key  identity.DeviceID
	boot uint32
}

func (l *listing) holder() holder { return holder{l.key(), l.Advert.Boot} }

var errBadParcel = errors.New("a parcel is malformed or not signed by its person")

func check(p parcel) (*stored, error) {
	s := &stored{
		person: p.Person, kind: p.Kind, body: p.Body, tag: p.tag(),
		arrived: time.Now().Add(-time.Duration(p.Age) * time.Second),
	}
	if len(p.Body) > maxParcel {
		return nil, errBadParcel
	}
	var err error
	switch p.Kind {
	case cardParcel:
		s.card, err = identity.UnmarshalCard(p.Body)
		if s.card.Person != p.Person || len(s.card.Devices)+len(s.card.Retirements) == 0 {
			err = errBadParcel
		}
	case listParcel:
		s.list, _, err = verifyList(p.Person, p.Body)
	case noticeParcel:
		if err = codec.Unmarshal(p.Body, new(box)); len(p.Body) > maxNoticeParcel {
			err = errBadParcel
		}
	default:
		err = errBadParcel
	}
	if err != nil {
		return nil, errBadParcel
	}
	return s, nil
}

func (s *stored) parcel() parcel {
	return parcel{Person: s.person, Kind: s.kind, Body: s.body, Age: uint32(max(0, time.Since(s.arrived)/time.Second))}
}

func parcelsOf(batch []*stored) []parcel {
	parcels := make([]parcel, len(batch))
	for i, s := range batch {
		parcels[i] = s.parcel()
	}
	return parcels
}

func (s *stored) cost() int64 { return int64(len(s.body)) + parcelOverhead }

func (s *stored) expired(now time.Time) bool {
	return s.kind == noticeParcel && now.Sub(s.arrived) > noticeLifetime
}
