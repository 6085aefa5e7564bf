package filetext

import (
	"errors"
	"strings"
	"testing"

	"harborline/tools/slow"
)

func TestRTF(t *testing.T) {
	for file, want := range map[string]Text{
		`{\rtf1{\fonttbl{\f1\fcharset204 Arial;}}a {\f1\'cc\'e8\'f0} \'e9}`: {Words: "a Мир é"},
		`{\rtf1 \u321?\'f3d{\b z}\{\uc2\u-10179xx\u-8704xx}`:                {Words: "Łódz{😀"},
		`{\rtf1 a{\*\generator x}{\pict\bin2 }}}{\*\footnote b}c}`:          {Words: "a b c"},
		`{\rtf1\ansicpg932 \'93\'8c\'8b\'9e}`:                               {Words: "東京"},
		`{\rtf1 cut\bin99999999999999999999 \`:                              {Words: "cut", Gap: Damaged},
	} {
		if got := extract([]byte(file)); got != want {
			t.Errorf("%s reads %+v", file, got)
		}
	}
}

func TestATrailThatLeadsNowhereIsRefused(t *testing.T) {
	const letter = "Message-ID: <1@example.org>\nSubject: \xff\n\nTides"
	for _, trail := range [][]int{{-1}, {1}, {0, 3}} {
		if _, err := Unpack(t.Context(), Place{File: []byte(letter), Trail: trail}); !errors.Is(err, ErrNoPart) {
			t.Errorf("%v: %v", trail, err)
		}
	}
	if view, err := Show(t.Context(), Place{File: []byte(letter)}); err != nil || view.Layout != AsMail {
		t.Errorf("a header that is not UTF-8 gives %+v, %v", view, err)
	}
}

func TestATableThatIsCutShortSaysSo(t *testing.T) {
	const columns = 1 << 10
	full := strings.Repeat(strings.Repeat(",", columns-1)+"\n", maxCells/columns)
	for file, want := range map[string]Gap{full: "", full + "x": TooLarge} {
		view, err := Show(t.Context(), Place{File: []byte(file), Name: "a.CSV"})
		if err != nil || view.Gap != want || len(view.Sheets[0].Rows) != maxCells/columns {
			t.Errorf("the gap is %q, want %q: %v", view.Gap, want, err)
		}
	}
}

func TestAHitOpensAtItsWholeWord(t *testing.T) {
	slow.Test(t)
	const link = "/Annots[<</Subtype/Link/Rect[0 0 9 9]/A<</S/URI/URI(mailto:dahl@example.org)>>>>]"
	pages := pdfOf("", link, "", "", drawn("An iceberg, Bergen"), drawn("Berg"), "BT /F 12 Tf 14 TL 72 700 Td (By Ms Smith-) Tj (Jones) ' ET", drawn("dahl"))
	for seek, want := range map[string]int{"Berg": 2, "Jones": 3, "dahl": 4} {
		if view, err := Show(t.Context(), Place{File: []byte(pages), Seek: seek}); err != nil || view.Page != want {
			t.Errorf("%s is on page %d, want %d: %v", seek, view.Page, want, err)
		}
	}
	if view, err := Show(t.Context(), Place{File: []byte(zipped("iceberg", "Bergen", "b", "Berg")), Seek: "Berg"}); err != nil || !view.Parts[1].Match {
		t.Errorf("the parts are %+v: %v", view.Parts, err)
	}
}
