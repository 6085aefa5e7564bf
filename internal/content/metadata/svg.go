package metadata

import (
	"encoding/xml"
	"slices"
	"strings"
)

// svgPrefixes are the namespaces that draw. The others are an editor's own, with its file names and folders.
var svgPrefixes = map[string]bool{"": true, "svg": true, "xlink": true, "xml": true, "xhtml": true}

const hiddenLayer = "a layer that is not displayed"

func readSVG(p part, file []byte) ([]byte, error) {
	p.reportCoveredFigures(file)
	p.reportShapeNames(file)
	return p.editXML(file, func(e *element) {
		switch {
		case e.removed:
		case e.is("metadata", "desc", "script") || e.is("title") && e.depth == 2 || !svgPrefixes[e.Name.Space]:
			e.remove(Detail)
		case e.is("style"):
			e.editText = func(text string) string {
				if isNotDisplayed(text) {
					p.add(Hidden, "style", hiddenLayer)
				}
				return string(p.encodedFiles([]byte(text)))
			}
		case slices.ContainsFunc(e.Attr, func(a xml.Attr) bool { return isNotDisplayed(a.Name.Local + ":" + a.Value) }), isNotDisplayed(e.attr("style")):
			p.add(Hidden, e.attr("id"), hiddenLayer)
		}
		e.editAttrs(func(a *xml.Attr) bool {
			switch {
			case a.Name.Local == "about", a.Name.Local == "resource":
			case e.depth == 1 && a.Name.Local == "content":
				p.add(Hidden, "", "an editor's own copy of the drawing")
				return false
			case e.removed, !svgPrefixes[a.Name.Space]:
				p.describe(a.Name.Local, a.Value)
				return false
			case strings.Contains(a.Value, ";base64,"):
				a.Value = string(p.encodedFiles([]byte(a.Value)))
			case strings.HasPrefix(a.Value, "data:"):
				p.unknown("a data URL", []byte(a.Value))
			default:
				a.Value = p.withoutFolders(a.Name.Local, a.Value)
			}
			return true
		})
	})
}
