package identity

import "testing"

func TestNoDeviceCanHideThatItsPersonBeganInABrowser(t *testing.T) {
	code, seed := must(ParseRecovery(NewBrowserRecovery().Marshal())), NewSeed()
	phone := NewDevice(code)
	linked := must(Accept(seed, must(phone.Certify(NewRequest(seed)))))
	if !must(ParseCard(linked.Card().String())).BeganInBrowser() || NewDevice(NewRecovery()).Card().BeganInBrowser() {
		t.Error("a card is wrong about where its person began")
	}
	if _, err := code.Open(nil, must(Seal(linked.Chain().RecoveryKey(), nil, nil))); err != nil {
		t.Errorf("the code does not open what is sealed to the person: %v", err)
	}
	unmarked := phone.Chain().Marshal()
	unmarked[headerSize-1] &^= browserBit
	if _, err := Accept(seed, phone.certify(unmarked, NewRequest(seed))); err == nil {
		t.Error("the phone linked a device without the mark")
	}
}
