package filetext

import (
	"cmp"
	"encoding/xml"
	"slices"
	"strconv"
	"strings"
)

// styles are those of a Word or OpenDocument file, by name.
type styles map[string]style

type style struct {
	parent     string
	properties []xml.StartElement
}

// readStyles adds the styles that a part defines.
func (e *extraction) readStyles(part []byte) error {
	if e.styles == nil {
		e.styles, e.numbered = styles{}, map[string]bool{}
	}
	var name, list string
	var s style
	return eachToken(part, func(decoder *xml.Decoder, token xml.Token) error {
		start, _ := token.(xml.StartElement)
		switch end, _ := token.(xml.EndElement); {
		case start.Name.Local == "style":
			name, s = cmp.Or(attribute(start, "styleId"), attribute(start, "name")), style{parent: attribute(start, "parent-style-name")}
		case start.Name.Local == "list-style":
			list = attribute(start, "name")
		case start.Name.Local == "list-level-style-number" && attribute(start, "level") == "1":
			e.numbered[list] = true
		case name == "":
		case end.Name.Local == "style":
			e.styles[name], name = s, ""
		case start.Name.Local == "basedOn":
			s.parent = attribute(start, "val")
		case start.Name.Local == "rPrChange":
			return decoder.Skip()
		case start.Name.Local != "":
			s.properties = append(s.properties, start)
		}
		return nil
	})
}

// apply returns a pen as an element of formatting changes it. Depth counts the styles that led here.
func (all styles) apply(p pen, element xml.StartElement, depth int) pen {
	value := attribute(element, "val")
	switch element.Name.Local {
	case "rStyle", "pStyle":
		return all.applyNamed(p, value, depth)
	case "strike":
		p.struck = isOn(value)
	case "dstrike":
		p.struck = p.struck || isOn(value)
	case "vanish":
		p.hidden = isOn(value)
	case "vertAlign":
		p.rise = riseOf(value)
	case "position":
		const slight = 4 // half points
		p.rise = cmp.Or(riseOf(value)/slight, p.rise)
	case "rPr", "text-properties":
		if line := attribute(element, "strike") + attribute(element, "text-line-through-style"); line != "" {
			p.struck = line != "noStrike" && line != "none"
		}
		if position := attribute(element, "baseline") + attribute(element, "text-position"); position != "" {
			p.rise = riseOf(position)
		}
		p.hidden = p.hidden || attribute(element, "display") == "none"
	}
	return all.applyNamed(p, attribute(element, "style-name"), depth)
}

// isOn reads a switch of Word's, which is on if it has no value.
func isOn(value string) bool { return !slices.Contains([]string{"0", "false", "off"}, value) }

func (all styles) applyNamed(p pen, name string, depth int) pen {
	if s, is := all[name]; is && depth < maxNesting {
		p = all.applyNamed(p, s.parent, depth+1)
		for _, property := range s.properties {
			p = all.apply(p, property, maxNesting)
		}
	}
	return p
}

// riseOf reads a position, which is a word or begins with a number.
func riseOf(position string) int {
	switch {
	case strings.HasPrefix(position, "sup"):
		return 1
	case strings.HasPrefix(position, "sub"):
		return -1
	}
	number, _, _ := strings.Cut(position, "%")
	rise, _ := strconv.ParseFloat(number, 64) // Any other word is the baseline.
	return int(rise)
}

// numbers reports whether a style of Word's makes a paragraph part of a list.
func (all styles) numbers(name string) bool {
	for range maxNesting {
		if slices.ContainsFunc(all[name].properties, func(property xml.StartElement) bool { return property.Name.Local == "numPr" }) {
			return true
		}
		name = all[name].parent
	}
	return false
}
