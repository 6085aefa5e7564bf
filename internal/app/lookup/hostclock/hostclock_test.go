package hostclock

import (
	"testing"
	"time"

	"harborline/internal/sync/replicate"
)

func TestOneOfSeveralHostsCannotCallAClockWrong(t *testing.T) {
	const hour, year = time.Hour, 365 * 24 * time.Hour
	now := time.Now()
	for name, c := range map[string]struct {
		leads []time.Duration
		hosts int
		want  time.Duration
		known bool
	}{
		"all agree":             {[]time.Duration{0, time.Second, -time.Second}, 3, 0, true},
		"one host is wrong":     {[]time.Duration{0, 0, year}, 3, 0, true},
		"this device is slow":   {[]time.Duration{hour, hour, year}, 3, hour, true},
		"this device is fast":   {[]time.Duration{-year, -hour, -hour}, 3, -hour, true},
		"too few are compared":  {[]time.Duration{hour}, 3, 0, false},
		"the compared disagree": {[]time.Duration{0, hour}, 3, 0, true},
		"two of five say so":    {[]time.Duration{hour, hour}, 5, hour, true},
		"the only host says so": {[]time.Duration{hour}, 1, hour, true},
		"there are no hosts":    {nil, 0, 0, true},
	} {
		var compared []replicate.HostClock
		for _, lead := range c.leads {
			compared = append(compared, replicate.HostClock{Earliest: now.Add(lead), Latest: now.Add(lead)})
		}
		if lead, known := leadOf(compared, c.hosts, now, now); lead != c.want || known != c.known {
			t.Errorf("%s: the lead is %v, and known is %t", name, lead, known)
		}
	}
}

func TestAComparisonIsCarriedOnByTheBootClock(t *testing.T) {
	const hour = time.Hour
	at := time.Now().Round(0)
	last := Comparison{At: at, Booted: at.Add(-hour), Boot: "first"}
	for name, c := range map[string]struct {
		now  reading
		lead time.Duration
		sure bool
	}{
		"an hour has passed":      {reading{at.Add(hour), "first", 2 * hour}, 0, true},
		"the clock was set back":  {reading{at.Add(-hour), "first", 2 * hour}, 2 * hour, true},
		"the clock jumped ahead":  {reading{at.Add(5 * hour), "first", 2 * hour}, -4 * hour, false},
		"after a reboot":          {reading{at.Add(hour), "second", time.Minute}, 0, false},
		"a reboot reset the time": {reading{at.Add(-100 * hour), "second", time.Minute}, 100 * hour, false},
	} {
		if lead, sure := last.leadAt(c.now); lead != c.lead || sure != c.sure {
			t.Errorf("%s: the lead is %v, and sure is %t", name, lead, sure)
		}
	}
}
