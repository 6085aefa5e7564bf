package lazyre

import "testing"

// Otherwise a mistyped pattern that no test uses would reach a user.
func TestAMalformedPatternFailsEveryTestOfItsPackage(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("it was not compiled")
		}
	}()
	New("(")
}
