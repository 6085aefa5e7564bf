package phrases

import (
	"strings"
	"testing"
)

func TestABlankInARewordedPassageStandsForTheOneNameThatItHasLost(t *testing.T) {
	const start, end = "Mayor Kent paid twice. ", "\nHe declined."
	for _, c := range []struct{ before, between, now, want string }{
		{"Kept by Zofia Nowak, a clerk.", "", "Kept by [...], a clerk.", "zofia nowak"},
		{"Kept by Zofia Nowak, a clerk.", "", "Records came from [...] on Monday.", "zofia nowak"},
		{"Zofia Nowak-Lis kept them.", "", "They came from [...].", "zofia nowak lis; nowak lis"},
		{"On Monday Zofia kept them.", "", "On Monday they came from [...].", "zofia"},
		{"Kept by Zofia for Kent.", "", "They came from [...].", "zofia"},
		{"Kept by Zofia and Jan.", "", "They came from [...].", ""},
		{"Kept by Zofia and Jan.", "Kept by [...] and Jan.", "They came from [...].", "zofia"},
		{"Call 555 0134 now.", "Call [...] now.", "Nobody answers.", "555 0134"},
		{"Kept by Zofia, a clerk.", "Kept by [...], a clerk.", "Zofia has agreed to be named.", ""},
		{"Kept by Zofia, a clerk.", "", "They came from a clerk.", ""},
		{"Invoices were kept by a clerk.", "", "They came from [...].", ""},
		{"Zofia said [...] to Jan.", "", "Somebody has said [...], we hear.", ""},
		{"Kept by Zofia. It is long. So it was.", "", "Kept by a clerk. It is long. Ask [...].", ""},
	} {
		var got []string
		for _, p := range Lost(start+c.before+end, start+c.now+end, start+c.between+end) {
			got = append(got, strings.Join(p.Words, " "))
		}
		if strings.Join(got, "; ") != c.want {
			t.Errorf("from %q to %q went %q, and not %q", c.before, c.now, got, c.want)
		}
	}
}
