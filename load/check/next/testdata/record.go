package authority

import (
	"bytes"
	"slices"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

func init() {
	lastKey++
	shapes[KindSetting].may |= 1 << (lastKey - 1)
}

// RaiseWithMotto returns a raise, and after it a record with a field that the last release does not know.
func (g *Graph) RaiseWithMotto(signer *identity.Device, rules uint64) ([]*Record, error) {
	raise, err := g.Raise(signer, rules)
	if err != nil {
		return nil, err
	}
	raw := Draft{Kind: KindSetting, Space: g.space, DeviceRecord: raise.DeviceRecord(), Seen: []RecordID{raise.id}, Rules: rules}.Encode(signer)
	body := slices.Concat(raw[:len(raw)-signatureSize], codec.Marshal(lastKey), codec.Marshal(bytes.Repeat([]byte{1}, idSize)))
	body[0]++ // It counts the fields.
	id, err := IDOf(append(body, make([]byte, signatureSize)...))
	if err != nil {
		return nil, err
	}
	signature := signer.Sign(recordDomain, id[:])
	motto, err := Parse(append(body, signature[:]...))
	return []*Record{raise, motto}, err
}
