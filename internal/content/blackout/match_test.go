package blackout

import (
	"image"
	"slices"
	"testing"

	"harborline/internal/content/pdf"
)

// typeset gives each character a place, ten pixels wide, on lines that are twenty apart.
func typeset(text string) (letters []pdf.Letter) {
	at := image.Pt(100, 100)
	for _, r := range text {
		letters = append(letters, pdf.Letter{Text: string(r), Box: image.Rectangle{at, at.Add(image.Pt(8, 12))}})
		if at.X += 10; r == '\n' || r == '\u00ad' {
			at = image.Pt(100, at.Y+20)
		}
	}
	return letters
}

func TestWhatANameCovers(t *testing.T) {
	for _, c := range []struct {
		name, text   string
		mayBeMisread bool
		want         []string
	}{
		{"Jan Novak", "paid JAN  NOVÁK's firm", false, []string{"JAN NOVÁK"}},
		{"Novak", "to jnovak@port.example and the Novaks", false, []string{"jnovak", "Novaks"}},
		{"Novak", "N O V A K signed", false, []string{"N O V A K"}},
		{"Jan Novak", "the order was signed by Jan\nNovak alone", false, []string{"Jan Novak", "Jan Novak"}},
		{"Novak", "the order was signed by No\u00advak alone", false, []string{"No\u00advak", "No\u00advak"}},
		{"555 0142", "call 555-0142 or 5550142", false, []string{"555-0142", "5550142"}},
		{"王伟", "由王伟签署", false, []string{"王伟"}},
		{"Ann", "Ann's annual planning", false, []string{"Ann"}},
		{"Novak", "N0vak and Novk", false, nil},
		{"Novak", "N0vak and Novk and Nowhere", true, []string{"N0vak", "Novk"}},
		{"Novak", "Nova k", true, []string{"Nova k"}},
	} {
		var got []string
		for _, h := range findIn(typeset(c.text), []Name{NewName(c.name)}, c.mayBeMisread) {
			got = append(got, h.text)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%q in %q covers %q, and not %q", c.name, c.text, got, c.want)
		}
	}
}

func TestOneBoxCoversANameWithItsGapAndNoOtherWord(t *testing.T) {
	letters := typeset("by Jan Novak in May")
	hits := findIn(letters, []Name{NewName("jan novak")}, false)
	if len(hits) != 1 {
		t.Fatalf("the boxes are %v", hits)
	}
	for i, l := range letters {
		if isOfName := i >= 3 && i < 12; isOfName && !l.Box.In(hits[0].area) || !isOfName && l.Text != " " && l.Box.Overlaps(hits[0].area) {
			t.Errorf("%q is at %v, and the box at %v", l.Text, l.Box, hits[0].area)
		}
	}
}

func TestAFontIsTrustedOnlyOnceTheScannerHasSeenItsWords(t *testing.T) {
	inFont := func(font, text string) []pdf.Letter {
		letters := typeset(text)
		for i := range letters {
			letters[i].Font = font
		}
		return letters
	}
	body, heading, symbols, nameless := inFont("Body", "paid the invoice "), inFont("Heading", "Mxq Qryxn "), inFont("Symbols", "#$% "), inFont("", "twice ")
	var known fonts
	if known.haveAll(body) {
		t.Error("a font is trusted unseen")
	}
	known.learn(slices.Concat(body, heading, symbols, nameless), []string{"paid", "the", "invoice", "Jan", "Novak", "twice"})
	if !known.haveAll(body) {
		t.Error("the font whose words were seen is not trusted")
	}
	for _, other := range [][]pdf.Letter{heading, symbols, nameless} {
		if known.haveAll(slices.Concat(body, other)) {
			t.Errorf("the font %q is trusted", other[0].Font)
		}
	}
}

func TestThePartsOfANameThatAreSoughtByThemselves(t *testing.T) {
	for name, want := range map[string][]string{
		"Jan van der Berg": {"jan", "berg"}, "zofia nowak": {"zofia", "nowak"}, "J. Novak": {"novak"}, "555 0142": nil, "Novak": nil,
		"Wei Li": {"wei", "li"}, "Peter hansen": {"peter", "hansen"}, "Grace ng": {"grace", "ng"},
		"Omar al-Bashir": {"omar", "albashir", "bashir"}, "Kowalska-Nowak": {"kowalska", "nowak"},
	} {
		var got []string
		for _, part := range PartsOf(name) {
			got = append(got, string(part))
		}
		if !slices.Equal(got, want) {
			t.Errorf("the parts of %q are %q", name, got)
		}
	}
}
