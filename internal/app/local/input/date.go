package input

import (
	"time"

	"harborline/internal/authority"
	"harborline/schema"
)

// EndDate checks when access is to end. The zero time is never.
func EndDate(until time.Time) (authority.EndDate, error) {
	switch {
	case until.IsZero():
		return 0, nil
	case !until.After(time.Now()):
		return 0, schema.Errorf(schema.CodeInvalid, "the end date %s has passed", until.Format("2006-01-02 15:04 MST")).
			WithHint("give a later one, and check this device's clock")
	}
	return authority.EndDate(until.Unix()), nil
}
