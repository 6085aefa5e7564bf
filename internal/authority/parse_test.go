package authority

import (
	"bytes"
	"encoding/hex"
	"errors"
	"slices"
	"strings"
	"testing"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

func filled(b byte) (id [32]byte) { return [32]byte(bytes.Repeat([]byte{b}, 32)) }

// A change to these bytes would orphan every stored record.
func TestGrantEncodingIsPinned(t *testing.T) {
	raw := Draft{
		Kind: KindGrant, Space: filled(1), DeviceRecord: filled(3), Via: filled(4), Scope: filled(5), Person: filled(6),
		Seen: []RecordID{filled(0x92), filled(0x91)}, Overrides: []RecordID{filled(0xaa)}, Level: Write, CanShare: true,
	}.Encode(unsigned(filled(2)))
	id := func(b string) string { return strings.Repeat(b, 32) }
	want := "ab" + // a map of 11
		"00" + "04" + // kind: grant
		"01" + "5820" + id("01") + // space
		"02" + "5820" + id("02") + // signer
		"03" + "5820" + id("03") + // device
		"04" + "5820" + id("04") + // via
		"05" + "5820" + id("05") + // scope
		"06" + "5820" + id("06") + // person
		"09" + "5840" + id("91") + id("92") + // seen, sorted
		"0a" + "5820" + id("aa") + // list
		"0b" + "03" + // level: write
		"0c" + "f5" + // can_share
		id("0000") // the signature's place
	equal(t, "encoding", hex.EncodeToString(raw), want)
	equal(t, "ID", must(IDOf(raw)).String(), "f4395b900f64223ce3bdb4eb5e364a2ea402ffefb57b4612b0858314c2d46794")
	equal(t, "public scope", SpaceID(filled(1)).Public().String(), "4135a608e9a648655cd4b5b47b616b96222c05432f143f86d1c3aacf5c61a75f")
}

// oneOfEach returns a space with a record of every kind and form.
func oneOfEach(t testing.TB) *story {
	return tell(t, newsroom+`
		r1: olga revoke e keep b
		r2: ann remove cat desk via a
		back: ann grant cat read desk via a overrides r2
		t1: ed retire ed keep b
		t2: anyone retire bob agent bob.2
		s: olga succeed olga,ann follows / by olga trustees 1:bob`)
}

func TestNoDamagedRecordIsAccepted(t *testing.T) {
	t.Parallel()
	s := oneOfEach(t)
	for _, label := range []string{"/", "desk", "back", "r1", "r2", "t1", "s"} {
		raw := s.g.Record(s.id(label)).Bytes()
		for i := range raw {
			flipped := slices.Clone(raw)
			flipped[i] ^= 1 << (i % 8)
			for _, damaged := range [][]byte{flipped, raw[:i]} {
				if _, err := Parse(damaged); !errors.Is(err, ErrMalformed) {
					t.Fatalf("record %s, damaged at byte %d: got %v", label, i, err)
				}
			}
		}
	}
}

func TestParseNamesTheFault(t *testing.T) {
	encode := func(b body) []byte { return append(codec.Marshal(b), make([]byte, signatureSize)...) }
	one, chain := optional(filled(1)), dev("olga").Chain()
	device := encode(body{Kind: KindDevice, Space: one, Chain: chain.Marshal()})
	crowd := make([]identity.PersonID, MaxOwners+1)
	for i := range crowd {
		crowd[i] = filled(byte(i))
	}
	for mentions, raw := range map[string][]byte{
		"is not between":    make([]byte, MaxRecordSize+1),
		"is unknown":        encode(body{Kind: KindFollow + 1}),
		"wrong fields":      encode(body{Kind: KindDevice, Space: one, Chain: chain.Marshal(), Level: 2}),
		"is not an ID":      encode(body{Kind: KindDevice, Space: one[1:], Chain: chain.Marshal()}),
		"ascending order":   encode(body{Kind: KindDevice, Space: one, Chain: chain.Marshal(), Seen: slices.Concat(one, one)}),
		"certificate chain": encode(body{Kind: KindDevice, Space: one, Chain: make([]byte, 256)}),
		"names no device":   encode(body{Kind: KindRetire, Space: one}),
		"not both":          encode(body{Kind: KindRetire, Space: one, Chain: one, Notice: one}),
		"not canonical":     slices.Concat([]byte{0xb8, 3}, device[1:]),
		"bad signature":     append(slices.Clone(device[:len(device)-1]), 1),
		"an owner's device": Draft{Kind: KindGenesis, Rules: Rules, Owners: people("ann"), Chain: chain}.Encode(dev("olga")),
		"at most 64 owners": Draft{Kind: KindGenesis, Rules: Rules, Owners: crowd, Chain: chain}.Encode(dev("olga")),
	} {
		_, err := Parse(raw)
		wantError(t, err, ErrMalformed, mentions)
	}
}

// A reader certifies an owner's device key under her own device, to retire it.
func TestAKeyCannotBeCapturedIntoAChain(t *testing.T) {
	s := tell(t, "owners olga \n a: olga grant ann read /")
	victim := dev("olga")
	statement := slices.Concat(dev("ann").Chain().Marshal(), optional(victim.ID()), optional(victim.EncryptionKey()))
	certificate, ownersOwn := dev("ann").Sign("certificate", statement), victim.Chain().Marshal()
	ersatz := dev("ann").Sign("countersignature", statement)
	for _, countersignature := range [][]byte{ersatz[:], ownersOwn[len(ownersOwn)-64:]} {
		chain := must(identity.ParseTrustedChain(slices.Concat(statement, certificate[:], countersignature)))
		_, err := Parse(Draft{Kind: KindRetire, Space: s.g.Space(), Chain: chain}.Encode(dev("ann")))
		wantError(t, err, identity.ErrSignature, "certificate 2")
	}
}

func TestAddSaysWhyNot(t *testing.T) {
	s := oneOfEach(t)
	g := must(New(s.g.At(0)))
	wantError(t, g.Add(s.g.At(0)), ErrDuplicate, "")
	wantError(t, g.Add(s.g.Record(s.id("r1"))), ErrMissingPast, "")
	wantError(t, g.Add(randomGenesis()), ErrMalformed, "another space")
	equal(t, "Len", g.Len(), 1)

	_, err := New(s.g.At(1))
	wantError(t, err, ErrMalformed, "starts with a genesis")
	future := Draft{Kind: KindGenesis, Rules: LatestRules + 1, Owners: people("olga"), Chain: dev("olga").Chain()}
	_, err = New(must(Parse(future.Encode(dev("olga")))))
	wantError(t, err, ErrUnknownRules, "upgrade")
}

func TestUnknownThingsGiveNothing(t *testing.T) {
	s := oneOfEach(t)
	owner, root, unknown := dev("olga").ID(), s.scope("/"), seed("unknown")
	heads := append(slices.Clone(s.g.Heads()), unknown)
	_, proved := s.g.Proof(owner, unknown, Read)
	equal(t, "Proof on an unknown scope", proved, false)
	equal(t, "level on an unknown scope", s.g.DeviceLevel(owner, unknown), None)
	equal(t, "Entitled with an unknown head", s.g.Entitled(owner, root, Write, nil, heads), false)
	equal(t, "Entitled with no head", s.g.Entitled(owner, root, Write, nil, nil), false)
	equal(t, "Entitled with an unknown grant", s.g.Entitled(owner, root, Write, heads[1:], s.g.Heads()), false)
	equal(t, "Clean with an unknown head", s.g.Clean(root, heads), false)
	equal(t, "Clean on an unknown scope", s.g.Clean(unknown, s.g.Heads()), false)
	equal(t, "Why on an unknown scope", s.g.Why(who("olga"), unknown, Read).Allowed, false)
}

// FuzzRecord skips signatures, so that mutants reach the graph. A record has one
// encoding, and the graph accepts it only if the oracle does.
func FuzzRecord(f *testing.F) {
	records := recordsOf(oneOfEach(f).g)
	n := newNaive(records[0])
	for _, r := range records {
		f.Add(r.Bytes())
		n.records[r.ID()] = r
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		r, err := ParseTrusted(raw)
		if err != nil {
			wantError(t, err, ErrMalformed, "")
			return
		}
		d := Draft{
			Kind: r.Kind(), Space: r.field(fieldSpace), Seen: r.Seen(), DeviceRecord: r.DeviceRecord(), Via: r.Via(), Scope: r.Scope(),
			Person: r.Person(), Target: r.Target(), Nonce: r.field(fieldNonce), Level: r.Level(), CanShare: r.CanShare(),
			Overrides: r.Overrides(), Keep: r.Keep(), Owners: r.Owners(), Notice: r.Notice(), Rules: r.Rules(), OverridesPast: r.OverridesPast(),
			Follows: r.Follows(), Trustees: r.Charter().Trustees, Approvals: r.charter().approvals, Lifts: r.Lifts(),
		}
		if d.Notice == nil {
			d.Chain = r.Chain()
		}
		equal(t, "ID after encoding again", must(IDOf(d.Encode(unsigned(r.Signer())))), r.ID())

		g := rebuild(records)
		if g.Add(r) == nil {
			equal(t, "well formed", n.wellFormed(r), true)
			g.LateCuts()
		}
	})
}

