package metadata

import (
	"fmt"
	"strings"
	"testing"
)

func TestANameIsAskedAboutWhereverAFileHidesIt(t *testing.T) {
	const cell, name = `<c t="s"><v>0</v></c>`, `<text x="10" y="20">Robin</text>`
	book := func(cells, styles string) string {
		return word("xl/sharedStrings.xml", "<sst><si><t>Robin</t></si></sst>", "xl/worksheets/sheet1.xml", "<s>"+cells+"</s>", "xl/styles.xml", "<s>"+styles+"</s>",
			"xl/theme/theme1.xml", `<a:clrScheme><a:accent1><a:srgbClr val="4472C4"/></a:accent1></a:clrScheme>`)
	}
	looks := func(font, fill, more string) string {
		return book(cell, "<fonts><font>"+font+"</font></fonts><fills><fill><patternFill>"+fill+"</patternFill></fill></fills><cellXfs><xf/></cellXfs>"+more)
	}
	format := func(code string) string { return book(cell, "<numFmt formatCode='"+code+"'/>") }
	link := func(target string) string {
		return story(`<w:hyperlink r:id="r0"><w:r><w:t>here</w:t></w:r></w:hyperlink>`, related("hyperlink "+target))
	}
	const red = `<w:r><w:rPr><w:color w:val="FF0000"/></w:rPr><w:t>Robin</w:t></w:r>`
	open := func(content string) string { return archive("mimetype", "text", "content.xml", "<c>"+content+"</c>") }
	svg := func(content string) string { return `<svg viewBox="0 0 200 100">` + content + "</svg>" }
	for title, c := range map[string]struct{ file, want string }{
		"a plain cell":           {looks(`<sz val="11"/><color theme="1"/>`, `<fgColor theme="4" tint="0.8"/>`, ""), ""},
		"a tiny cell":            {looks(`<sz val="1.5"/>`, "", ""), "cells"},
		"the palette's black":    {looks("", `<fgColor indexed="8"/>`, ""), "cells"},
		"the theme's blue twice": {looks(`<color rgb="FF4472C4"/>`, `<fgColor theme="4"/>`, ""), "cells"},
		"white by a condition":   {looks("", "", `<dxf><font><color theme="0"/></font></dxf>`), "cells"},
		"black by a condition":   {looks("", "", `<dxf><fill><patternFill><bgColor theme="1"/></patternFill></fill></dxf>`), "cells"},
		"a word for a text":      {format(`0;0;0;"withheld"`), "cells"},
		"stars for a number":     {format(`\*\*\*`), "cells"},
		"an accountant's format": {format(`_(* #,##0_);[Red]\(#,##0\);_(* "-"_);_(@_)`), ""},
		"an unused string":       {book("", ""), "Robin"},
		"a masked number":        {open(`<table:table-cell office:value="5550123"><text:p>withheld</text:p></table:table-cell>`), "5550123"},

		"a link to a file":     {link("file:///C:/Users/ann/Robin.pdf"), "Robin"},
		"a link to a chat":     {link("sip:Robin@example.org"), "Robin"},
		"OpenDocument's link":  {open(`<text:a xlink:href="../Robin.pdf"/>`), "Robin"},
		"a heading's bookmark": {story(`<w:bookmarkStart w:name="_Interview_Robin"/>`, ""), "Robin"},
		"a link to one":        {story(`<w:hyperlink w:anchor="_Robin"><w:r><w:t>here</w:t></w:r></w:hyperlink>`, ""), "Robin"},
		"a name with a year":   {story(`<wp:docPr name="Robin 2024"/>`, ""), "Robin"},
		"the program's names":  {story(`<w:bookmarkStart w:name="_Toc123"/><wp:docPr name="Text Box 2"/><wp:docPr name="Grafik 3"/>`, ""), ""},
		"a building block":     {story("", related("glossaryDocument glossary/document.xml"), "word/glossary/document.xml", "<w:t>Robin</w:t>"), "Robin"},

		"red in a red paragraph": {story(`<w:p><w:pPr><w:shd w:fill="FE0101"/></w:pPr>`+red+"</w:p>", ""), "Robin"},
		"red in a red cell":      {story(`<w:tc><w:tcPr><w:shd w:fill="FF0000"/></w:tcPr><w:p>`+red+"</w:p></w:tc>", ""), "Robin"},
		"red in a yellow cell":   {story(`<w:tc><w:tcPr><w:shd w:fill="FFFF00"/></w:tcPr><w:p>`+red+"</w:p></w:tc>", ""), ""},
		"red on a red page":      {story(`<w:background w:color="FF0000"/>`+red, ""), "Robin"},
		"red under a red marker": {story(strings.Replace(red, "</w:rPr>", `<w:highlight w:val="red"/></w:rPr>`, 1), ""), "Robin"},
		"red by two styles": {open(`<style:style style:name="a"><style:text-properties fo:color="#ff0000"/></style:style>` +
			`<style:style style:name="b"><style:paragraph-properties fo:background-color="#ff0000"/></style:style>` +
			`<text:p text:style-name="b"><text:span text:style-name="a">Robin</text:span></text:p>`), "Robin"},

		"a box over it":        {svg(name + `<rect width="90" height="30"/>`), "Robin"},
		"a black box under it": {svg(`<rect width="90" height="30"/>` + name), "Robin"},
		"a light box under it": {svg(`<rect width="90" height="30" fill="#eee"/>` + name), ""},
		"a box beside it":      {svg(name + `<rect y="50" width="90" height="30"/>`), ""},
		"a box moved over it":  {svg(name + `<g transform="translate(0,-50)"><rect y="50" width="90" height="30"/></g>`), "Robin"},
		"a stroke over it":     {svg(name + `<path d="M0 15H90" style="fill:none;stroke:#000;stroke-width:20"/>`), "Robin"},
		"off the drawing":      {svg(`<text x="300" y="20">Robin</text>`), "Robin"},
		"a box over a picture": {svg(`<image width="200" height="100"/><circle cx="9" cy="9" r="5"/>`), "picture"},

		"a comment":           {"A clerk <!-- Robin\n--> said so.", "Robin"},
		"a comment as a link": {"A clerk.\n\n[//]: # (Robin)\n", "Robin"},

		"hidden HTML":          {"A clerk.\n\n<div hidden>\n\n*Robin*\n\n</div>", "Robin"},
		"HTML with a style":    {`A clerk <span style="font-size:0">Robin</span>.`, "Robin"},
		"white HTML":           {`A clerk <font color=white>Robin</font>.`, "Robin"},
		"a script":             {"A clerk.\n\n<SCRIPT>Robin</SCRIPT>", "Robin"},
		"an attribute":         {`A <b data-who="Robin">clerk</b>.`, "Robin"},
		"an instruction":       {"A clerk <?Robin?>.", "Robin"},
		"an unused link":       {"A clerk.\n\n> [1]:\n> https://example.org/Robin\n", "Robin"},
		"a link defined twice": {"A [clerk].\n\n[clerk]: /a\n[clerk]: /a 'Robin'\n", "Robin"},
		"an unused footnote":   {"A clerk.\n\n[^1]: A clerk,\n    Robin.\n", "Robin"},

		"a mark in a comment":      {"A clerk <!-- [^1] -->.\n\n[^1]: She is Robin.\n", "Robin"},
		"a mark in a link comment": {"A clerk 1.\n\n[//]: # ([^1])\n\n[^1]: She is Robin.\n", "Robin"},
		"a mark in code":           {"A clerk `[^1]`.\n\n    [^1]\n\n[^1]: She is Robin.\n", "Robin"},
		"an escaped mark":          {"A clerk \\[^1] [\\^1] &#91;^1].\n\n[^1]: She is Robin.\n", "Robin"},
		"a mark in HTML":           {"A <b title='[^1]'>clerk</b>.\n\n<div>[^1]</div>\n\n[^1]: She is Robin.\n", "Robin"},
		"a mark in its own note":   {"A clerk.\n\n[^1]: She is Robin[^1].\n", "Robin"},
		"a note defined twice":     {"A clerk[^1].\n\n[^1]: A clerk.\n[^1]: She is Robin.\n", "Robin"},
		"a note in a comment":      {"A clerk[^1].\n\n<!--\n[^1]: She is Robin.\n-->\n", "Robin"},
		"a surplus cell":           {"| A | clerk |\n|-|-:|\n| A | clerk | Robin |\n", "Robin"},
		"one after an empty cell":  {"> A | clerk\n> -- | --\n> A | | Robin\n", "Robin"},
		"a whole table":            {"| A | clerk |\n|-|-:|\n| May | a \\| June |\n| July |\n", ""},
		"a title":                  {`A <span title="Robin">clerk</span>.`, "Robin"},
		"a note to a note":         {"A clerk[^1][^a_b].\n\n[^1]: In May[^2].\n[^2]: Or in June.\n[^a_b]: Or never.\n", ""},

		"ordinary Markdown": {"A [clerk][1][^n], <b>twice</b> <long pause>.\n\n[1]: https://example.org/ø 'Port'\n\n[^n]: In May.\n\n```html\n<p hidden>Code</p>\n```\n", ""},
		"a chat's log":      {strings.Repeat("<ann> Hello.\n", 1000), ""},
	} {
		_, cleaned := examine([]byte(c.file), true)
		if left, _ := examine(cleaned, false); (len(left) == 0) != (c.want == "") || !strings.Contains(fmt.Sprint(left), c.want) {
			t.Errorf("%s: what stays is %q, want %q", title, left, c.want)
		}
	}
}
