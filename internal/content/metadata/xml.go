package metadata

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"io"
	"slices"
	"strings"
	"unicode"

	"harborline/internal/base/lazyre"

	"golang.org/x/net/html/charset"
)

// element is an open XML element. Names are compared without their prefixes, which a writer is free to choose.
type element struct {
	xml.StartElement
	parent *element
	depth  int
	// edited is set when the attributes have changed, and unwrapped when only the content stays.
	edited, unwrapped bool
	// removed is set when it goes with all its content. kind is then what its text gives away, or empty for nothing.
	removed bool
	kind    Kind
	// field is the name under which its text is reported.
	field string
	// editText, if set, rewrites the text directly inside it.
	editText func(string) string
	// strange is set when words directly inside it would not be understood.
	strange bool
	// foreign says, for each prefix that it declares, whether the namespace is an unknown one.
	foreign map[string]bool
	// start is where it begins in the copy, and inner where its content does.
	start, inner int
	// lostChild is set once an element directly inside it has been removed.
	lostChild bool
	// atEnd, if set, is called once all of it is in the copy, unless it is removed.
	atEnd func(out *bytes.Buffer)
}

func (e *element) is(names ...string) bool { return e != nil && slices.Contains(names, e.Name.Local) }

// within returns the nearest element with one of these names, from this one outwards, or nil.
func (e *element) within(names ...string) *element {
	for e != nil && !e.is(names...) {
		e = e.parent
	}
	return e
}

func (e *element) attr(name string) string {
	if i := slices.IndexFunc(e.Attr, func(a xml.Attr) bool { return a.Name.Local == name }); i >= 0 {
		return e.Attr[i].Value
	}
	return ""
}

// remove drops the element, and has its text reported as kind unless a name inside it says more.
func (e *element) remove(kind Kind) { e.removed, e.kind, e.field = true, kind, e.Name.Local }

// editAttrs lets edit change each attribute but the declarations of namespaces, or drop it by returning false.
func (e *element) editAttrs(edit func(a *xml.Attr) (keep bool)) {
	kept := e.Attr[:0]
	for i := range e.Attr {
		a := &e.Attr[i]
		value := a.Value
		keep := a.Name.Space == "xmlns" || a.Name.Local == "xmlns" || edit(a)
		if e.edited = e.edited || !keep || a.Value != value; keep {
			kept = append(kept, *a)
		}
	}
	e.Attr = kept
}

func (e *element) writeTag(out *bytes.Buffer, selfClosing bool) {
	qualified := func(n xml.Name) string { return strings.TrimPrefix(n.Space+":"+n.Local, ":") }
	out.WriteString("<" + qualified(e.Name))
	for _, a := range e.Attr {
		out.WriteString(" " + qualified(a.Name) + `="`)
		_ = xml.EscapeText(out, []byte(a.Value)) // a buffer does not fail
		out.WriteByte('"')
	}
	if selfClosing {
		out.WriteByte('/')
	}
	out.WriteByte('>')
}