// scanAgrees holds the scanner to the general decoder, which defines the encoding.
func scanAgrees(t *testing.T, encoded []byte) {
	var want body
	valid := codec.Unmarshal(encoded, &want) == nil && want.Kind >= KindGenesis && want.Kind <= KindFollow && want.Level <= 5 && want.Need <= MaxTrustees &&
		(want.Lease == 0 || want.Lease.valid()) && encoded[0] < 0xa0+24
	for _, id := range [][]byte{want.Space, want.Signer, want.Device, want.Via, want.Scope, want.Person, want.Target, want.Nonce} {
		valid = valid && (len(id) == 0 || len(id) == idSize && [idSize]byte(id) != [idSize]byte{})
	}
	r := &Record{raw: slices.Concat(encoded, make([]byte, signatureSize))}
	rare, err := r.scan()
	if valid != (err == nil) {
		t.Fatalf("%x: the scanner says %v, and the decoder accepts it: %v", encoded, err, valid)
	}
	if err != nil {
		return
	}
	id := func(f idField) []byte { return optional(r.field(f)) }
	got := body{
		r.kind, id(fieldSpace), id(fieldSigner), id(fieldDevice), id(fieldVia), id(fieldScope), id(fieldPerson), id(fieldTarget),
		id(fieldNonce), r.seen(), r.list(), r.level.code(), r.CanShare(), rare.chain, rare.notice, rare.rules, LeaseSeconds(rare.lease), r.NoHistory(), r.Relay(), r.OverridesPast(),
		rare.owners, rare.trustees, rare.need, rare.approvals, EndDate(rare.until), r.Learner(), rare.among, r.fields&hasHeritable != 0, rare.number, rare.round, rare.basis,
	}
	if !bytes.Equal(codec.Marshal(got), encoded) {
		t.Fatalf("%x was read as %+v", encoded, got)
	}
}

