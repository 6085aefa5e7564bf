package filetext

import (
	"cmp"
	"encoding/hex"
	"slices"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"harborline/internal/base/lazyre"
)

var (
	// rtfControl matches a control word with its number, a byte in hexadecimal, or a control symbol.
	rtfControl = lazyre.New(`(?s)^\\(?:([a-zA-Z]+)(-?\d+)? ?|'([[:xdigit:]]{2})|(.?))`)
	rtfSigns   = map[string]string{
		"par": "\n\n", "\n": "\n", "\r": "\n", "line": "\n", "row": "\n", "page": "\n\n", "sect": "\n\n", "tab": "\t", "cell": "\t", "nestcell": "\t",
		"footnote": " ", "annotation": " ", "shptxt": " ", "~": " ", "_": "-", "emspace": " ", "enspace": " ",
		"emdash": "—", "endash": "–", "bullet": "•", "lquote": "‘", "rquote": "’", "ldblquote": "“", "rdblquote": "”",
	}
	// rtfWordless are groups with nothing to read. Any other that starts with \* is an aside, but for rtfNotes and rtfInline.
	rtfWordless = strings.Fields(`fonttbl colortbl expandedcolortbl stylesheet pict sp listtext generator listtable listoverridetable latentstyles themedata colorschememapping
		datastore xmlnstbl rsidtbl pgdsctbl pgptbl datafield objdata objclass pnseclvl pn bkmkend wgrffmtfilter fchars lchars atrfstart atrfend atnref atndate atnparent`)
	rtfNotes = strings.Fields("footnote annotation shpinst do")
	// rtfUnshown begin what a word processor shows, and a view does not: pictures, drawings, forms, formulas and the numbers of lists.
	rtfUnshown = strings.Fields("pict shp do object formfield moMath listtext")
	// rtfApart begin groups whose words do not run on into those around them: the file's properties, its margins and its index.
	rtfApart = strings.Fields(`title subject author manager company operator category keywords comment doccomm hlinkbase
		header headerl headerr headerf footer footerl footerr footerf shptxt xe tc`)
	rtfInline = strings.Fields("cs ds ts moMath moMathPara")
	// rtfFontKinds each have a font of their own.
	rtfFontKinds = map[string]int{"ltrch": 0, "loch": 0, "hich": 1, "dbch": 2, "rtlch": 3}
	// rtfCharsets has the code page of each character set that a font may name, and rtfPages the names of those that are not Windows'.
	rtfCharsets = map[int]int{0: westernPage, 77: 10000, 130: 1361, 254: 437, 255: 850, 128: 932, 129: 949, 134: 936, 136: 950, 161: 1253, 162: 1254, 163: 1258, 177: 1255, 178: 1256, 186: 1257, 204: 1251, 222: 874, 238: 1250}
	rtfPages    = map[int]string{437: "ibm437", 850: "ibm850", 866: "ibm866", 10000: "macintosh", 932: "shift_jis", 936: "gbk", 950: "big5", 65001: "utf-8"}
)

// rtf is the state of reading a file in Rich Text Format.
type rtf struct {
	rtfGroup
	outer                []rtfGroup
	toShow, withoutNotes bool
	// usualFont is the file's own. interrupted is set once it has had a note or a tracked change.
	usualFont   int
	interrupted bool
	passedOver  bool
	// inDropCap is set in a paragraph that has only the first letter of the next.
	inDropCap bool
	// asides are in UTF-16, and pictures in hexadecimal.
	asides   []uint16
	pictures [][]byte
	// page is the file's code page, and pages has those of its fonts.
	page  int
	pages map[int]int
	runs  []rtfRun
	// raw are bytes that have yet to be decoded, and skip how many of the next only stand in for a \u.
	raw        []byte
	skip       int
	gap, doubt error
}

// rtfRun is text in UTF-16, with one pen.
type rtfRun struct {
	pen  pen
	text []uint16
}

