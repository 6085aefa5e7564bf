package filetext

import (
	"cmp"
	"encoding/hex"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf16"

	"golang.org/x/net/html/charset"
)

var (
	// rtfControl matches a control word with its number, a byte in hexadecimal, or a control symbol.
	rtfControl = regexp.MustCompile(`(?s)^\\(?:([a-zA-Z]+)(-?\d+)? ?|'([[:xdigit:]]{2})|(.?))`)
	rtfSigns   = map[string]string{
		"par": "\n\n", "\n": "\n", "\r": "\n", "line": "\n", "row": "\n", "page": "\n\n", "sect": "\n\n", "tab": "\t", "cell": "\t", "nestcell": "\t",
		"footnote": " ", "annotation": " ", "shptxt": " ", "~": " ", "_": "-", `\`: `\`, "{": "{", "}": "}", "emspace": " ", "enspace": " ",
		"emdash": "—", "endash": "–", "bullet": "•", "lquote": "‘", "rquote": "’", "ldblquote": "“", "rdblquote": "”",
	}
	// rtfWordless are groups with nothing to read. So are those that start with \*, but for rtfWordy.
	rtfWordless = strings.Fields("fonttbl colortbl stylesheet pict sp listtext")
	rtfWordy    = strings.Fields("footnote annotation shpinst")
	// rtfCharsets has the code page of each character set that a font may name, and rtfPages the names of those that are not Windows'.
	rtfCharsets = map[int]int{77: 10000, 128: 932, 129: 949, 134: 936, 136: 950, 161: 1253, 162: 1254, 163: 1258, 177: 1255, 178: 1256, 186: 1257, 204: 1251, 222: 874, 238: 1250}
	rtfPages    = map[int]string{10000: "macintosh", 932: "shift_jis", 936: "gbk", 950: "big5", 65001: "utf-8"}
)

// rtf is the state of reading a file in Rich Text Format.
type rtf struct {
	rtfGroup
	outer  []rtfGroup
	toShow bool
	// page is the file's code page, and pages has those of its fonts.
	page  int
	pages map[int]int
	runs  []rtfRun
	// raw are bytes that have yet to be decoded, and skip how many of the next only stand in for a \u.
	raw  []byte
	skip int
	gap  error
}

// rtfRun is text in UTF-16, with one pen.
type rtfRun struct {
	pen  pen
	text []uint16
}

// rtfGroup is what holds until a closing brace.
type rtfGroup struct {
	hidden, starred, aside bool
	pen                    pen
	font, standIns         int
}

func (e *extraction) readRTF(file []byte) error {
	r := rtf{rtfGroup: rtfGroup{standIns: 1}, toShow: e.toShow, page: 1252, pages: map[int]int{}}
	for len(file) > 0 {
		size := 1
		switch file[0] {
		case '\r', '\n':
		case '{':
			r.write("")
			r.outer, r.aside = append(r.outer, r.rtfGroup), false
		case '}':
			if r.write(""); r.aside {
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
	return r.gap
}

func (r *rtf) add(b byte) {
	if r.skip > 0 {
		r.skip--
	} else if !r.hidden {
		r.raw = append(r.raw, b)
	}
}

// write decodes the bytes that wait, and adds a sign.
func (r *rtf) write(sign string) {
	if len(r.raw) > 0 {
		page := cmp.Or(r.pages[r.font], r.page)
		if encoding, _ := charset.Lookup(cmp.Or(rtfPages[page], "windows-"+strconv.Itoa(page))); encoding != nil {
			r.raw, _ = encoding.NewDecoder().Bytes(r.raw) // It replaces what it cannot decode.
		} else {
			r.gap = gapError(Encoding)
		}
		r.emit(r.pen, utf16.Encode([]rune(string(r.raw)))...)
		r.raw = nil
	}
	level := r.pen
	level.rise = 0
	r.emit(level, utf16.Encode([]rune(sign))...)
}

func (r *rtf) emit(with pen, text ...uint16) {
	switch last := len(r.runs) - 1; {
	case r.hidden || len(text) == 0:
	case last >= 0 && r.runs[last].pen == with:
		r.runs[last].text = append(r.runs[last].text, text...)
	default:
		r.runs = append(r.runs, rtfRun{with, text})
	}
}

func (r *rtf) control(word string, number int) {
	if r.toShow && (word == "cell" || word == "nestcell") {
		r.write(cellBar)
	} else {
		r.write(rtfSigns[word])
	}
	wordy := slices.Contains(rtfWordy, word)
	r.hidden = r.hidden || r.starred && !wordy || slices.Contains(rtfWordless, word)
	switch r.starred, r.aside = word == "*", r.aside || wordy; word {
	case "ansicpg":
		r.page = number
	case "f":
		r.font = number
	case "fcharset":
		r.pages[r.font] = rtfCharsets[number]
	case "uc":
		r.standIns = number
	case "u":
		r.skip = r.standIns
		r.emit(r.pen, uint16(number))
	case "plain":
		r.pen = pen{}
	case "deleted", "revised":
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
