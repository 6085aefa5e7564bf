package metadata

import (
	"bytes"
	"strings"

	"harborline/internal/base/lazyre"

	"golang.org/x/net/html"
)

// readHTML reports what a browser does not show of a page. A saved page often
// names the account that it was shown to. It makes no copy, since a page's scripts may need any of it.
func readHTML(p part, file []byte) ([]byte, error) {
	text := withoutBOM(file)
	p.encodedFiles(text)
	page, err := html.Parse(bytes.NewReader(text))
	if err != nil {
		return nil, err
	}
	for node := range page.Descendants() {
		switch {
		case node.Type == html.CommentNode:
			p.describe("HTML comment", node.Data)
		case node.Type == html.ElementNode:
			htmlElement(p, node)
		case node.Parent.Data == "style" && isNotDisplayed(node.Data):
			p.add(Hidden, "style", "a part of the page that is not displayed")
		case node.Parent.Data == "script" && strings.ContainsAny(node.Data, "\"'`/"): // its strings and comments
			p.add(Unchecked, "", "scripts are not read")
		}
	}
	return file, nil
}

func htmlElement(p part, node *html.Node) {
	attrs := map[string]string{}
	for _, a := range node.Attr {
		if attrs[a.Key] = a.Val; strings.HasPrefix(a.Key, "data-") || strings.HasPrefix(a.Key, "on") {
			p.add(Unchecked, "", "data for scripts is not read")
		}
		p.withoutFolders(a.Key, a.Val)
	}
	switch _, hidden := attrs["hidden"]; {
	case node.Data == "meta" && attrs["name"] != "viewport" && attrs["http-equiv"] == "":
		p.describe(attrs["name"]+attrs["property"], attrs["content"])
	case hidden, attrs["type"] == "hidden", node.Data == "template", node.Data == "xml", isNotDisplayed(attrs["style"]):
		p.add(Hidden, node.Data, "a part of the page that is not displayed")
	}
}

// isNotDisplayed reports whether a style, or any rule of a style sheet, hides what it applies to.
var isNotDisplayed = lazyre.New(`(?i)(^|[\s;{])(display\s*:\s*none|visibility\s*:\s*(hidden|collapse)|opacity\s*:\s*0[.0]*%?\s*($|[;}!]))`).MatchString