// rtfGroup is what holds until a closing brace.
type rtfGroup struct {
	hidden, starred, aside bool
	// isApart, as a note is too, and isPicture are set only in the group that begins one.
	isApart, isPicture bool
	// closing is written at the end of the group that sets it.
	closing        string
	pen            pen
	font, standIns int
	// kindPages has the code page of each of rtfFontKinds that has been given a font, and fontKind is the one in use.
	kindPages [4]int
	fontKind  int
}

func (e *extraction) readRTF(file []byte) error {
	r := rtf{rtfGroup: rtfGroup{standIns: 1}, toShow: e.toShow, withoutNotes: e.withoutNotes, page: westernPage, pages: map[int]int{}}
	whole, from := file, e.words.Len()
	for len(file) > 0 {
		size := 1
		switch file[0] {
		case '\r', '\n':
		case '{':
			r.write("")
			r.outer, r.isApart, r.isPicture, r.closing, r.skip = append(r.outer, r.rtfGroup), false, false, "", 0
		case '}':
			if r.write(r.closing); r.isApart {
				r.write(" ")
			}
			if last := len(r.outer) - 1; last >= 0 {
				r.rtfGroup, r.outer, r.skip = r.outer[last], r.outer[:last], 0
			}
		case '\\':
			m := rtfControl.FindStringSubmatch(string(file[:min(len(file), 48)]))
			number, _ := strconv.Atoi(cmp.Or(m[2], "1")) // With none, a word switches something on.
			if size = len(m[0]); m[1] == "bin" {
				size += min(max(number, 0), len(file)-size)
			} else if one, _ := hex.DecodeString(m[3]); len(one) > 0 {
				r.add(one[0])
			} else if strings.ContainsAny(m[4], `\{}`) { // It may be the second byte of a character.
				r.add(m[4][0])
			} else {
				r.control(m[1]+m[4], number)
			}
		default:
			r.add(file[0])
		}
		file = file[size:]
	}
	if r.write(""); len(r.outer) > 0 {
		r.gap = gapError(Damaged)
	}
	var struck strings.Builder
	for _, run := range r.runs {
		if text := string(utf16.Decode(run.text)); run.pen.change == "del" && !e.toShow {
			struck.WriteString(text + " ")
		} else {
			e.note("", e.put(run.pen, text))
		}
	}
	if struck.Len() > 0 {
		e.note("", e.write("\n\n"+struckOut+struck.String()))
	}
	if e.toSearch {
		e.aside(string(utf16.Decode(r.asides)))
		if r.interrupted {
			e.asideOtherReadings((*extraction).readRTF, whole, from)
		}
		for _, digits := range r.pictures {
			picture, _ := hex.AppendDecode(nil, digits) // It is counted either way.
			e.note("", e.inset(picture))
		}
	}
	e.passedOver = e.passedOver || r.passedOver
	e.doubt("", r.doubt)
	return r.gap
}

func (r *rtf) add(b byte) {
	if r.skip > 0 {
		r.skip--
	} else if last := len(r.pictures) - 1; r.isPicture && b > ' ' {
		r.pictures[last] = append(r.pictures[last], b)
	} else if !r.hidden {
		r.raw = append(r.raw, b)
	}
}

// write decodes the bytes that wait, and adds a sign.
func (r *rtf) write(sign string) {
	if len(r.raw) > 0 {
		if slices.Max(r.raw) >= utf8.RuneSelf {
			page := r.pageInUse()
			text, err := fromCharset(cmp.Or(rtfPages[page], "windows-"+strconv.Itoa(page)), r.raw)
			if r.raw, r.gap = text, cmp.Or(r.gap, err); page == westernPage && r.page != page { // Programs differ on which of the two counts.
				r.doubt = gapError(Encoding)
			}
		}
		r.emit(r.pen, utf16.Encode([]rune(string(r.raw)))...)
		r.raw = nil
	}
	level := r.pen
	level.rise = 0
	r.emit(level, utf16.Encode([]rune(sign))...)
}