// editXML calls rule for each element, and returns the file with the rule's changes and otherwise byte
// for byte, less its comments. The rule sees the elements inside a removed one too, to report on them.
func (p part) editXML(file []byte, rule func(e *element)) ([]byte, error) {
	file, err := xmlAsUTF8(file)
	if err != nil {
		return nil, err
	}
	d := xml.NewDecoder(bytes.NewReader(file))
	d.Strict = false
	var out bytes.Buffer
	out.Grow(len(file))
	open := &element{}
	for {
		from := d.InputOffset()
		token, err := d.RawToken()
		if errors.Is(err, io.EOF) && open.depth == 0 {
			return out.Bytes(), nil
		} else if err != nil {
			return nil, err
		}
		source := file[from:d.InputOffset()]
		switch t := token.(type) {
		case xml.StartElement:
			open = &element{StartElement: t, parent: open, depth: open.depth + 1, start: out.Len(), removed: open.removed, kind: open.kind, field: open.field}
			if open.depth > maxXMLDepth {
				return nil, unread("it is nested too deep")
			}
			rule(open)
			p.startElement(&out, open, source)
			open.inner = out.Len()
		case xml.EndElement:
			switch {
			case open.depth == 0:
				return nil, errDamaged
			case open.removed:
				out.Truncate(open.start)
				open.parent.lostChild = true
			case !open.unwrapped:
				out.Write(source)
			}
			if open.atEnd != nil && !open.removed {
				open.atEnd(&out)
			}
			open = open.parent
		case xml.CharData:
			switch {
			case open.removed:
				p.add(open.kind, open.field, string(t))
			case open.editText != nil:
				_ = xml.EscapeText(&out, []byte(open.editText(string(t))))
			default:
				if out.Write(source); open.strange && bytes.ContainsFunc(t, unicode.IsLetter) {
					p.unknown(open.Name.Local, t)
				}
			}
		case xml.Comment:
			p.describe("XML comment", string(t))
		case xml.ProcInst:
			if t.Target == "xml" {
				out.Write(source)
			} else if t.Target != "xpacket" {
				p.describe(t.Target, string(t.Inst))
			}
		case xml.Directive:
			if out.Write(source); bytes.ContainsRune(t, '[') {
				p.unknown("XML entities", t)
			}
		}
	}
}

func (p part) startElement(out *bytes.Buffer, e *element, source []byte) {
	if e.removed && e.kind != "" {
		if kind := kindOf(e.Name.Local, ""); kind != "" {
			e.kind, e.field = kind, e.Name.Local
		}
	}
	if e.removed && e.kind != "" || e.unwrapped {
		for _, a := range e.Attr {
			p.add(kindOf(a.Name.Local, ""), e.Name.Local+" "+a.Name.Local, a.Value)
		}
	}
	switch {
	case e.removed, e.unwrapped:
	case e.edited:
		e.writeTag(out, bytes.HasSuffix(source, []byte("/>")))
	default:
		out.Write(source)
	}
}

var declaredEncoding = lazyre.New(`^<\?xml[^>]*encoding=["']([^"']+)`)

// xmlAsUTF8 recodes a whole file before it is parsed, so that the parser's offsets point into it.
func xmlAsUTF8(file []byte) ([]byte, error) {
	text := withoutBOM(file)
	m := declaredEncoding.FindSubmatchIndex(text)
	if m == nil || bytes.EqualFold(text[m[2]:m[3]], []byte("utf-8")) {
		return text, nil
	}
	label, relabelled := string(text[m[2]:m[3]]), slices.Concat(text[:m[2]], []byte("UTF-8"), text[m[3]:])
	if strings.HasPrefix(strings.ToLower(label), "utf-16") {
		return relabelled, nil
	}
	r, err := charset.NewReaderLabel(label, bytes.NewReader(relabelled))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(r)
}

// xmpStructure is the names in XMP whose values tell nothing of a person.
var xmpStructure = setOf(`lang parseType xmptk resource format Orientation XResolution YResolution ResolutionUnit ColorSpace ColorMode
	PixelXDimension PixelYDimension part conformance PDFVersion Trapped`)

func (p part) xmp(packet []byte) { p.in("XMP").readAs(readXMP, packet) }

// readXMP reports every property, and keeps none.
func readXMP(p part, packet []byte) ([]byte, error) {
	return p.editXML(bytes.TrimRight(packet, "\x00"), func(e *element) {
		if xmpStructure[e.Name.Local] {
			e.remove("")
		} else if e.Name.Space != "rdf" || e.kind == "" {
			e.remove(cmp.Or(e.kind, Detail))
		}
		e.editAttrs(func(a *xml.Attr) bool {
			if !xmpStructure[a.Name.Local] {
				p.describe(a.Name.Local, a.Value)
			}
			return true
		})
	})
}
