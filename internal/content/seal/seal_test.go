package seal

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"harborline/internal/identity"
)

var desk = Domain{Purpose: ForEpoch, Space: [32]byte{1}, Scope: [32]byte{2}}

func newDevice() *identity.Device { return identity.NewDevice(identity.NewRecovery()) }

func TestPaddingIsModestAndCoarse(t *testing.T) {
	sizes := map[int]bool{}
	for n := 1; n <= 1<<20; n++ {
		p := Padded(n)
		if p < n || p > n+max(padUnit, n/16) {
			t.Fatalf("%d bytes are padded to %d", n, p)
		}
		sizes[p] = true
	}
	if len(sizes) > 256 {
		t.Errorf("a host can tell %d sizes apart", len(sizes))
	}
}

func TestBlobOpensOnlyIntactAndWithItsKey(t *testing.T) {
	plain := []byte("the minister knew in March")
	blob, key := AppendBlob(nil, plain, Padded(len(plain)))
	again, _ := AppendBlob(nil, plain, Padded(len(plain)))
	if bytes.Equal(blob, again) || bytes.Contains(blob, plain[:8]) || len(blob) != BlobSize(len(plain)) {
		t.Fatalf("blob %x shows its content or has the wrong size", blob)
	}
	if got, err := OpenBlob([]byte(">"), key, blob); err != nil || string(bytes.TrimRight(got, "\x00")) != ">"+string(plain) {
		t.Fatalf("got %q, %v", got, err)
	}
	if _, err := OpenBlob(nil, NewKey(), blob); !errors.Is(err, ErrInvalid) {
		t.Errorf("another key: %v", err)
	}
	if _, err := OpenBlob(nil, key, blob[:len(blob)-1]); !errors.Is(err, ErrInvalid) {
		t.Errorf("a blob cut short: %v", err)
	}
	blob[3] ^= 1
	if _, err := OpenBlob(nil, key, blob); !errors.Is(err, ErrInvalid) {
		t.Errorf("a flipped bit: %v", err)
	}
}

func TestMessagesKeepTheirBytesAndContext(t *testing.T) {
	s := desk.NewSecret()
	for _, message := range []string{"", "\x00\x00", "\x80", "\xc3\x80\x00", strings.Repeat("x", 63), strings.Repeat("x", 64)} {
		sealed := s.Seal([]byte("a"), []byte(message))
		if got, err := s.Open([]byte("a"), sealed); err != nil || string(got) != message {
			t.Errorf("%q came back as %q, %v", message, got, err)
		}
		if _, err := s.Open([]byte("b"), sealed); err == nil {
			t.Errorf("%q opened in another context", message)
		}
	}
}

func TestEpochOpensForItsRecipientsAndLeadsBack(t *testing.T) {
	recovery := identity.NewRecovery()
	reader, stranger := identity.NewDevice(recovery), newDevice()
	old, current := desk.NewSecret(), desk.NewSecret()
	unusable := identity.EncryptionKey{}
	raw := current.Epoch([]*Secret{old}, []identity.EncryptionKey{unusable, reader.EncryptionKey(), recovery.EncryptionKey()})
	epoch, err := ParseEpoch(raw, 1)
	if err != nil {
		t.Fatal(err)
	}
	for _, me := range []Recipient{reader, recovery} {
		got, err := epoch.Open(desk, me)
		if err != nil || *got != *current {
			t.Fatalf("inline envelope: %v", err)
		}
		if got, err = desk.OpenLink(old.Commitment(), epoch.Links[0], got); err != nil || *got != *old {
			t.Fatalf("link: %v", err)
		}
	}
	if _, err := epoch.Open(desk, stranger); err == nil {
		t.Error("a stranger opened the epoch")
	}
	if _, err := desk.OpenLink(current.Commitment(), epoch.Links[0], current); err == nil {
		t.Error("a link opened as another epoch's")
	}
}

func TestEnvelopeHoldsOnlyTheCommittedKeyOfItsScope(t *testing.T) {
	reader, secret := newDevice(), desk.NewSecret()
	envelope, err := secret.Envelope(reader.EncryptionKey())
	if err != nil || len(envelope) != EnvelopeSize {
		t.Fatalf("%d bytes, %v", len(envelope), err)
	}
	elsewhere := desk
	elsewhere.Scope[0]++
	if _, err := elsewhere.OpenEnvelope(secret.Commitment(), envelope, reader); err == nil {
		t.Error("an envelope copied to another scope opened")
	}
	liar := &Secret{key: NewKey(), commitment: secret.Commitment()}
	forged, _ := liar.Envelope(reader.EncryptionKey())
	if _, err := desk.OpenEnvelope(secret.Commitment(), forged, reader); err == nil {
		t.Error("an envelope with another key was accepted")
	}
}

func TestNoteIsBoundToItsAuthorAndLimited(t *testing.T) {
	s, author := desk.NewSecret(), identity.DeviceID{1}
	note := Note{Topic: strings.Repeat("t", MaxTopic), Time: 7, Value: make([]byte, MaxNoteValue)}
	sealed, err := s.SealNote(author, note)
	if err != nil || len(sealed) > 4<<10 {
		t.Fatalf("the largest note takes %d bytes, %v", len(sealed), err)
	}
	if got, err := s.OpenNote(author, sealed); err != nil || got.Topic != note.Topic || got.Time != 7 || !bytes.Equal(got.Value, note.Value) {
		t.Fatalf("got %v", err)
	}
	if _, err := s.OpenNote(identity.DeviceID{2}, sealed); err == nil {
		t.Error("a note opened as another author's")
	}
	for _, bad := range []Note{{}, {Topic: "\xff"}, {Topic: note.Topic + "t"}, {Topic: "t", Value: make([]byte, MaxNoteValue+1)}} {
		if _, err := s.SealNote(author, bad); err == nil {
			t.Errorf("sealed a note with topic %q and %d bytes", bad.Topic, len(bad.Value))
		}
	}
}

func FuzzParseEpoch(f *testing.F) {
	me := newDevice()
	f.Add(desk.NewSecret().Epoch([]*Secret{desk.NewSecret()}, []identity.EncryptionKey{me.EncryptionKey()}), uint8(1))
	f.Fuzz(func(t *testing.T, raw []byte, parents uint8) {
		epoch, err := ParseEpoch(raw, int(parents))
		if err != nil {
			return
		}
		again := []byte{epochFormat}
		for _, link := range epoch.Links {
			again = append(again, link...)
		}
		if !bytes.Equal(epoch.Append(again), raw) {
			t.Fatal("the epoch has two encodings")
		}
		if s, err := epoch.Open(desk, me); err == nil && s.Commitment() != epoch.Commitment {
			t.Fatal("opened a key that the epoch does not commit to")
		}
	})
}

func FuzzOpenNote(f *testing.F) {
	s, author := desk.NewSecret(), identity.DeviceID{1}
	f.Add([]byte("\x00\x00\x00\x00\x00\x00\x00\x01\x04nameDesk"))
	f.Fuzz(func(t *testing.T, plain []byte) {
		if note, err := s.OpenNote(author, s.Seal(noteContext(author), plain)); err == nil && note.Check() != nil {
			t.Fatalf("accepted %+v", note)
		}
	})
}
