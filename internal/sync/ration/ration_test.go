package ration

import (
	"testing"
	"time"

	"harborline/internal/identity"
)

func TestARationOfRecordsIsOnePersonsAndComesBackInADay(t *testing.T) {
	var b Book
	now, member, other, outsiders := time.Unix(1e9, 0), identity.PersonID{1}, identity.PersonID{2}, identity.PersonID{}
	spendAll := func(person identity.PersonID) (total int) {
		for total <= 2*memberRecordBytes && b.SpendRecords(person, 1<<20, now) {
			total += 1 << 20
		}
		return total
	}
	for day := range 2 {
		if got := [...]int{spendAll(member), spendAll(other), spendAll(outsiders)}; got != [...]int{memberRecordBytes, memberRecordBytes, outsiderRecordBytes} {
			t.Errorf("on day %d two members and the outsiders could send %d", day, got)
		}
		now = now.Add(recordRationEvery)
	}
}

func TestHandOversAreBoundedForEachPersonAndForAll(t *testing.T) {
	var b Book
	for i := range maxAllHandOverBytes / maxHandOverBytes {
		person := identity.PersonID{byte(i + 1)}
		if !b.SpendHandOver(person, maxHandOverBytes) || b.SpendHandOver(person, 1) {
			t.Fatalf("person %d was not stopped just at the limit", i)
		}
	}
	if b.SpendHandOver(identity.PersonID{0xff}, 1) {
		t.Error("a byte past the limit for all was taken")
	}
}
