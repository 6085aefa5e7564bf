package metadata

import (
	"bytes"
	"encoding/xml"
	"path"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"harborline/internal/base/lazyre"
)

// An office file keeps words outside its text: in a filter, the choices of a drop-down, a citation, an index mark, a formula.
// Removing them could change what the document does, so they stay, and are reported unless the text has them too.

var (
	// typedAttributes hold whatever someone typed. Each is an attribute's name, or an element's and an attribute's.
	typedAttributes = setOf(`string-value string-value-phonetic key1 key2 label current-value author hint prompt promptTitle error errorTitle tooltip descr alt title
		filter/val customFilter/val filter-condition/value filter-set-item/value listItem/value listItem/displayText listEntry/val label/value
		default/val alias/val tag/val helpText/val statusText/val cfRule/text inputCells/val param/value data-pilot-member/name`)
	// formulaHolders are the elements and attributes that hold a formula, in which only what is quoted is words.
	formulaHolders = setOf(`f formula formula1 formula2 definedName calculatedColumnFormula totalsRowFormula condition expression condition/value`)
	// layoutAttributes are codes, or name a style, font or sheet. So are those that match layoutAttribute.
	layoutAttributes = setOf(`name id Id href anchor location style path d fmla uri Ignorable Requires lang language country script
		ascii hAnsi cs eastAsia bidi typeface panose char font ref sqref r cell-range print-ranges buttons mods transform transformation
		mime-type control-implementation appName codeName displayName begin end dur formatCode textlink macro spid spids
		coordsize coordorigin adj eqn connectlocs textboxrect from to points type ProgID ShapeID ObjectID`)
	layoutAttribute = lazyre.New(`(-name|-names|-address|-addresses|[cC]olor|Cell)$`)
	// layoutElements have only such attributes.
	layoutElements = setOf(`pStyle rStyle tblStyle lang themeFontLang compatSetting docPartGallery docPart mathFont rFont
		graphic-properties drawing-page-properties enhanced-geometry handle equation gradient`)
	// codeValue matches a value that the format defines: a keyword, a number or a row of them, a colour, an ID.
	codeValue = lazyre.New(`^([a-z][a-zA-Z0-9:-]*|([-+\d.,:;%#() ]|\d(in|cm|mm|pt|px|deg|E))*|[#{]?[0-9A-F-]{6,}}?|[#A-F0-9a-f]*\d[A-F0-9a-f]*|[-PTYMDHSZ\d:.]*\d[SZ]?|)$`)
	quoted    = lazyre.New(`"[^"]*"`)

	// layoutFields are Word's fields whose code names only styles, bookmarks and formats.
	layoutFields = setOf(`PAGE NUMPAGES SECTION SECTIONPAGES TOC INDEX REF PAGEREF NOTEREF STYLEREF SEQ SYMBOL
		DATE TIME CREATEDATE SAVEDATE PRINTDATE`)
	// givenName matches a name that a program made up: a bookmark's, or a kind of shape with a number.
	givenName = lazyre.New(`^(_(Toc|Ref|Hlk|Hlt)\d+|_GoBack|_top|_xl[a-z]+\.[\w.]+|OLE_LINK\d+|__(RefHeading|RefNumPara|DdeLink|Fieldmark|UnoMark)_+(Toc)?[\d_]*|` +
		`_(heading=h\.\w+|gjdgxs|\d[a-z\d]{5,11})|(?i:((` + strings.Join(strings.Fields(shapeWords), "|") + `)[ :_-]*)*)(\d+(_\d+)?)?)$`)
	// givenPrompt matches what Word shows in a control that nobody has filled in.
	givenPrompt = lazyre.New(`^(Click (or tap )?(here )?to enter (text|a date)|Choose an item)\.$`)
	fieldSwitch = lazyre.New(`\\\*\s*\w+|\\\w\b`)
)

