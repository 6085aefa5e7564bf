package metadata

import (
	"cmp"
	"encoding/hex"
	"regexp"
	"slices"
	"strings"
)

// Words can be on a page and still not be seen: white, blacked out, or tiny. What lies behind them in an office file
// takes a layout to tell, so all that could be so are reported.

var (
	lightColours = setOf(`white background1 light1 bg1 lt1 window`)
	darkColours  = setOf(`black text1 dark1 tx1 dk1 windowText`)
	// These match a size under three points: in half points, in hundredths, and as OpenDocument writes it.
	tinyHalves, tinyHundredths, tinyPoints = regexp.MustCompile(`^[0-5]$`), regexp.MustCompile(`^[12]?\d?\d$`), regexp.MustCompile(`^[0-2](\.\d+)?pt$`)
)

// shade returns how light a colour is, from 0 to 255, or a middle grey if it is none.
func shade(colour string) int {
	rgb, err := hex.DecodeString(strings.TrimPrefix(colour, "#"))
	switch {
	case lightColours[colour]:
		return 255
	case darkColours[colour]:
		return 0
	case err != nil || len(rgb) < 3:
		return 128
	}
	rgb = rgb[len(rgb)-3:]
	return (3*int(rgb[0]) + 6*int(rgb[1]) + int(rgb[2])) / 10
}

func isLight(colours ...string) bool {
	return slices.ContainsFunc(colours, func(colour string) bool { return shade(colour) > 235 })
}

func isDark(colours ...string) bool {
	return slices.ContainsFunc(colours, func(colour string) bool { return shade(colour) < 40 })
}

// makesFaint reports whether an element gives text a look that may hide it.
func makesFaint(e *element) bool {
	switch e.Name.Local {
	case "color":
		return isLight(e.attr("val"), e.attr("themeColor"), e.attr("rgb")) || e.attr("theme") == "0" && e.attr("tint") == "" || e.attr("indexed") == "9"
	case "highlight", "shd", "fgColor":
		return isDark(e.attr("val"), e.attr("fill"), e.attr("rgb")) || e.attr("val") == "solid" || e.attr("theme") == "1" && e.attr("tint") == ""
	case "sz":
		return e.Name.Space != "" && tinyHalves.MatchString(e.attr("val"))
	case "rPr":
		return tinyHundredths.MatchString(e.attr("sz"))
	case "noFill":
		return e.parent.is("rPr", "textFill")
	case "srgbClr", "schemeClr", "prstClr", "sysClr":
		return e.parent.is("highlight") && isDark(e.attr("val")) || e.parent.is("solidFill") && e.parent.parent.is("rPr", "textFill") && isLight(e.attr("val"))
	case "text-properties", "paragraph-properties", "table-cell-properties":
		return isLight(e.attr("color")) || isDark(e.attr("background-color")) || tinyPoints.MatchString(e.attr("font-size")) ||
			e.attr("color") != "" && e.attr("color") == e.attr("background-color")
	}
	return false
}

// faintness follows which text of an office file has such a look, of its own or by a style.
type faintness struct {
	elements map[*element]bool
	// styles are those with such a look of their own, and parents what each is based on.
	styles  map[string]bool
	parents map[string]string
	// colour is the latest that was given to text.
	colour string
}

func styleName(style *element) string { return cmp.Or(style.attr("styleId"), style.attr("name")) }

// faintnessOf reads the styles of a file.
func (p part) faintnessOf(members []member) faintness {
	f := faintness{elements: map[*element]bool{}, styles: map[string]bool{}, parents: map[string]string{}}
	for _, m := range members {
		if !strings.HasSuffix(m.Name, "styles.xml") && !strings.HasSuffix(m.Name, "content.xml") {
			continue
		}
		scan(m.content, func(e *element) {
			switch style := e.within("style"); {
			case e.is("style"):
				f.parents[styleName(e)] = e.attr("parent-style-name")
			case e.is("basedOn") && style != nil:
				f.parents[styleName(style)] = e.attr("val")
			case !makesFaint(e):
			case style != nil:
				f.styles[styleName(style)] = true
			case e.within("fonts", "fills") != nil:
				p.add(Hidden, "", "cells with white text or a black ground, whose words may not show")
			}
		})
	}
	return f
}

func (f *faintness) hasFaintStyle(name string) bool {
	for depth := 0; name != "" && depth < maxXMLDepth; name, depth = f.parents[name], depth+1 {
		if f.styles[name] {
			return true
		}
	}
	return false
}

// hides takes the elements of a part in order, and reports whether the text directly inside one may not show.
func (f *faintness) hides(e *element) bool {
	if e.is("color", "rPr") {
		f.colour = e.attr("val")
	}
	switch holder := e.within("r", "pPr", "p", "tc"); {
	case f.hasFaintStyle(e.attr("style-name")):
		f.elements[e] = true
	case holder == nil || holder.is("pPr") && e.within("rPr") != nil: // That is the look of a paragraph's mark.
	case makesFaint(e), e.is("rStyle", "pStyle") && f.hasFaintStyle(e.attr("val")), e.is("shd") && f.colour != "auto" && f.colour != "" && e.attr("fill") == f.colour:
		f.elements[e.within("r", "p", "tc")] = true
	}
	for ; e != nil && len(f.elements) > 0; e = e.parent {
		if f.elements[e] {
			return true
		}
	}
	return false
}
