package identity

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"harborline/internal/base/codec"
)

var (
	ann    = RecoveryFromSeed([32]byte{1})
	laptop = DeviceFromSeed(ann, [32]byte{2})
	phone  = link(laptop, 3)
	tablet = DeviceFromSeed(ann, [32]byte{4})
	other  = DeviceFromSeed(RecoveryFromSeed([32]byte{5}), [32]byte{6})
)

// link goes through the encoded forms, as two devices would.
func link(issuer *Device, secret byte) *Device {
	seed := [32]byte{secret}
	request := must(ParseRequest(NewRequest(seed).String()))
	var certificate Certificate
	if err := codec.Unmarshal(codec.Marshal(must(issuer.Certify(request))), &certificate); err != nil {
		panic(err)
	}
	return must(Accept(seed, certificate))
}

// A change to the derivation would lock everyone out of their recovery files.
func TestKeysArePinned(t *testing.T) {
	got := fmt.Sprintf("%s %s %s", ann.Person(), laptop.ID(), laptop.EncryptionKey())
	want := "f93465861c2be3309a6654e7edde87f516e7e954c9183a44a7d47459940a9735 " +
		"47b089596b9fb217f85d8fe9807e04b80c36f215ce7b181358f4aa3163edf30b " +
		"e8496d722bc3f0df059f95cc1bbe30b5aa78201970cdd8e07b0037c9c735d144"
	if got != want {
		t.Errorf("got %s", got)
	}
}

func TestALinkedDeviceActsForThePerson(t *testing.T) {
	chain := must(ParseChain(phone.Chain().Marshal()))
	if chain.Person() != ann.Person() || chain.RecoveryKey() != ann.EncryptionKey() || chain.EncryptionKey() != phone.EncryptionKey() ||
		!slices.Equal(chain.Devices(), []DeviceID{laptop.ID(), phone.ID()}) || chain.Device() != phone.ID() {
		t.Errorf("wrong chain %x", chain.Marshal())
	}
	if _, err := Accept([32]byte{9}, ann.Certify(NewRequest([32]byte{8}))); err == nil {
		t.Error("a device accepted another's certificate")
	}
	if _, err := phone.Certify(NewRequest([32]byte{2})); err == nil {
		t.Error("a device certified the one above it")
	}
	if _, err := Accept([32]byte{2}, phone.certify(phone.Chain().Marshal(), NewRequest([32]byte{2}))); !errors.Is(err, ErrChain) {
		t.Errorf("a chain with a loop: got %v", err)
	}
}

func TestChainsAreBounded(t *testing.T) {
	device := laptop
	for i := range byte(MaxChainLength - 1) {
		device = link(device, 100+i)
	}
	request := NewRequest([32]byte{99})
	if _, err := device.Certify(request); err == nil {
		t.Error("certified beyond the limit")
	}
	if _, err := Accept([32]byte{99}, device.certify(device.Chain().Marshal(), request)); !errors.Is(err, ErrChain) {
		t.Errorf("got %v", err)
	}
}

func TestEveryByteOfAChainOrNoticeIsSigned(t *testing.T) {
	for name, c := range map[string]struct {
		raw   []byte
		parse func([]byte) error
	}{
		"chain":  {phone.Chain().Marshal(), new(Chain).UnmarshalBinary},
		"notice": {must(ann.Retire(laptop.Chain(), tablet.ID())).Marshal(), new(Retirement).UnmarshalBinary},
	} {
		for i := range c.raw {
			flipped := slices.Clone(c.raw)
			if flipped[i] ^= 1 << (i % 8); c.parse(flipped) == nil {
				t.Fatalf("%s: accepted a change to byte %d", name, i)
			}
		}
	}
}

func TestSignaturesAndSealsKeepToTheirPurpose(t *testing.T) {
	msg := []byte("message")
	sig := laptop.Sign("one", msg)
	if !Verify(laptop.ID(), "one", msg, sig) || Verify(laptop.ID(), "two", msg, sig) || Verify(phone.ID(), "one", msg, sig) {
		t.Error("a signature verifies in the wrong place")
	}
	sealed := must(Seal(laptop.Chain().RecoveryKey(), []byte("one"), msg))
	if got, err := ann.Open([]byte("one"), sealed); err != nil || !bytes.Equal(got, msg) || len(sealed) != len(msg)+SealOverhead {
		t.Errorf("opened as %q, %v", got, err)
	}
	if _, err := ann.Open([]byte("two"), sealed); err == nil {
		t.Error("opened with the wrong info")
	}
	if _, err := laptop.Open([]byte("one"), sealed); err == nil {
		t.Error("opened with the wrong key")
	}
	if _, err := Seal(EncryptionKey{}, nil, msg); err == nil {
		t.Error("sealed to a low-order key")
	}
}

func TestWhoMayRetireADevice(t *testing.T) {
	for _, signer := range []*keys{&ann.keys, &laptop.keys, &phone.keys} {
		notice := must(signer.retire(phone.Chain(), []DeviceID{tablet.ID()}))
		if !notice.Retires(phone.Chain()) || notice.Retires(laptop.Chain()) || !notice.Names(tablet.ID()) || notice.Names(other.ID()) {
			t.Errorf("wrong notice %x", notice.Marshal())
		}
	}
	for _, signer := range []*Device{phone, tablet, other} {
		if _, err := signer.Retire(laptop.Chain()); !errors.Is(err, ErrCannotRetire) {
			t.Errorf("got %v", err)
		}
	}
}

