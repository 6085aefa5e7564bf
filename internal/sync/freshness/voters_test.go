package freshness_test

import (
	"testing"

	"harborline/internal/identity"
	"harborline/internal/sync/freshness"
)

// hostsIn returns a host for each bit of a set.
func hostsIn(set int) (hosts []identity.DeviceID) {
	for i := range 8 {
		if set>>i&1 != 0 {
			hosts = append(hosts, identity.DeviceID{byte(i + 1)})
		}
	}
	return hosts
}

// For every way in which up to five hosts can be changing, a side that prevails leaves no
// other side that does: neither among the same voters, nor by any set that a peer could be counting with.
func TestTwoSidesNeverBothPrevail(t *testing.T) {
	const all = 1<<5 - 1
	for steady := 1; steady <= all; steady++ {
		for changing := range all + 1 {
			if changing&steady != 0 {
				continue
			}
			for _, senior := range hostsIn(steady | changing) {
				v := freshness.Voters{Steady: hostsIn(steady), Changing: hostsIn(changing), Senior: senior}
				if !v.Majority(v.All()) {
					t.Fatalf("all of %05b and %05b are no majority", steady, changing)
				}
				for side := range all + 1 {
					if !v.Prevails(hostsIn(side)) {
						continue
					}
					rest := hostsIn(all &^ side)
					for counted := range all + 1 {
						other := freshness.Voters{Steady: hostsIn(steady | counted&changing), Senior: senior}
						if v.Prevails(rest) || other.Prevails(rest) {
							t.Fatalf("steady %05b, changing %05b: both %05b and the rest prevail", steady, changing, side)
						}
					}
				}
			}
		}
	}
}