// shapeWords are what the office suites call pictures and shapes, in some of their languages.
const shapeWords = `picture image graphic graphics object frame shape autoshape text box textbox textshape customshape chart diagram table group canvas ink
	rectangle rounded corners oval ellipse triangle line straight elbow curved arrow connector freeform left right up down callout wordart
	title subtitle content placeholder slide number date footer header notes vertical media
	bild grafik objekt rahmen form textfeld rechteck diagramm tabelle gruppieren titel untertitel \pL*platzhalter
	cadre forme objet zone de du texte graphique titre espace réservé contenu imagen imagem immagine figura marco forma objeto cuadro texto gráfico rectángulo título
	afbeelding bilde billede kuva obraz obrázek рисунок изображение 图片 図 그림`

// wording is the words of a document's text, and the values that it keeps elsewhere.
type wording struct {
	text bytes.Buffer
	kept []keptValue
	// fields has the code so far of each of Word's fields that is open.
	fields  []string
	masters masters
	faint   faintness
	// chart is that of the member that is being read.
	chart *chart
	// usedStrings is what [stringsInUse] returns, and strings counts those of the table so far.
	usedStrings map[string]bool
	strings     int
	// covered is the latest of Word's cells that continues a merge.
	covered *element
	// parts has the names of the file's members and their folders.
	parts map[string]bool
}

type keptValue struct{ member, place, value string }

// reportUnshownWords looks through the cleaned members that make up the document.
func (p part) reportUnshownWords(members []member, isBody func(name string) bool) {
	w := wording{masters: mastersOf(members), faint: p.faintnessOf(members, isBody), usedStrings: stringsInUse(members), parts: map[string]bool{}}
	for _, m := range members {
		w.parts[m.Name], w.parts[path.Dir(m.Name)] = true, true
	}
	for _, m := range members {
		if path.Ext(m.Name) == ".rels" {
			scan(m.content, func(e *element) {
				if e.attr("TargetMode") == "External" {
					w.keepLink(m.Name, e.attr("Target"))
				}
			})
		} else if isBody(m.Name) {
			if w.chart = nil; bytes.Contains(m.content, []byte("chartSpace")) || bytes.Contains(m.content, []byte("plot-area")) {
				w.chart = chartOf(m.content)
			}
			scan(m.content, func(e *element) { w.read(m.Name, e) })
			for len(w.fields) > 0 {
				w.endField(m.Name)
			}
		}
	}
	shown := vocabulary{}
	shown.learn(w.text.String())
	for _, k := range w.kept {
		if shown.lacks(k.value) {
			p.in(k.member).add(Hidden, "words that no page shows, in "+k.place, k.value)
		}
	}
}

