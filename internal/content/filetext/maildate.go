package filetext

import (
	"cmp"
	"strings"
	"time"

	"harborline/internal/base/lazyre"
)

var (
	// dateNoise matches a comment, the day of the week and punctuation, and clock the time of day with its zone.
	dateNoise = lazyre.New(`\([^)]*\)|\b(MON|TUE|WED|THU|FRI|SAT|SUN)[A-Z]*|\bAT\b|,`)
	clock     = lazyre.New(`(?:\b|T)(\d\d?:\d\d)(:\d\d)?(?:\.\d+)? ?([AP]M\b)? ?(?:(?:GMT|UTC)?([-+]\d\d):?(\d\d)?\b(?: [A-Z]+$)?|([A-Z]+)\b)?`)
	// dayLayouts leave out those in which the day and the month can be mistaken for each other.
	dayLayouts = []string{"2 Jan 2006", "2 Jan 06", "2 January 2006", "Jan 2 2006", "January 2 2006", "2-Jan-2006", "2-Jan-06", "2006-1-2", "2006/1/2", "2.1.2006"}
	// zones are RFC 5322's, and others with only one meaning. A time with none is taken as UTC.
	zones = map[string]string{
		"": "+00", "Z": "+00", "UT": "+00", "UTC": "+00", "GMT": "+00", "EST": "-05", "EDT": "-04", "CST": "-06", "CDT": "-05", "MST": "-07", "MDT": "-06", "PST": "-08", "PDT": "-07",
		"WET": "+00", "WEST": "+01", "CET": "+01", "MET": "+01", "CEST": "+02", "MEST": "+02", "EET": "+02", "EEST": "+03", "JST": "+09", "KST": "+09",
	}
)

// dateOf reads a Date header. [net/mail] reads fewer forms, and takes a zone's name to mean UTC unless it is the device's own.
// If only the zone is unknown, it returns the time in UTC with the doubt.
func dateOf(header string) (date time.Time, doubt error) {
	if header == "" {
		return date, nil
	}
	text := strings.Join(strings.Fields(dateNoise.ReplaceAllString(strings.ToUpper(header), " ")), " ")
	if !clock.MatchString(text) {
		text += " 0:00"
	}
	at, layout := clock.FindStringSubmatch(text), " 15:04:05 -0700"
	if at[3] != "" {
		layout = " 3:04:05PM -0700"
	}
	zone := cmp.Or(at[4], zones[at[6]])
	if zone == "" {
		zone, doubt = zones[""], gapError(Damaged)
	}
	text = strings.Join(strings.Fields(strings.Replace(text, at[0], " ", 1)), " ") + " " + at[1] + cmp.Or(at[2], ":00") + at[3] + " " + zone + cmp.Or(at[5], "00")
	for _, day := range dayLayouts {
		if date, err := time.Parse(day+layout, text); err == nil && isDate(date) {
			return date, doubt
		}
	}
	return date, gapError(Damaged)
}

// isDate reports whether JSON can carry a time.
func isDate(t time.Time) bool { return t.UTC().Year() >= 1 && t.UTC().Year() <= 9999 }
