package nearby

import (
	"net/netip"
	"testing"
	"time"

	"harborline/internal/net/beacon"
)

func TestARecordedBeaconIsNotBelieved(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	call := func(age time.Duration) beacon.Call {
		return beacon.Call{Sent: now.Add(-age), At: netip.MustParseAddrPort("10.0.0.2:50000")}
	}
	for _, age := range []time.Duration{clockTolerance + time.Second, -clockTolerance - time.Second} {
		if got := (sighting{}).after(call(age), now); len(got.addresses) > 0 || !got.wrongClock {
			t.Errorf("one that is %v old gives %+v", age, got)
		}
	}
	seen := sighting{}.after(call(time.Second), now)
	if len(seen.addresses) != 1 {
		t.Fatalf("a fresh one gives %+v", seen)
	}
	for _, age := range []time.Duration{time.Second, time.Minute, time.Hour} {
		if got := seen.after(call(age), now.Add(time.Minute)); !got.heard.Equal(now) || got.wrongClock {
			t.Errorf("a replay that is %v old gives %+v", age, got)
		}
	}
}
