package metadata

import (
	"strings"

	"harborline/internal/base/lazyre"
)

// A drawing program names a shape after its first text, or as its user has, and keeps that name when the text changes.
// Other shapes and style sheets refer to it, so it stays, and is reported unless the drawing shows its words.

// drawingWords are what drawing and plotting programs call things, besides the [shapeWords].
const drawingWords = `svg svgid xmlid layer layers artboard page path rect circle polygon polyline tspan use defs clip clippath mask filter pattern marker symbol
	linear radial gradient stop paint fill stroke vector union subtract copy background foreground base namedview metadata style stylesheet flow root para region
	surface source glyph font figure axes axis patch tick ticks xtick ytick legend label labels grid plot bar bars area collection poly matplotlib
	node edge graph cluster deja sans serif mono bold italic oblique ebene calque capa livello camada laag`

var (
	givenToDrawings = setOf(drawingWords + " " + shapeWords)
	// nameWord matches a word of a name such as Ilse_Marrow or ilseMarrow2, and madeUpName a part that is a hash or a serial number.
	nameWord   = lazyre.New(`\p{Lu}?[\p{Ll}\p{Lo}\p{M}]+|\p{Lu}+`)
	madeUpName = lazyre.New(`[a-zA-Z]?[0-9a-fA-F]{8,}|[a-zA-Z]*\d+[a-zA-Z]+\d[a-zA-Z\d]*`)
)

func (p part) reportShapeNames(file []byte) {
	var names []keptValue
	shown := vocabulary{}
	scan(file, func(e *element) {
		if e.within("text", "flowRoot", "foreignObject") != nil && !e.is("title", "desc") {
			e.editText = func(text string) string { shown.learn(text); return "" }
		}
		for _, a := range e.Attr {
			if name := a.Name.Local; a.Name.Space == "" && (name == "id" || name == "aria-label" || strings.HasPrefix(name, "data-")) {
				names = append(names, keptValue{place: name, value: a.Value})
			}
		}
	})
	for _, name := range names {
		for _, word := range nameWord.FindAllString(madeUpName.ReplaceAllString(name.value, " "), -1) {
			if len(word) > 2 && !givenToDrawings[strings.ToLower(word)] && shown.lacks(word) {
				p.add(Hidden, "words that the drawing does not show, in a shape's "+name.place, name.value)
				break
			}
		}
	}
}
