package protocol_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/klauspost/compress/flate"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
)

// admissions returns a grant and a device record for each of some people.
func admissions(tb testing.TB, people int) (records []*authority.Record) {
	tb.Helper()
	check := func(err error) {
		if err != nil {
			tb.Fatal(err)
		}
	}
	owner := identity.NewDevice(identity.NewRecovery())
	genesis, err := authority.Genesis(owner, nil, identity.NewSeed())
	check(err)
	g, err := authority.New(genesis)
	check(err)
	for range people {
		_, all, err := g.GrantCard(owner, identity.NewDevice(identity.NewRecovery()).Card(), authority.Terms{Scope: g.Space().Root(), Level: authority.Read})
		check(err)
		for _, r := range all {
			check(g.Add(r))
		}
		records = append(records, all...)
	}
	return records
}

func TestARunOfRecordsArrivesWholeInFewerBytes(t *testing.T) {
	run := admissions(t, 32)
	backwards := slices.Clone(run) // None names the one before it.
	slices.Reverse(backwards)
	for _, list := range [][]*authority.Record{run[:1], run[:15], run[:16], run, backwards, admissions(t, protocol.MaxRecords/2)} {
		frame, size := encode(1, &protocol.Records{List: list}), 0
		_, m, err := protocol.Decode(frame)
		if err != nil {
			t.Fatal(err)
		}
		if !slices.EqualFunc(m.(*protocol.RawRecords).List, list, func(raw []byte, r *authority.Record) bool {
			size += len(raw)
			return bytes.Equal(raw, r.Bytes())
		}) {
			t.Errorf("%d records came back changed", len(list))
		}
		if len(list) == len(run) && len(frame) > size*3/4 {
			t.Errorf("%d bytes of records took %d", size, len(frame))
		}
	}
}

// packedHeader begins a frame of packed records on channel 1.
func packedHeader() []byte { return append(encode(1, &protocol.RawRecords{})[:5], 1) }

func TestBadlyPackedRecordsAreRefused(t *testing.T) {
	pack := func(gaps []byte, list ...[]byte) []byte {
		plain := encode(1, &protocol.RawRecords{List: list})[len(packedHeader()):]
		frame := bytes.NewBuffer(packedHeader())
		if err := flate.StatelessDeflate(frame, append(plain, gaps...), true, nil); err != nil {
			t.Fatal(err)
		}
		return frame.Bytes()
	}
	record := make([]byte, 100)
	good := pack([]byte{0, 100}, record, record)
	if _, _, err := protocol.Decode(good); err != nil {
		t.Fatal(err)
	}
	for name, frame := range map[string][]byte{
		"empty":                  packedHeader(),
		"trailing":               append(bytes.Clone(good), 0),
		"truncated":              good[:len(good)-1],
		"a gap past the end":     pack([]byte{0, 101}, record, record),
		"the ID of no record":    pack([]byte{0, 1}, record[:3], record),
		"too few gaps":           pack(nil, record, record),
		"too many gaps":          pack([]byte{0, 1}, record),
		"too many records":       pack(make([]byte, 2*protocol.MaxRecords), make([][]byte, protocol.MaxRecords+1)...),
		"too much once unpacked": pack(nil, make([]byte, 1<<20)),
	} {
		if _, _, err := protocol.Decode(frame); !errors.Is(err, protocol.ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
