package endtime

import (
	"testing"
	"time"
)

func TestTheEndOfALastDayGoesByThatDay(t *testing.T) {
	midnight := time.Date(2027, 2, 1, 0, 0, 0, 0, time.Local)
	for end, want := range map[time.Time]string{midnight: "2027-01-31 24:00", midnight.Add(18 * time.Hour): "2027-02-01 18:00"} {
		if got := Format(end); got != want {
			t.Errorf("%v is shown as %q", end, got)
		}
	}
}
