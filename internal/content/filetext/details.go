package filetext

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/fxamacker/cbor/v2"

	"harborline/internal/base/lazyre"
	"harborline/internal/base/sandbox"
)

// Details stand for all that an office file says besides its paragraphs, cells and pictures: its links' addresses, its authors,
// its bookmarks, its descriptions, the files inside it. Only its layout, and what programs stamp on each save, are left out.
type Details struct {
	// Sums has a checksum of each, in order.
	Sums []uint64
	// Whole is set if every part could be read.
	Whole bool
}

var (
	// programsPart matches the parts that a program writes for itself, or derives from the others. Pictures are compared as words are.
	programsPart = lazyre.New(`(?i)^(\[Content_Types]\.xml|mimetype|manifest\.rdf|settings\.xml|layout-cache|(META-INF|Thumbnails|Configurations2)/.*|docProps/thumbnail.*|` +
		`(word|ppt|xl)/(theme/.*|(styles\w*|fontTable|numbering|webSettings|calcChain|presProps|viewProps|tableStyles)\.xml)|(.*/)?(media|Pictures)/.*)$`)
	// layoutElement matches the elements that say how things look, or count them.
	layoutElement = lazyre.New(`^((p|r|sect|tbl|tr|tc|sp|grpSp|body|endParaR|defR|sheet|sheetFormat|calc|workbook|math)Pr|lstStyle|automatic-styles|styles|font-face-decls|sequence-decls|` +
		`compat|rsids|themeFontLang|clrSchemeMapping|shapeDefaults|proofErr|proofState|sheetViews|bookViews|fileVersion|pageSetup|Application|generator|editing-duration|HeadingPairs|TitlesOfParts)$`)
	// layoutAttribute matches the attributes that name a style, a type, a cell or another element.
	layoutAttribute = lazyre.New(`(?i)^(xmlns|Ignorable|Requires|space|uri|embed|r|t|ref|rsid.*|(para|text|durable|fmt|u)?id|.*type|.*style-name)$`)
	// plainValue matches flags, counts, measures and times.
	plainValue = lazyre.New(`^(|true|false|_GoBack|-?\d{1,8}(\.\d+)?(cm|mm|in|pt|%)?|\d+:\d+|\d{4}-\d\d-\d\dT[\d:.+Z-]+)$`)
)

var detailsJob sandbox.Job

func init() {
	detailsJob = sandbox.NewJob("details", sandbox.Limits{Time: batchTime + maxFileTime, Memory: maxMemory, Output: batchText}, detailsOfBatch)
}

// DetailsOf reads those of some ZIP archives, in one process. One that is no office file has the names and checksums of its members.
func DetailsOf(ctx context.Context, files ...[]byte) []Details {
	var all []Details
	if input, err := cbor.Marshal(files); err == nil && len(files) > 0 {
		if out, err := detailsJob.Run(ctx, bytes.NewReader(input)); err == nil && cbor.Unmarshal(out, &all) == nil && len(all) == len(files) {
			return all
		}
	}
	return make([]Details, len(files))
}

func detailsOfBatch(input []byte, out io.Writer) error {
	var files [][]byte
	if err := cbor.Unmarshal(input, &files); err != nil {
		return err
	}
	all := make([]Details, len(files))
	for i, file := range files {
		all[i].read(file)
	}
	return cbor.NewEncoder(out).Encode(all)
}

func (d *Details) read(file []byte) {
	archive, err := zip.NewReader(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		return
	}
	var e extraction
	for _, part := range archive.File {
		switch ext := strings.ToLower(path.Ext(part.Name)); {
		case part.UncompressedSize64 == 0, programsPart.MatchString(part.Name):
		case ext == ".xml", ext == ".rels":
			e.zipped("", part, asXML(func(_ *extraction, content []byte) error { return d.readPart(content) }))
		default:
			d.add(fmt.Sprintf("%s %08x", part.Name, part.CRC32))
		}
	}
	slices.Sort(d.Sums)
	d.Sums, d.Whole = slices.Compact(d.Sums), e.gap == ""
}

func (d *Details) add(value string) {
	if value = strings.TrimSpace(value); !plainValue.MatchString(value) {
		d.Sums = append(d.Sums, xxhash.Sum64String(value))
	}
}

func (d *Details) readPart(content []byte) error {
	decoder, within := newDecoder(content), []string{"", ""}
	for {
		token, err := decoder.Token()
		switch t := token.(type) {
		case xml.StartElement:
			if layoutElement.MatchString(t.Name.Local) || leadsInside(t) {
				err = decoder.Skip()
				break
			}
			within = append(within, t.Name.Local)
			for _, a := range t.Attr {
				if a.Name.Space != "xmlns" && !layoutAttribute.MatchString(a.Name.Local) {
					d.add(a.Value)
				}
			}
		case xml.EndElement:
			within = within[:len(within)-1]
		case xml.CharData:
			switch parent, element := within[len(within)-2], within[len(within)-1]; {
			case slices.Contains([]string{"t", "v", "p", "h", "span", "a"}, element): // These are its words.
			case element == "lastModifiedBy", parent == "meta" && element == "creator": // A program puts its user's name here at each save.
				d.add("the last editor")
			default:
				d.add(string(t))
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// leadsInside reports whether an element only ties one part to another.
func leadsInside(e xml.StartElement) bool {
	return e.Name.Local == "Relationship" && !slices.ContainsFunc(e.Attr, func(a xml.Attr) bool { return a.Name.Local == "TargetMode" && a.Value == "External" })
}
