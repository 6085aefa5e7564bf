package identity

import (
	"slices"
	"testing"
)

func TestAConfinedDeviceCannotWidenItsChain(t *testing.T) {
	laptop, seed, chosen := NewDevice(NewRecovery()), NewSeed(), []byte("chosen")
	phone := must(Accept(seed, must(laptop.Confine(NewRequest(seed), [][]byte{chosen}))))
	chain := must(ParseDevice(phone.Marshal())).Chain()
	if !chain.MayEnter(chosen) || chain.MayEnter([]byte("other")) || !slices.Equal(chain.Devices(), []DeviceID{laptop.ID(), phone.ID()}) {
		t.Fatal("the chain is not what was certified")
	}
	bare, _ := splitPasses(chain.Marshal())
	swapped := chain.Marshal()
	copy(swapped[len(bare):], pass(phone.ID(), []byte("other")))
	for _, raw := range [][]byte{bare, swapped} {
		certificates, ending := splitPasses(raw) // The phone can countersign whatever it likes.
		if _, err := Accept(seed, Certificate{string(certificates[:len(certificates)-signatureSize]) + string(ending)}); err == nil {
			t.Error("a phone changed its passes")
		}
	}
	other := NewSeed()
	_, ending := splitPasses(chain.Marshal())
	for _, certificate := range []Certificate{phone.certify(bare, NewRequest(other)), phone.certify(bare, NewRequest(other), ending...), phone.certify(chain.Marshal(), NewRequest(other))} {
		if _, err := Accept(other, certificate); err == nil {
			t.Error("a phone linked a device")
		}
	}
	for count, want := range map[int]bool{0: false, MaxPasses: true, MaxPasses + 1: false} {
		certificate, err := laptop.Confine(NewRequest(seed), slices.Repeat([][]byte{chosen}, count))
		if (err == nil) != want || want && must(Accept(seed, certificate)).Chain().Len() != 2 {
			t.Errorf("%d spaces: %v", count, err)
		}
	}
}
