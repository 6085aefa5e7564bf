package mesh

import (
	"fmt"
	"time"
	"unicode/utf8"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// Notice is a message from one person's device to another person. Its sender is proved; whether to
// act on it, and whether that device has since been retired, is for the receiver to judge. A notice
// can arrive more than once.
type Notice struct {
	From    identity.Chain
	Kind    string
	Payload []byte
	// Posted is when a home peer first had it, by the home peers' account and this device's clock.
	Posted time.Time
	// Prompt says that it did not have to wait for this device, nor long for anything else.
	Prompt bool
	// Again says that an earlier release took it on this device, and either acted on it or could not read it.
	Again bool
}

const noticeDomain = "harborline mesh notice"

// signedNotice is what a notice's box holds.
type signedNotice struct {
	_         struct{} `cbor:",toarray"`
	Content   noticeContent
	Signature [64]byte
}

type noticeContent struct {
	_       struct{}          `cbor:",toarray"`
	To      identity.PersonID // so that the receiver cannot pass it on as if it were sent to another
	From    []byte
	Kind    string
	Payload []byte
}

func sealNotice(from *identity.Device, to identity.Card, kind string, payload []byte) (parcel, error) {
	return sealNoticeTo(from, to.Person, encryptionKeys(mergeCards(to.Person, to).Unconfined()), kind, payload)
}

func sealNoticeTo(from *identity.Device, to identity.PersonID, keys []identity.EncryptionKey, kind string, payload []byte) (parcel, error) {
	if kind == "" || len(kind) > maxKindLength || !utf8.ValidString(kind) || len(payload) > MaxNotice {
		return parcel{}, fmt.Errorf("a notice needs a kind of 1 to %d bytes of UTF-8, and a payload of at most %d bytes", maxKindLength, MaxNotice)
	}
	content := noticeContent{To: to, From: from.Chain().Marshal(), Kind: kind, Payload: payload}
	signed := signedNotice{Content: content, Signature: from.Sign(noticeDomain, codec.Marshal(content))}
	b, err := sealBox(keys, boxInfo(noticeDomain, to), codec.Marshal(signed))
	return parcel{Person: to, Kind: noticeParcel, Body: codec.Marshal(b)}, err
}

func openNotice(device *identity.Device, body []byte) (Notice, error) {
	return openNoticeWith(device, device.Person(), body)
}

func openNoticeWith(key opener, person identity.PersonID, body []byte) (Notice, error) {
	var b box
	if err := codec.Unmarshal(body, &b); err != nil {
		return Notice{}, err
	}
	plain, err := b.open(key, boxInfo(noticeDomain, person))
	if err != nil {
		return Notice{}, err
	}
	var signed signedNotice
	if err := codec.Unmarshal(plain, &signed); err != nil {
		return Notice{}, err
	}
	content := signed.Content
	from, err := identity.ParseChain(content.From)
	if err != nil || content.To != person || len(content.Kind) > maxKindLength || len(content.Payload) > MaxNotice ||
		!identity.Verify(from.Device(), noticeDomain, codec.Marshal(content), signed.Signature) {
		return Notice{}, errBadParcel
	}
	return Notice{From: from, Kind: content.Kind, Payload: content.Payload}, nil
}