func TestSecretsRoundTripAndStayOutOfLogs(t *testing.T) {
	if got := must(ParseDevice(phone.Marshal())); got.Chain() != phone.Chain() || got.seed != phone.seed {
		t.Error("the device changed")
	}
	windows := "\ufeff" + strings.ReplaceAll(string(ann.Marshal()), "\n", "\r\n")
	if got := must(ParseRecovery([]byte(windows))); got.Person() != ann.Person() {
		t.Error("the person changed")
	}
	if _, err := ParseRecovery(phone.Marshal()); err == nil {
		t.Error("took a device's secret for a recovery file")
	}
	mismatched := codec.Armor(devicePrefix, slices.Concat(phone.seed[:], laptop.Chain().Marshal()))
	if _, err := ParseDevice([]byte(mismatched)); !errors.Is(err, ErrChain) {
		t.Errorf("a secret with another's chain: got %v", err)
	}
	if got, want := fmt.Sprintf("%v %+v", ann, phone), fmt.Sprintf("recovery key of %s device %s", ann.Person(), phone.ID()); got != want {
		t.Errorf("printed as %s", got)
	}
}

func fullCard() Card {
	return Card{ann.Person(), []Chain{tablet.Chain()}, []Retirement{must(ann.Retire(laptop.Chain(), tablet.ID()))}, "127.0.0.1:7400"}
}

func TestValuesEmbedInCBORAndJSON(t *testing.T) {
	type all struct {
		Card         Card
		Chain, Empty Chain
		Notice       Retirement
		Person       PersonID
		Device       DeviceID
		Key          EncryptionKey
	}
	want := all{fullCard(), phone.Chain(), Chain{}, fullCard().Retirements[0], ann.Person(), phone.ID(), phone.EncryptionKey()}
	var fromCBOR, fromJSON all
	err := errors.Join(codec.Unmarshal(codec.Marshal(want), &fromCBOR), json.Unmarshal(must(json.Marshal(want)), &fromJSON))
	if err != nil || !reflect.DeepEqual(fromCBOR, want) || !reflect.DeepEqual(fromJSON, want) {
		t.Errorf("they changed, or: %v", err)
	}
}

func TestBadCardsAreRefused(t *testing.T) {
	person := ann.Person()
	for mentions, text := range map[string]string{
		"should start with":      "ann",
		"cut short":              fullCard().String()[:200],
		"lists another person's": Card{Person: person, Devices: []Chain{other.Chain()}}.String(),
		"retires another":        Card{Person: person, Retirements: []Retirement{must(other.Retire(other.Chain()))}}.String(),
		"more than":              Card{Person: person, Devices: make([]Chain, MaxCardDevices+CardSlack+1)}.String(),
		"host and port":          Card{Person: person, Address: "host\x1b[2J:1"}.String(),
	} {
		if _, err := ParseCard(text); !errors.Is(err, ErrCard) || !strings.Contains(err.Error(), mentions) {
			t.Errorf("got %v, want %q", err, mentions)
		}
	}
}

func TestAnOldCardCannotBringBackARetiredDevice(t *testing.T) {
	old := laptop.Card().Merge(phone.Card())
	for _, merged := range []Card{old.Merge(fullCard()), fullCard().Merge(old), fullCard().Merge(fullCard()), fullCard().Merge(other.Card())} {
		if !reflect.DeepEqual(merged, fullCard()) {
			t.Errorf("merged to %d devices and %d notices", len(merged.Devices), len(merged.Retirements))
		}
	}
}

func TestAStolenDeviceCannotCrowdOutOtherNotices(t *testing.T) {
	flood := Card{Person: ann.Person()}
	for i := range byte(MaxCardRetirements + CardSlack) {
		flood.Retirements = append(flood.Retirements, must(tablet.Retire(tablet.Chain(), DeviceID{i})))
	}
	merged := flood.Merge(Card{Person: ann.Person(), Retirements: []Retirement{must(laptop.Retire(phone.Chain()))}})
	if got := must(ParseCard(merged.String())); !got.Retired(phone.Chain()) || !got.Retired(tablet.Chain()) {
		t.Error("a retirement was lost")
	}
}

// FuzzParsers gives each parser the same bytes, past any checksum. What one
// accepts must encode to those bytes again.
func FuzzParsers(f *testing.F) {
	f.Add(fullCard().Marshal())
	f.Add(phone.Chain().Marshal())
	f.Add(fullCard().Retirements[0].Marshal())
	f.Add(slices.Concat(phone.seed[:], phone.Chain().Marshal()))
	f.Add([]byte(ann.Certify(phone.request()).raw))
	f.Add(phone.request().marshal())
	f.Add(ann.seed[:])
	f.Fuzz(func(t *testing.T, raw []byte) {
		var again [][]byte
		if v, err := UnmarshalCard(raw); err == nil {
			again = append(again, v.Marshal())
		}
		if v, err := ParseChain(raw); err == nil {
			again = append(again, v.Marshal())
		}
		if v, err := ParseRetirement(raw); err == nil {
			again = append(again, v.Marshal())
		}
		if v, err := ParseDevice([]byte(codec.Armor(devicePrefix, raw))); err == nil {
			again = append(again, slices.Concat(v.seed[:], v.Chain().Marshal()))
		}
		if v, err := ParseRecovery([]byte(codec.Armor(recoveryPrefix, raw))); err == nil {
			again = append(again, v.seed[:])
		}
		if v, err := ParseRequest(codec.Armor(requestPrefix, raw)); err == nil {
			again = append(again, v.marshal())
		}
		if v, err := Accept(phone.seed, Certificate{string(raw)}); err == nil {
			again = append(again, v.Chain().Marshal()[:len(v.Chain().Marshal())-signatureSize])
		}
		for _, encoded := range again {
			if !bytes.Equal(encoded, raw) {
				t.Errorf("%x encodes again as %x", raw, encoded)
			}
		}
	})
}
