package protocol_test

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/election"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

func samples(tb testing.TB) []protocol.Message {
	tb.Helper()
	stamp := item.Stamp{Space: authority.SpaceID{1}, Scope: authority.ScopeID{2}, Heads: []authority.RecordID{{3}}}
	it, err := item.Sign(identity.NewDevice(identity.NewRecovery()), item.Body{Stamp: stamp, Kind: item.Epoch, Sealed: []byte("k")})
	if err != nil {
		tb.Fatal(err)
	}
	ids, shelf := []item.ID{{4}, {5}}, protocol.Set{Scope: stamp.Scope, Envelopes: true}
	return []protocol.Message{
		&protocol.Hello{Chain: []byte("chain")}, &protocol.Beat{}, &protocol.Ping{}, &protocol.Pong{},
		&protocol.Open{Space: stamp.Space, Mode: protocol.Full, Standing: protocol.Witness, Summary: protocol.Summary{6}},
		&protocol.Same{Standing: protocol.Ready}, &protocol.Update{Standing: protocol.NoRoom},
		&protocol.Heads{Standing: protocol.Ready, Ask: true, Heads: stamp.Heads, Landmarks: []authority.RecordID{{7}}},
		&protocol.SetMode{Mode: protocol.Standby}, &protocol.Close{}, &protocol.RawRecords{List: [][]byte{{8}, {9, 10}}},
		&protocol.Item{Flags: protocol.Live, Item: it, Payload: []byte("blobs")},
		&protocol.Compare{Set: shelf, Instead: true, Doubts: protocol.Doubts{Sender: 3, Receiver: 4}, Data: []byte("probe")},
		&protocol.Compared{Set: shelf, Ask: true, Outdated: true, Doubts: protocol.Doubts{Sender: 4, Receiver: 3}},
		&protocol.Hint{Scope: stamp.Scope, IDs: ids}, &protocol.Want{MayBeBare: true, IDs: ids},
		&protocol.Confirm{Scope: stamp.Scope, Relay: true, IDs: ids}, &protocol.Receipt{Copies: protocol.Twice, IDs: ids},
		&protocol.WantKeys{Scope: stamp.Scope, Device: it.Author, Again: true, Useless: true, Epochs: ids},
		&protocol.Fetch{Request: 11, Resource: item.ResourceID{12}, Blob: item.BlobID{13}},
		&protocol.Blob{Request: 11, Item: it, Data: []byte("blob")}, &protocol.Absent{Request: 11},
		&protocol.ReadPublic{Request: 14, Resource: item.ResourceID{15}, Have: item.ID{16}, Content: true, Offset: 17},
		&protocol.RawPublic{Request: 14, Proof: []byte("proof"), Blobs: [][]byte{{18}, {19, 20}}},
		&protocol.Lineage{Roster: []byte{21}},
		&protocol.Election{Message: election.Message{Step: election.Promise, After: [32]byte{22}, Round: 5, SignedIn: 4, Proven: true, Hosts: []identity.DeviceID{{23}}, Signature: [64]byte{24}}},
	}
}

func encode(ch protocol.Channel, m protocol.Message) []byte {
	return bytes.Join(protocol.Encode(ch, m), nil)
}

func TestEveryMessageSurvivesTheWire(t *testing.T) {
	for i, m := range samples(t) {
		frame := encode(70000, m)
		ch, got, err := protocol.Decode(frame)
		if err != nil || ch != 70000 || !reflect.DeepEqual(got, m) || int(frame[0]) != typeOf(i) {
			t.Errorf("%T of type %d came back as %+v on channel %d: %v", m, frame[0], got, ch, err)
		}
	}
}

// typeOf pins the type numbers of the samples, in order.
func typeOf(i int) int {
	return []int{1, 2, 3, 4, 5, 6, 8, 7, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 51, 52}[i]
}

func TestBadFramesAreRefused(t *testing.T) {
	want := encode(1, &protocol.Want{IDs: []item.ID{{1}}})
	for name, frame := range map[string][]byte{
		"empty":        nil,
		"unknown type": {127, 0, 0, 0, 0},
		"truncated":    want[:len(want)-1],
		"trailing":     append(encode(1, &protocol.Receipt{}), 0),
		"lying count":  {want[0], 0, 0, 0, 1, 0xff, 0xff},
		"too many IDs": encode(1, &protocol.Want{IDs: make([]item.ID, protocol.MaxIDs+1)}),
		"unknown mode": encode(1, &protocol.SetMode{Mode: protocol.Feed + 1}),
		"long chain":   encode(0, &protocol.Hello{Chain: make([]byte, protocol.MaxChain+1)}),
	} {
		if _, _, err := protocol.Decode(frame); !errors.Is(err, protocol.ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestOnlyWhatCannotBearOnAccessTakesUnknownFields(t *testing.T) {
	var skipping []string
	for _, m := range append(samples(t), &protocol.Renewed{}, &protocol.Check{}, &protocol.Checked{}, &protocol.Voids{}, &protocol.Dismiss{}, &protocol.Clock{}) {
		frame := encode(1, m)
		if _, got, err := protocol.Decode(append(bytes.Clone(frame), 1, 2, 3)); err == nil && bytes.Equal(encode(1, got), frame) {
			skipping = append(skipping, reflect.TypeOf(m).Elem().Name())
		}
	}
	if want := []string{"Beat", "Ping", "Pong", "Hint", "Want"}; !reflect.DeepEqual(skipping, want) {
		t.Errorf("fields are skipped in %v, want %v", skipping, want)
	}
}

func skipsFields(m protocol.Message) bool {
	return slices.Contains(strings.Fields("Beat Ping Pong Hint Want WantBlobs NoBlobs WantPreview WantHistory WantAhead Skip"), reflect.TypeOf(m).Elem().Name())
}

// FuzzDecode checks that no message has two encodings, but that records may be packed and fields at the end skipped.
func FuzzDecode(f *testing.F) {
	for _, m := range samples(f) {
		f.Add(encode(1, m))
	}
	f.Add(encode(1, &protocol.Records{List: admissions(f, 8)}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		ch, m, err := protocol.Decode(frame)
		if _, records := m.(*protocol.RawRecords); err == nil && records && frame[len(packedHeader())-1] == 1 {
			if _, again, err := protocol.Decode(encode(ch, m)); err != nil || !reflect.DeepEqual(again, m) {
				t.Fatalf("%x holds what no plain frame can: %v", frame, err)
			}
		} else if err == nil && !bytes.Equal(encode(ch, m), frame) && (!skipsFields(m) || !bytes.HasPrefix(frame, encode(ch, m))) {
			t.Fatalf("%x encodes again as %x", frame, encode(ch, m))
		}
	})
}
