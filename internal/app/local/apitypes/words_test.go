package apitypes

import (
	"strings"
	"testing"
	"time"

	"harborline/internal/authority"
)

func TestAnExplanationGivesALastDayAsThatDay(t *testing.T) {
	end := authority.EndDate(time.Date(2027, 4, 1, 0, 0, 0, 0, time.Local).Unix())
	if got := Words(nil).Date(end); !strings.HasPrefix(got, "2027-03-31 24:00 ") {
		t.Errorf("the end of 31 March is given as %q", got)
	}
}
