package metadata

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"harborline/internal/base/lazyre"
)

// Nothing here draws an SVG. Its text and pictures count as shown only if no shape can lie over them, and one whose outline is not worked out may be anywhere.

type area struct{ left, top, right, bottom float64 }

var anywhere = area{math.Inf(-1), math.Inf(-1), math.Inf(1), math.Inf(1)}

func (a area) meets(b area) bool {
	return a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom
}

func (a area) holds(b area) bool {
	return a.left <= b.left && b.right <= a.right && a.top <= b.top && b.bottom <= a.bottom
}

// figure is a text, a picture or a shape.
type figure struct {
	*element
	text   string
	area   area
	paints []colour
}

func (p part) reportCoveredFigures(file []byte) {
	var figures []figure
	page := anywhere
	scan(file, func(e *element) {
		add := func(text string) {
			figures = append(figures, figure{e, text, e.placed(e.outline(text)), palette{}.colours(cmp.Or(e.inherited("fill"), "black"))})
		}
		switch {
		case e.depth == 1:
			if box := lengths(cmp.Or(e.attr("viewBox"), "0 0 "+e.attr("width")+" "+e.attr("height"))); len(box) == 4 {
				page = area{box[0], box[1], box[0] + box[2], box[1] + box[3]}
			}
		case e.is("title", "desc"):
		case e.within("text", "flowRoot", "foreignObject") != nil:
			e.editText = func(text string) string {
				if strings.TrimSpace(text) != "" {
					add(text)
				}
				return ""
			}
		case e.is("image", "use"), e.is("rect", "circle", "ellipse", "path", "polygon", "polyline", "line") && (e.hasThickStroke() || !e.is("line") && e.inherited("fill") != "none"):
			add("")
		}
	})
	for i, f := range figures {
		if f.text == "" && !f.is("image") {
			continue
		}
		isCovered := slices.ContainsFunc(figures[i+1:], func(over figure) bool { return over.text == "" && over.area.meets(f.area) })
		isCut := f.within("defs", "symbol", "pattern") != nil || f.inherited("clip-path")+f.inherited("mask")+f.inherited("filter") != "" ||
			!page.meets(f.area) || f.is("image") && f.area != anywhere && !page.holds(f.area)
		if isCovered || isCut || f.text != "" && f.isFaint(figures[:i]) {
			p.add(Hidden, "what the drawing may not show", cmp.Or(f.text, "a part of a picture"))
		}
	}
}

// isFaint judges a text by what is drawn before it.
func (f figure) isFaint(earlier []figure) bool {
	if tinyPoints.MatchString(strings.TrimSuffix(f.inherited("font-size"), "px")) || f.inherited("fill") == "none" || f.inherited("fill") == "transparent" || f.inherited("fill-opacity") == "0" {
		return true
	}
	for _, ground := range slices.Backward(earlier) {
		if ground.text != "" || !ground.area.meets(f.area) {
			continue
		}
		if alike := anyAlike(f.paints, ground.paints); alike || ground.area != anywhere && ground.area.holds(f.area) {
			return alike
		}
	}
	return anyAlike(f.paints, []colour{white})
}

// inherited returns the nearest value of a property, in a style or as an attribute.
func (e *element) inherited(property string) string {
	for ; e != nil; e = e.parent {
		for declaration := range strings.SplitSeq(e.attr("style"), ";") {
			if name, value, _ := strings.Cut(declaration, ":"); strings.TrimSpace(name) == property {
				return strings.TrimSpace(value)
			}
		}
		if value := e.attr(property); value != "" {
			return value
		}
	}
	return ""
}

func (e *element) hasThickStroke() bool {
	width := lengths(cmp.Or(e.inherited("stroke-width"), "1"))
	return len(width) != 1 || width[0] >= slivers["px"]
}

// lengths returns the numbers of a list, or nil if one has another unit than pixels.
func lengths(list string) (numbers []float64) {
	for field := range strings.FieldsSeq(strings.ReplaceAll(list, ",", " ")) {
		n, err := strconv.ParseFloat(strings.TrimSuffix(field, "px"), 64)
		if err != nil {
			return nil
		}
		numbers = append(numbers, n)
	}
	return numbers
}

// outline returns the bounds of an element, or of a text in it.
func (e *element) outline(text string) area {
	own := func(name string) string { return cmp.Or(e.attr(name), "0") + " " }
	if text != "" {
		n := lengths(cmp.Or(e.inherited("x"), "0") + " " + cmp.Or(e.inherited("y"), "0") + " " + cmp.Or(e.inherited("font-size"), "16"))
		if len(n) != 3 || e.inherited("dx")+e.inherited("dy") != "" || !e.is("text") && e.attr("x") == "" {
			return anywhere
		}
		width := 0.7 * n[2] * float64(utf8.RuneCountInString(text))
		left := n[0] - width*map[string]float64{"middle": 0.5, "end": 1}[e.inherited("text-anchor")]
		return area{left, n[1] - 0.7*n[2], left + width, n[1]}
	}
	if e.hasThickStroke() {
		return anywhere
	} else if n := lengths(own("x") + own("y") + e.attr("width") + " " + e.attr("height")); e.is("rect", "image") && len(n) == 4 {
		return area{n[0], n[1], n[0] + n[2], n[1] + n[3]}
	} else if n := lengths(own("cx") + own("cy") + own("r")); e.is("circle") && len(n) == 3 {
		return area{n[0] - n[2], n[1] - n[2], n[0] + n[2], n[1] + n[2]}
	}
	return anywhere
}

var translation = lazyre.New(`^translate\(([^)]+)\)$`)

// placed moves an element's outline to where its groups put it.
func (e *element) placed(a area) area {
	for ; e.depth > 1; e = e.parent {
		by := lengths(translation.ReplaceAllString(cmp.Or(e.attr("transform"), "0 0"), "$1 0"))
		if len(by) < 2 || e.is("svg") {
			return anywhere
		}
		a = area{a.left + by[0], a.top + by[1], a.right + by[0], a.bottom + by[1]}
	}
	return a
}
