package carry

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

func version(t *testing.T, sizes ...int) *protocol.Item {
	t.Helper()
	body := item.Body{Stamp: item.Stamp{Space: authority.SpaceID{1}, Scope: authority.ScopeID{2}, Heads: []authority.RecordID{{3}}},
		Kind: item.Version, Epoch: item.ID{4}, Nonce: identity.NewSeed()}
	m := &protocol.Item{Flags: protocol.Live}
	for i, size := range sizes {
		blob := bytes.Repeat([]byte{byte(i)}, size)
		body.Blobs, m.Payload = append(body.Blobs, item.Blob{ID: item.HashBlob(blob), Size: uint32(size)}), append(m.Payload, blob...)
	}
	var err error
	if m.Item, err = item.Sign(identity.NewDevice(identity.NewRecovery()), body); err != nil {
		t.Fatal(err)
	}
	return m
}

// received returns a version's pieces as they come off the wire.
func received(t *testing.T, m *protocol.Item) (pieces []*protocol.Piece) {
	t.Helper()
	for _, p := range Split(m) {
		_, got, err := protocol.Decode(slices.Concat(protocol.Encode(1, p)...))
		if err != nil {
			t.Fatal(err)
		}
		pieces = append(pieces, got.(*protocol.Piece))
	}
	return pieces
}

func TestPiecesOfTwoVersionsComeTogetherAgain(t *testing.T) {
	versions := []*protocol.Item{version(t, 100, 9000, 7000, 20_000, 50), version(t, 8000, 8000, 8000)}
	var a Assembler
	pieces := [][]*protocol.Piece{received(t, versions[0]), received(t, versions[1])}
	for i := range 3 {
		for v, m := range versions {
			p := pieces[v][i]
			if i == 0 {
				a.Begin(p.Item)
			}
			_, whole, err := a.Add(p)
			if err != nil || p.Item.ID != m.Item.ID || (whole != nil) != (i == 2) || whole != nil && !bytes.Equal(whole.Payload, m.Payload) {
				t.Fatalf("piece %d of version %d: whole %v, error %v", i, v, whole != nil, err)
			}
		}
	}
	if len(a.open) > 0 {
		t.Error("finished versions are still open")
	}
}

func TestASmallVersionIsNotSplit(t *testing.T) {
	for _, sizes := range [][]int{nil, {60_000}, {2000, 2000, 2000}, {30_000, 100}} {
		if pieces := Split(version(t, sizes...)); pieces != nil {
			t.Errorf("blobs of %v bytes make %d pieces", sizes, len(pieces))
		}
	}
}

func TestAWrongPieceIsRefused(t *testing.T) {
	for name, spoil := range map[string]func(*protocol.Piece){
		"changed":     func(p *protocol.Piece) { p.Payload[9]++ },
		"cut short":   func(p *protocol.Piece) { p.Payload = p.Payload[1:] },
		"empty":       func(p *protocol.Piece) { p.Payload = nil },
		"called last": func(p *protocol.Piece) { p.More = false },
	} {
		var a Assembler
		first := received(t, version(t, 8000, 8000))[0]
		a.Begin(first.Item)
		spoil(first)
		if _, _, err := a.Add(first); !errors.Is(err, item.ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestALostVersionIsReportedOnce(t *testing.T) {
	pieces := received(t, version(t, 8000, 8000, 8000, 8000))
	for name, lose := range map[string]func(*Assembler){
		"a gap": func(*Assembler) {},
		"too many others": func(a *Assembler) {
			_, _, _ = a.Add(pieces[1])
			for i := range maxAssemblies {
				a.Ignore(item.ID{byte(i)})
			}
		},
	} {
		var a Assembler
		a.Begin(pieces[0].Item)
		_, _, _ = a.Add(pieces[0])
		lose(&a)
		_, _, first := a.Add(pieces[2])
		if _, whole, second := a.Add(pieces[3]); !errors.Is(first, ErrLost) || second != nil || whole != nil {
			t.Errorf("%s: %v, and then %v", name, first, second)
		}
	}
}

func TestACacheDropsTheOldest(t *testing.T) {
	var c Cache
	now, large := time.Unix(1, 0), version(t, 1<<20)
	has := func(i int) bool { return c.Get(large.Item.Space, item.ID{byte(i), byte(i >> 8)}) != nil }
	const count = 2 * maxCachedBytes >> 20
	for i := range count {
		it := *large.Item
		it.ID = item.ID{byte(i), byte(i >> 8)}
		c.Add(now, &protocol.Item{Item: &it, Payload: large.Payload})
	}
	if has(count/2) || !has(count/2+10) || !has(count-1) {
		t.Errorf("it holds %d items of %d", len(c.order), count)
	}
	if c.Get(authority.SpaceID{9}, c.order[0].Item.Item.ID) != nil {
		t.Error("it gives one space another's item")
	}
	if c.Trim(now.Add(CachedFor)); has(count - 1) {
		t.Error("it keeps an item for too long")
	}
}
