package metadata

import (
	"encoding/xml"
	"strings"
)

// svgPrefixes are the namespaces that draw. The others are an editor's own, with its file names and folders.
var svgPrefixes = map[string]bool{"": true, "svg": true, "xlink": true, "xml": true, "xhtml": true}

func readSVG(p part, file []byte) ([]byte, error) {
	return p.editXML(file, func(e *element) {
		switch {
		case e.removed:
		case e.is("metadata", "desc", "script") || e.is("title") && e.depth == 2 || !svgPrefixes[e.Name.Space]:
			e.remove(Detail)
		case e.is("style"):
			e.editText = func(text string) string { return string(p.encodedFiles([]byte(text))) }
		case e.attr("display") == "none" || isNotDisplayed(e.attr("style")):
			p.add(Hidden, e.attr("id"), "a layer that is not displayed")
		}
		e.editAttrs(func(a *xml.Attr) bool {
			switch {
			case a.Name.Local == "about", a.Name.Local == "resource":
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