// fullBodies lack only the nonce, the person, the target, the scope and one more field each, since the size of a map of 24 takes a second byte. No kind has so many fields.
func fullBodies() [][]byte {
	id := func(b byte) []byte { return optional(filled(b)) }
	with := func(via []byte, heritable bool) []byte {
		return codec.Marshal(body{KindGrant, id(1), id(2), id(3), via, nil, nil, nil, nil, id(9), id(10), 3, true, []byte{1}, []byte{2}, 300, 90, true, true, true, id(11), id(12), 2, []byte{3}, 1e9, true, id(13), heritable, 0, 0, nil})
	}
	return [][]byte{with(id(4), false), with(nil, true), codec.Marshal(body{Kind: KindRoster, Among: id(13), Number: 2, Round: 300})}
}

func TestScanAgreesWithTheDecoderAfterAnyChangeOfOneByte(t *testing.T) {
	t.Parallel()
	for _, whole := range fullBodies() {
		for i := range whole {
			scanAgrees(t, whole[:i])
			scanAgrees(t, slices.Delete(slices.Clone(whole), i, i+1))
			for b := range 256 {
				scanAgrees(t, slices.Replace(slices.Clone(whole), i, i+1, byte(b)))
				scanAgrees(t, slices.Insert(slices.Clone(whole), i, byte(b)))
			}
		}
	}
}

func FuzzScanAgreesWithTheDecoder(f *testing.F) {
	for _, whole := range fullBodies() {
		f.Add(whole)
	}
	for _, small := range []string{
		"\xa0", "\xa1\x00\x07", "\xa2\x00\x07\x00\x07", "\xa2\x0b\x01\x00\x04", "\xa3\x00\x04\x0b\x01\x0b\x01", "\xa3\x00\x04\x0c\xf5\x0b\x01",
		"\xa2\x00\x07\x01\x40", "\xa2\x00\x07\x09\x40", "\xa2\x00\x07\x0d\x40", "\xa2\x00\x07\x0f\x00", "\xa2\x00\x07\x10\x01",
		"\xa2\x00\x07\x01\x58\x20" + string(make([]byte, idSize)), "\xa1\x00\x19\x01\x04", "\xa2\x00\x04\x0b\x19\x01\x02",
		"\xbb\xff\xff\xff\xff\xff\xff\xff\xff\x00\x07",
	} {
		f.Add([]byte(small))
	}
	f.Fuzz(scanAgrees)
}
