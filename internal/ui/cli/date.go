package cli

import (
	"errors"
	"strconv"
	"strings"
	"time"
)

// dateArg is a day or a moment, in the user's time zone unless it names another.
type dateArg struct {
	// start and end are the same for a moment. For a day they are its midnight and the next.
	start, end time.Time
}

func (d *dateArg) UnmarshalText(text []byte) error {
	typed := strings.TrimSpace(string(text))
	if day, err := time.ParseInLocation(time.DateOnly, typed, time.Local); err == nil {
		if *d = (dateArg{day, day.AddDate(0, 0, 1)}); d.end.Year() > 9999 { // JSON has no later year
			return errors.New(strconv.Quote(typed) + " is too far off; for no end, leave the date out")
		}
		return nil
	}
	for _, layout := range []string{time.RFC3339, time.DateTime, "2006-01-02 15:04", "2006-01-02T15:04"} {
		if moment, err := time.ParseInLocation(layout, typed, time.Local); err == nil {
			*d = dateArg{moment, moment}
			return nil
		}
	}
	return errors.New(strconv.Quote(typed) + ` is not a date; write the year first, as in 2030-03-31 or "2030-03-31 18:00"`)
}
