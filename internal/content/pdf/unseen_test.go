package pdf

import (
	"fmt"
	"testing"

	"harborline/tools/slow"
)

// onePage has the commands given, and a form X that draws the name. PDFium finds the objects without a table.
func onePage(commands, keys string) []byte {
	stream := func(keys, data string) string {
		return fmt.Sprintf("<<%s/Length %d>>\nstream\n%s\nendstream", keys, len(data), data)
	}
	const form = "/Subtype/Form/Resources<</Font<</F 4 0 R>>>>/BBox"
	file := []byte("%PDF-1.6\n")
	for i, object := range []string{
		"<</Type/Catalog/Pages 2 0 R>>", "<</Type/Pages/Count 1/Kids[3 0 R]>>",
		"<</Type/Page/Parent 2 0 R/MediaBox[0 0 612 792]/Contents 5 0 R" + keys +
			"/Resources<</Font<</F 4 0 R>>/XObject<</X 6 0 R>>/ExtGState<</Marker<</BM/Multiply>>>>>>>>",
		"<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>", stream("", commands),
		stream(form+"[0 0 612 792]", name), stream(form+"[198 695 290 713]", box+label),
	} {
		file = fmt.Appendf(file, "%d 0 obj\n%s\nendobj\n", i+1, object)
	}
	return append(file, "trailer<</Root 1 0 R>>\n%%EOF\n"...)
}

const (
	name  = "0 g BT /F 12 Tf 202 700 Td (Source Surname) Tj ET "
	box   = "0 g 198 695 92 18 re f "
	label = "1 g BT /F 12 Tf 209 700 Td (REDACTED) Tj ET "
)

func hatching(step int) string {
	var commands []byte
	for x := 180; x < 290; x += step {
		commands = fmt.Appendf(commands, "%d 695 m %d 713 l %[2]d 695 m %[1]d 713 l S ", x, x+18)
	}
	return string(commands)
}

func TestAWordIsHiddenWhateverCoversIt(t *testing.T) {
	slow.Test(t)
	const both = "Source Surname"
	for title, c := range map[string]struct{ commands, keys, want string }{
		"a plain box":           {name + box, "", both},
		"a labelled box":        {name + box + label, "", both},
		"a box full of letters": {name + box + "1 g BT /F 16 Tf -3 Tc 198 698 Td (XXXXXXXXXXXX) Tj ET", "", both},
		"other words on white":  {name + "1 g 198 695 92 18 re f 0 g BT /F 12 Tf 202 700 Td (a port employee) Tj ET", "", both},
		"a hatched box":         {name + box + "0.5 G 0.5 w " + hatching(9), "", both},
		"a scribble":            {name + "0 G 1.2 w " + hatching(3), "", both},
		"a name in a form":      {"/X Do " + box + label, "", both},
		"a labelled stamp":      {name, "/Annots[<</Subtype/Stamp/F 4/Rect[198 695 290 713]/AP<</N 7 0 R>>>>]", both},
		"a box that is too low": {name + "198 695 92 12 re f", "", both},
		"a part of an address":  {"BT /F 12 Tf 202 700 Td (ab@harbour.example.org) Tj ET 200 695 15 18 re f", "", "ab@harbour.example.org"},
		"no ink, over a mesh":   {"0 G 0.5 w " + hatching(6) + "3 Tr " + name, "", both},

		"nothing":          {name, "", ""},
		"a line below":     {name + "202 698.5 85 0.6 re f", "", ""},
		"a line through":   {name + "202 703 85 0.6 re f", "", ""},
		"a marker":         {name + "/Marker gs 1 1 0 rg 198 695 92 18 re f", "", ""},
		"white on black":   {box + label, "", ""},
		"drawing it twice": {name + name, "", ""},
		"a watermark":      {"0.8 g BT /F 90 Tf 150 670 Td (DRAFT) Tj ET " + name, "", ""},
	} {
		t.Run(title, func(t *testing.T) {
			file, err := Open(onePage(c.commands, c.keys))
			if err != nil {
				t.Fatal(err)
			}
			defer file.Close()
			if got, err := file.Look(t.Context(), 0); err != nil || got.Hidden != c.want {
				t.Errorf("got %q, %v; want %q", got.Hidden, err, c.want)
			}
		})
	}
}
