package item_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"slices"
	"testing"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

var author = identity.DeviceFromSeed(identity.RecoveryFromSeed([32]byte{1}), [32]byte{2})

func version() (item.Body, []byte) {
	space := authority.SpaceID{3}
	return item.Body{
		Stamp: item.Stamp{Space: space, Scope: space.Root(), Heads: []authority.RecordID{{4}}, Grants: []authority.RecordID{{5}}, Rank: 6},
		Kind:  item.Version, Epoch: item.ID{7}, Nonce: [32]byte{8}, Parents: []item.ID{{9}}, Sealed: []byte("sealed"),
		Blobs: []item.Blob{{ID: item.HashBlob([]byte("ab")), Size: 2}, {ID: item.HashBlob([]byte("c")), Size: 1}},
	}, []byte("abc")
}

func sign(tb testing.TB, body item.Body) *item.Item {
	tb.Helper()
	it, err := item.Sign(author, body)
	if err != nil {
		tb.Fatal(err)
	}
	return it
}

// The ID is the hash of the encoding, so this pins the format.
func TestEncodingIsStable(t *testing.T) {
	body, _ := version()
	it := sign(t, body)
	if got := hex.EncodeToString(it.ID[:8]) + " " + hex.EncodeToString(it.Resource[:8]); got != "70d46c54d9d5e30b 25099155212ab5ee" {
		t.Errorf("item and resource IDs begin %s", got)
	}
}

func TestAnyChangeOrTruncationIsRefused(t *testing.T) {
	body, payload := version()
	raw := sign(t, body).Raw
	check := func(raw, payload []byte) error {
		it, err := item.Parse(raw)
		if err != nil {
			return err
		}
		return errors.Join(it.Verify(), it.CheckPayload(payload))
	}
	if err := check(raw, payload); err != nil {
		t.Fatal(err)
	}
	for i := range raw {
		changed := slices.Clone(raw)
		changed[i] ^= 1
		if !errors.Is(check(changed, payload), item.ErrMalformed) || !errors.Is(check(raw[:i], payload), item.ErrMalformed) {
			t.Fatalf("a change or a cut at byte %d was accepted", i)
		}
	}
	for _, other := range []string{"", "ab", "abd", "abcd"} {
		if check(raw, []byte(other)) == nil {
			t.Errorf("the payload %q was accepted", other)
		}
	}
}

func TestResourceCommitsToSpaceAndScope(t *testing.T) {
	body, _ := version()
	inGroup, elsewhere := body, body
	inGroup.Scope, elsewhere.Space = authority.ScopeID{10}, authority.SpaceID{11}
	if r := sign(t, body).Resource; r == sign(t, inGroup).Resource || r == sign(t, elsewhere).Resource {
		t.Error("the same nonce gives the same resource in another scope")
	}
}

func TestLimitsAndMisplacedFields(t *testing.T) {
	for name, spoil := range map[string]func(*item.Body){
		"no heads":         func(b *item.Body) { b.Heads = nil },
		"no epoch":         func(b *item.Body) { b.Epoch = item.ID{} },
		"public with key":  func(b *item.Body) { b.Scope = b.Space.Public() },
		"blobs in a note":  func(b *item.Body) { b.Kind, b.Parents = item.Note, nil },
		"too many parents": func(b *item.Body) { b.Parents = make([]item.ID, item.MaxLinks+1) },
		"huge blob":        func(b *item.Body) { b.Blobs[0].Size = item.MaxBlob + 1 },
		"huge payload":     func(b *item.Body) { b.Blobs[0].Size, b.Blobs[1].Size = item.MaxBlob, item.MaxBlob },
		"huge item":        func(b *item.Body) { b.Sealed = make([]byte, item.MaxSize) },
	} {
		body, _ := version()
		spoil(&body)
		if _, err := item.Sign(author, body); !errors.Is(err, item.ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// FuzzParse checks that no item has two encodings.
func FuzzParse(f *testing.F) {
	body, _ := version()
	f.Add(sign(f, body).Raw)
	f.Fuzz(func(t *testing.T, raw []byte) {
		it, err := item.Parse(raw)
		if err != nil {
			return
		}
		again := sign(t, it.Body).Raw
		const authorAt = 2 + 32 + 32
		copy(again[authorAt:], it.Author[:])
		if n := len(raw) - 64; len(again) != len(raw) || !bytes.Equal(again[:n], raw[:n]) {
			t.Fatalf("%x encodes again as %x", raw, again)
		}
	})
}
