package cli

import (
	"testing"

	"harborline/client"
)

func TestRenewingAwaitsNoHostlessSpaceThatIsHere(t *testing.T) {
	found := client.Recovered{Spaces: []client.RecoveredSpace{{Space: "solo"}}}
	for name, c := range map[string]struct {
		held client.Space
		done bool
	}{
		"here":       {client.Space{Space: "solo", Level: client.Admin}, true},
		"kept off":   {client.Space{Space: "solo", Level: client.None}, false},
		"with hosts": {client.Space{Space: "solo", Level: client.Admin, Hosts: []string{"host"}}, false},
		"another":    {client.Space{Space: "news", Level: client.Admin}, false},
	} {
		if got := allArrived(stillToArrive(found, []client.Space{c.held})); got != c.done {
			t.Errorf("%s: done is %v", name, got)
		}
	}
}