func (w *wording) read(member string, e *element) {
	name := e.Name.Local
	onText := func(see func(string)) { e.editText = func(text string) string { see(text); return "" } }
	switch {
	case e.is("fldChar") && e.attr("fldCharType") == "begin", e.is("instrText") && len(w.fields) == 0:
		w.fields = append(w.fields, "")
	case e.is("fldChar") && e.attr("fldCharType") == "end" && len(w.fields) > 0:
		w.endField(member)
	case e.is("vMerge", "hMerge") && e.parent.is("tcPr") && e.attr("val") != "restart" && !e.isInside(w.covered):
		w.covered = e.within("tc")
	case e.is("user-field-decl"): // shown or reported by its name
		return
	case e.is("fldSimple"):
		w.fields = append(w.fields, e.attr("instr"))
		w.endField(member)
		return
	case e.is("p", "h", "si", "c", "v", "s", "tab", "br", "line-break"):
		if w.text.WriteByte(' '); e.is("si") {
			w.strings++
		}
	case e.is("table-cell") && e.attr("value") != "" && e.attr("value") != "0":
		from := w.text.Len()
		e.atEnd = func(*bytes.Buffer) {
			if !bytes.ContainsFunc(w.text.Bytes()[from:], unicode.IsDigit) {
				w.kept = append(w.kept, keptValue{member, blankedCells, e.attr("value")})
			}
		}
	}
	switch faint := w.faint.hides(member, e); {
	case w.chart != nil && w.chart.mayHide(e):
		onText(func(text string) { w.keepCharted(member, text) })
	case member == sharedStrings && !w.usedStrings[strconv.Itoa(w.strings-1)]:
		onText(func(text string) { w.kept = append(w.kept, keptValue{member, "a string that no cell uses", text}) })
	case strings.HasPrefix(member, "word/glossary/") && e.is("t"):
		onText(func(text string) {
			w.kept = append(w.kept, keptValue{member, "a building block", givenPrompt.ReplaceAllString(text, "")})
		})
	case e.is("instrText"):
		onText(func(code string) { w.fields[len(w.fields)-1] += code })
	case formulaHolders[name]:
		onText(func(formula string) { w.keepQuoted(member, name, formula) })
	case w.masters.mayHide(member, e):
		onText(func(text string) {
			w.kept = append(w.kept, keptValue{member, "a slide master", emptyPlaceholder.ReplaceAllString(text, "")})
		})
	case e.within("rPh") != nil:
		onText(func(text string) { w.kept = append(w.kept, keptValue{member, "a phonetic reading", text}) })
	case e.within("covered-table-cell") != nil, e.isInside(w.covered):
		onText(func(text string) { w.kept = append(w.kept, keptValue{member, coveredCells, text}) })
	case e.is("option"), e.is("p") && e.parent.is("help-message", "error-message"):
		onText(func(text string) { w.kept = append(w.kept, keptValue{member, name, text}) })
	case e.is("desc", "title") && e.Name.Space == "svg":
		onText(func(text string) { w.kept = append(w.kept, keptValue{member, "a description", text}) })
	case e.is("binary-data"):
	case faint:
		onText(func(text string) { w.kept = append(w.kept, keptValue{member, "white, blacked-out or tiny text", text}) })
	default:
		onText(func(text string) { w.text.WriteString(text) })
	}
	for _, a := range e.Attr {
		switch attr, place := a.Name.Local, name+"/"+a.Name.Local; {
		case formulaHolders[attr], formulaHolders[place]:
			w.keepQuoted(member, name, a.Value)
		case attr == "href":
			if target := path.Join(path.Dir(member), a.Value); !w.parts[target] && !strings.HasPrefix(target, "ObjectReplacements/") {
				w.keepLink(member, a.Value)
			}
		case attr == "anchor" && e.is("hyperlink"):
			w.keepLink(member, "#"+a.Value)
		case attr == "name" && e.is("docPr", "cNvPr", "frame", "bookmarkStart", "bookmark", "bookmark-start", "definedName", "named-range") && !givenName.MatchString(a.Value),
			typedAttributes[attr], typedAttributes[place], e.is("bibliography-mark") && attr != "bibliography-type", !setsLayout(e, a):
			w.kept = append(w.kept, keptValue{member, name + " " + attr, a.Value})
		}
	}
}

// isInside reports whether an element is within another, which may be nil.
func (e *element) isInside(outer *element) bool {
	for outer != nil && e != nil && e != outer {
		e = e.parent
	}
	return outer != nil && e == outer
}

// setsLayout reports whether an attribute is known to say nothing of its own.
func setsLayout(e *element, a xml.Attr) bool {
	return layoutAttributes[a.Name.Local] || layoutElements[e.Name.Local] || a.Name.Local == "xmlns" ||
		slices.Contains([]string{"xmlns", "style", "fo", "svg", "number"}, a.Name.Space) ||
		codeValue.MatchString(a.Value) && !mayBeName(a.Value) || layoutAttribute.MatchString(a.Name.Local)
}

func (w *wording) keepLink(member, target string) {
	if place, isInside := strings.CutPrefix(target, "#"); isInside {
		target, _, _ = strings.Cut(unescaped(place), "|") // OpenDocument adds the kind of place.
	}
	if !givenName.MatchString(target) {
		w.kept = append(w.kept, keptValue{member, "a link", unescaped(target)})
	}
}

func (w *wording) keepQuoted(member, place, formula string) {
	for _, words := range quoted.FindAllString(formula, -1) {
		w.kept = append(w.kept, keptValue{member, place, words})
	}
}

func (w *wording) endField(member string) {
	last := len(w.fields) - 1
	kind, rest, _ := strings.Cut(strings.TrimSpace(w.fields[last]), " ")
	if w.fields = w.fields[:last]; !layoutFields[strings.ToUpper(kind)] {
		w.kept = append(w.kept, keptValue{member, "the field " + kind, fieldSwitch.ReplaceAllString(rest, "")})
	}
}