const westernPage = 1252

func (r *rtf) pageInUse() int {
	if page := r.kindPages[r.fontKind]; r.fontKind != 0 && page != 0 && page != westernPage {
		return page
	}
	return cmp.Or(r.pages[r.font], r.page)
}

func (r *rtf) emit(with pen, text ...uint16) {
	switch last := len(r.runs) - 1; {
	case r.hidden || len(text) == 0:
	case r.aside:
		r.asides = append(r.asides, text...)
	case last >= 0 && r.runs[last].pen == with:
		r.runs[last].text = append(r.runs[last].text, text...)
	default:
		r.runs = append(r.runs, rtfRun{with, text})
	}
}

func (r *rtf) control(word string, number int) {
	isNote := slices.Contains(rtfNotes, word)
	switch {
	case r.skip > 0 && rtfSigns[word] != "":
		r.skip--
	case word == "dropcapli", word == "par" && r.inDropCap:
		r.write("")
		r.inDropCap = word == "dropcapli" && number > 0
	case r.toShow && word == "annotation" && !r.withoutNotes:
		r.write(" [comment: ")
		r.closing = "]"
	case r.toShow && (word == "cell" || word == "nestcell"):
		r.write(cellBar)
	case slices.Contains(rtfApart, word):
		r.write(" ")
		r.isApart = true
	case isNote && r.withoutNotes:
		r.write("")
	default:
		r.write(rtfSigns[word])
	}
	if r.starred && !isNote && !slices.Contains(rtfInline, word) {
		r.aside, r.asides = true, append(r.asides, '\n')
	}
	r.passedOver = r.passedOver || slices.Contains(rtfUnshown, word)
	r.hidden = r.hidden || slices.Contains(rtfWordless, word) || isNote && r.withoutNotes
	switch r.starred, r.isApart, r.interrupted = word == "*", r.isApart || isNote, r.interrupted || isNote; word {
	case "ansicpg":
		r.page = cmp.Or(number, r.page)
	case "mac", "pc", "pca":
		r.page = map[string]int{"mac": 10000, "pc": 437, "pca": 850}[word]
	case "deff":
		r.font, r.usualFont = number, number
	case "f":
		r.font, r.kindPages[r.fontKind] = number, r.pages[number]
	case "af":
		r.kindPages[r.fontKind] = r.pages[number]
	case "ltrch", "loch", "hich", "dbch", "rtlch":
		r.fontKind = rtfFontKinds[word]
	case "fcharset":
		const lastOfAnyPage = 2 // the default and the symbols
		if r.pages[r.font] = rtfCharsets[number]; number > lastOfAnyPage && r.pages[r.font] == 0 {
			r.pages[r.font] = -1
		}
	case "cpg":
		r.pages[r.font] = number
	case "uc":
		r.standIns = number
	case "u":
		r.skip = r.standIns
		r.emit(r.pen, uint16(number))
	case "plain":
		r.pen, r.font, r.kindPages, r.fontKind = pen{}, r.usualFont, [4]int{}, 0
	case "pict":
		r.isPicture, r.pictures = true, append(r.pictures, nil)
	case "deleted", "revised":
		r.interrupted = true
		if kind := map[string]string{"deleted": "del", "revised": "ins"}[word]; number != 0 && r.pen.change != "del" {
			r.pen.change = kind
		} else if number == 0 && r.pen.change == kind {
			r.pen.change = ""
		}
	case "strike", "striked":
		r.pen.struck = number != 0
	case "v":
		r.pen.hidden = number != 0
	case "super", "up":
		r.pen.rise = number
	case "sub", "dn":
		r.pen.rise = -number
	case "nosupersub":
		r.pen.rise = 0
	case "objdata":
		r.gap = gapError(UnknownType)
	}
}
