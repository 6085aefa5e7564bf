package metadata

import (
	"cmp"
	"slices"
	"strings"

	"harborline/internal/base/lazyre"
)

// Words can be on a page and still not be seen: white, blacked out, tiny, or in the colour of their ground. What lies
// behind them in an office file takes a layout to tell, so all that could be so are reported.

// These match a size under three points: in half points, in hundredths, and in points.
var tinyHalves, tinyHundredths, tinyPoints = lazyre.New(`^[0-5]$`), lazyre.New(`^[12]?\d?\d$`), lazyre.New(`^[0-2](\.\d+)?(pt)?$`)

// look is what some formatting does to text.
type look struct {
	// vanishes is set if the text is tiny or has no ink.
	vanishes      bool
	inks, grounds []colour
}

// under returns the look that results if a nearer one is applied too.
func (l look) under(nearer look) look {
	if len(nearer.inks) > 0 {
		l.inks = nearer.inks
	}
	for _, ground := range nearer.grounds {
		if !slices.Contains(l.grounds, ground) {
			l.grounds = append(slices.Clip(l.grounds), ground)
		}
	}
	l.vanishes = l.vanishes || nearer.vanishes
	return l
}

func (l look) mayHide() bool {
	return l.vanishes || slices.ContainsFunc(l.inks, colour.isLight) || slices.ContainsFunc(l.grounds, colour.isDark) || anyAlike(l.inks, l.grounds) ||
		len(l.inks) == 0 && slices.ContainsFunc(l.grounds, black.isLike)
}

// lookOf returns what one element of formatting does.
func (p palette) lookOf(e *element) look {
	switch value := e.attr("val"); e.Name.Local {
	case "color":
		if e.parent.is("rPr", "font") {
			return look{inks: append(p.colours(value, e.attr("themeColor")), p.ofCell(e)...)}
		}
	case "highlight", "background":
		return look{grounds: p.colours(value, e.attr("color"))}
	case "shd":
		return look{vanishes: value == "solid", grounds: p.colours(e.attr("fill"))}
	case "fgColor", "bgColor":
		if e.is("fgColor") && e.parent.attr("patternType") != "none" || e.within("dxf") != nil {
			return look{grounds: p.ofCell(e)}
		}
	case "sz":
		return look{vanishes: tinyPoints.MatchString(value) || e.Name.Space != "" && tinyHalves.MatchString(value)}
	case "rPr":
		return look{vanishes: tinyHundredths.MatchString(e.attr("sz"))}
	case "noFill":
		return look{vanishes: e.parent.is("rPr", "textFill")}
	case "srgbClr", "schemeClr", "prstClr", "sysClr":
		if filled := e.parent.parent; e.parent.is("highlight") || filled.is("spPr", "tcPr", "bgPr") {
			return look{grounds: p.colours(value)}
		} else if filled.is("rPr", "textFill") {
			return look{inks: p.colours(value)}
		}
	case "text-properties", "paragraph-properties", "table-cell-properties", "table-row-properties", "table-properties", "section-properties",
		"graphic-properties", "drawing-page-properties", "page-layout-properties":
		l := look{tinyPoints.MatchString(e.attr("font-size")), p.colours(e.attr("color")), p.colours(e.attr("background-color"))}
		if e.attr("fill") != "none" {
			l.grounds = append(l.grounds, p.colours(e.attr("fill-color"))...)
		}
		return l
	}
	return look{}
}

// faintness follows the look of each text of an office file, of its own or by a style.
type faintness struct {
	palette
	elements map[*element]look
	// styles has their own looks, and parents what each is based on.
	styles  map[string]look
	parents map[string]string
	// pages has the grounds of whole pages, and parts those that each part uses anywhere.
	pages look
	parts map[string]look
}

func styleName(style *element) string { return cmp.Or(style.attr("styleId"), style.attr("name")) }

// faintnessOf reads the styles and the grounds of a file.
func (p part) faintnessOf(members []member, isBody func(name string) bool) faintness {
	f := faintness{palette: paletteOf(members), elements: map[*element]look{}, styles: map[string]look{}, parents: map[string]string{}, parts: map[string]look{}}
	for _, m := range members {
		if !strings.HasSuffix(m.Name, "styles.xml") && !strings.HasSuffix(m.Name, "content.xml") {
			continue
		}
		scan(m.content, func(e *element) {
			switch style := e.within("style"); {
			case e.is("style"):
				f.parents[styleName(e)] = e.attr("parent-style-name")
			case style != nil && e.is("basedOn"):
				f.parents[styleName(style)] = e.attr("val")
			case style != nil:
				f.styles[styleName(style)] = f.styles[styleName(style)].under(f.lookOf(e))
			}
		})
	}
	for _, m := range members {
		if m.Name == "xl/styles.xml" {
			f.parts[sharedStrings] = p.reportCellLooks(m.content, f.palette)
		} else if isBody(m.Name) && !strings.HasPrefix(m.Name, "xl/") {
			scan(m.content, func(e *element) {
				grounds := look{grounds: f.given(e).grounds}
				if f.parts[m.Name] = f.parts[m.Name].under(grounds); e.within("background", "bg", "page-layout-properties", "drawing-page-properties") != nil {
					f.pages = f.pages.under(grounds)
				}
				if f.ofStyle(e.attr("apply-style-name") + e.attr("default-cell-style-name")).mayHide() {
					p.add(Hidden, "", faintCells)
				}
			})
		}
	}
	return f
}

func (f *faintness) ofStyle(name string) (l look) {
	for depth := 0; name != "" && depth < maxXMLDepth; name, depth = f.parents[name], depth+1 {
		l = f.styles[name].under(l)
	}
	return l
}

// given returns the look that an element gives, by itself or by naming a style.
func (f *faintness) given(e *element) look {
	if e.is("rStyle", "pStyle") {
		return f.ofStyle(e.attr("val"))
	}
	return f.ofStyle(e.attr("style-name")).under(f.lookOf(e))
}

// hides takes the elements of a part in order, and reports whether the text directly inside one may not show.
func (f *faintness) hides(member string, e *element) bool {
	holder := e
	if e.attr("style-name") == "" {
		holder = e.within("r", "p", "tc", "tbl", "sp", "wsp")
	}
	isOfMark := e.within("pPr") != nil && e.within("rPr") != nil // That is the look of a paragraph's mark.
	if given := f.given(e); holder != nil && !isOfMark && (given.vanishes || len(given.inks)+len(given.grounds) > 0) {
		f.elements[holder] = f.elements[holder].under(given)
	}
	var l look
	for ; e != nil; e = e.parent {
		l = f.elements[e].under(l)
	}
	return f.pages.under(l).mayHide() || len(l.grounds) == 0 && !slices.ContainsFunc(l.inks, colour.isDark) && anyAlike(l.inks, f.parts[member].grounds)
}
