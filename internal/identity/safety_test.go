package identity_test

import (
	"testing"

	"harborline/internal/identity"
)

func TestSafetyCode(t *testing.T) {
	const want = "73886 93267 89619 04049 82518 75951" // from Python's hashlib
	a, b := identity.PersonID{1}, identity.PersonID{2}
	if got := identity.SafetyCode(b, a); got != want || identity.SafetyCode(a, b) != want {
		t.Fatalf("the code is %s", got)
	}
	if identity.SafetyCode(a, identity.PersonID{3}) == want {
		t.Fatal("another person has the same code")
	}
}
