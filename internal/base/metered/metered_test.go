//go:build unix

package metered

import (
	"net/netip"
	"path/filepath"
	"testing"
)

func TestTheSystemsAnswersAreUnderstood(t *testing.T) {
	for _, c := range []struct {
		system, answer string
		metered        bool
	}{
		{"linux", "GENERAL.METERED:no (guessed)\nGENERAL.METERED:unknown", false},
		{"linux", "GENERAL.METERED:yes (guessed)\nGENERAL.METERED:unknown", true},
		{"darwin", "IsExpensive : FALSE", false},
		{"darwin", "IsExpensive : TRUE", true},
		{"windows", "Unrestricted", false},
		{"windows", "Variable", true},
	} {
		q := question{command: []string{"echo", c.answer}, yes: questions[c.system].yes}
		if q.ask(t.Context()) != c.metered {
			t.Errorf("%s: %q is misread", c.system, c.answer)
		}
	}
}

func TestASystemThatFailsToAnswerCountsAsMeteredUnlessThereIsNobodyToAsk(t *testing.T) {
	q := question{needs: t.TempDir(), command: []string{"false"}, yes: questions["linux"].yes}
	if !q.ask(t.Context()) {
		t.Error("a failure counts as no")
	}
	if q.needs = filepath.Join(q.needs, "absent"); q.ask(t.Context()) {
		t.Error("a machine with no manager of its network counts as metered")
	}
}

func TestAPhonesAddressesAreMetered(t *testing.T) {
	for address, want := range map[string]bool{"172.20.10.3": true, "192.168.43.7": true, "192.168.1.7": false} {
		if tethered([]netip.Addr{netip.MustParseAddr(address)}) != want {
			t.Errorf("%s is misjudged", address)
		}
	}
}
