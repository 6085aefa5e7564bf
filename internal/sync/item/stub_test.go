package item

import (
	"bytes"
	"slices"
	"testing"

	"harborline/internal/authority"
	"harborline/internal/identity"
)

func TestAStubHasItsItemsPlaceAndCanCarryNoKey(t *testing.T) {
	author := identity.NewDevice(identity.NewRecovery())
	address := AddressOf(author.EncryptionKey())
	epoch, err := Sign(author, Body{Kind: Epoch, Stamp: Stamp{Heads: []authority.RecordID{{1}}},
		Sealed: slices.Concat([]byte{PlainEpoch}, make([]byte, commitmentSize), []byte{0, 1}, address[:], []byte("an envelope"))})
	if err != nil {
		t.Fatal(err)
	}
	stub, err := Parse(epoch.AsStub().Raw)
	if err != nil || stub.ID != epoch.ID || stub.Author != epoch.Author || bytes.Contains(stub.Raw, []byte("an envelope")) || stub.Verify() == nil {
		t.Fatalf("the stub is %+v, %v", stub, err)
	}
	marked := slices.Clone(epoch.Raw)
	marked[1] |= stubBit
	if _, err := Parse(marked); err == nil || !epoch.SealedTo(author.EncryptionKey()) {
		t.Error("an epoch with an envelope passes for a stub, which needs no signature")
	}
}
