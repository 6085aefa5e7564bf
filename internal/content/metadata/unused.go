package metadata

import (
	"bytes"
	"maps"
	"path"
	"slices"
	"strings"

	"harborline/internal/base/lazyre"
)

// This file removes the members of an office file that nothing in the copy uses, such as the picture of a deleted paragraph.

const unusedPart = "a picture, link or object that the document no longer uses"

// scan calls see for each element of a member, and reports whether it could be read. Its reader reports on it.
func scan(content []byte, see func(*element)) bool {
	_, err := part{examination: &examination{found: map[Kind][]Finding{}}}.editXML(content, see)
	return err == nil
}

// attributeValues returns those of a member, or nil if it is not XML.
func attributeValues(content []byte) map[string]bool {
	values := map[string]bool{}
	if len(content) == 0 || !scan(content, func(e *element) {
		for _, a := range e.Attr {
			if a.Name.Space != "" || a.Name.Local == "relId" { // a reference has a prefix, unlike a cell's many attributes
				values[a.Value] = true
			}
		}
	}) {
		return nil
	}
	return values
}

// partName is how a package compares the names of its members, given one as it is written in folder.
func partName(folder, name string) string {
	if name = strings.ReplaceAll(unescaped(name), `\`, "/"); path.IsAbs(name) {
		folder = ""
	}
	return strings.ToLower(path.Join("/", folder, name))
}

// ownerOf returns the part whose relationships a member lists, which is empty for the package itself.
func ownerOf(member string) (owner string, is bool) {
	folder, name := path.Split(member)
	return strings.TrimSuffix(folder, "_rels/") + strings.TrimSuffix(name, ".rels"), path.Ext(name) == ".rels"
}

// namedRelationships is the kinds that have no effect unless their part names them.
var namedRelationships = setOf(`image hdphoto hyperlink oleObject package chart chartEx diagramData slide worksheet header footer video audio media aFChunk`)

// withoutUnusedRelationships drops those that the cleaned members no longer name.
func (p part) withoutUnusedRelationships(members []member, original map[string][]byte) {
	cleaned := contents(members)
	for i, m := range members {
		owner, is := ownerOf(m.Name)
		if !is {
			continue
		}
		before, after := attributeValues(original[partName("", owner)]), attributeValues(cleaned[partName("", owner)])
		if before == nil || after == nil {
			continue
		}
		// A diagram's drawing is a relationship of the document, but it is the diagram's data that names it.
		scan(m.content, func(e *element) {
			if path.Base(e.attr("Type")) == "diagramData" {
				named := attributeValues(cleaned[partName(path.Dir(owner), e.attr("Target"))])
				if maps.Copy(before, named); after[e.attr("Id")] {
					maps.Copy(after, named)
				}
			}
		})
		members[i].content = p.in(m.Name).readAs(xmlReader(func(p part, e *element) {
			if id := e.attr("Id"); e.is("Relationship") && !after[id] && (before[id] || namedRelationships[path.Base(e.attr("Type"))]) {
				p.add(Hidden, unescaped(e.attr("Target")), unusedPart)
				e.remove("")
			}
		}), m.content)
	}
}

func contents(members []member) map[string][]byte {
	all := map[string][]byte{}
	for _, m := range members {
		all[partName("", m.Name)] = m.content
	}
	return all
}

// withoutUnrelatedParts drops the members that no chain of relationships leads to.
func (p part) withoutUnrelatedParts(members []member) []member {
	all, reached := contents(members), map[string]bool{partName("", contentTypes): true}
	if all["/_rels/.rels"] == nil {
		return members
	}
	for queue := []string{"/"}; len(queue) > 0; queue = queue[1:] {
		folder, name := path.Split(queue[0])
		list := folder + "_rels/" + name + ".rels"
		if reached[list] = true; !scan(all[list], func(e *element) {
			if target := partName(folder, e.attr("Target")); e.attr("TargetMode") != "External" && !reached[target] {
				reached[target], queue = true, append(queue, target)
			}
		}) {
			return members
		}
	}
	gone := map[string]bool{}
	members = p.withoutUnused(members, func(name string) bool {
		name = partName("", name)
		gone[name] = !reached[name]
		return gone[name]
	})
	p.unlist(members, contentTypes, func(e *element) bool { return e.is("Override") && gone[partName("", e.attr("PartName"))] })
	return members
}

func (p part) withoutUnused(members []member, unused func(name string) bool) []member {
	return slices.DeleteFunc(members, func(m member) bool {
		is := unused(m.Name)
		if is && len(m.content) > 0 {
			p.add(Hidden, m.Name, unusedPart)
		}
		return is
	})
}

// unlist takes entries out of the member that lists the others.
func (p part) unlist(members []member, list string, gone func(*element) bool) {
	if i := slices.IndexFunc(members, func(m member) bool { return m.Name == list }); i >= 0 {
		members[i].content = p.in(list).readAs(xmlReader(func(_ part, e *element) {
			if gone(e) {
				e.remove("")
			}
		}), members[i].content)
	}
}

var wordText = lazyre.New(`^word/document\d*\.xml$`)

func isWordText(m member) bool { return wordText.MatchString(m.Name) }

// withoutUnusedNotes drops the footnotes and endnotes whose marks are not in the cleaned text.
func (p part) withoutUnusedNotes(members []member) {
	text, marked := slices.IndexFunc(members, isWordText), map[[2]string]bool{}
	for i, m := range members {
		if m.Name != "word/footnotes.xml" && m.Name != "word/endnotes.xml" {
			continue
		}
		if text < 0 || !scan(members[text].content, func(e *element) {
			if kind, is := strings.CutSuffix(e.Name.Local, "Reference"); is {
				marked[[2]string{kind, e.attr("id")}] = true
			}
		}) {
			return
		}
		members[i].content = p.in(m.Name).readAs(xmlReader(func(p part, e *element) {
			isSeparator := e.attr("type") != "" && e.attr("type") != "normal"
			if e.is("footnote", "endnote") && !isSeparator && !marked[[2]string{e.Name.Local, e.attr("id")}] {
				p.add(Hidden, "", "a note whose mark was deleted")
				e.remove(Hidden)
			}
		}), m.content)
	}
}

// withoutUnusedHeaders drops the references to Word's headers and footers for first or even pages, where those are switched off.
// A section that has none of its own shows that of the section before.
func (p part) withoutUnusedHeaders(members []member) {
	i := slices.IndexFunc(members, isWordText)
	var evenPages bool
	if i < 0 || !scan(contents(members)["/word/settings.xml"], func(e *element) { evenPages = evenPages || e.is("evenAndOddHeaders") && e.switchesOn() }) {
		return
	}
	isReference := func(e *element, pages string) bool {
		return e.is("headerReference", "footerReference") && e.attr("type") == pages
	}
	latest, shown := map[string]string{}, map[string]bool{} // for first pages, by relationship
	if !scan(members[i].content, func(e *element) {
		if isReference(e, "first") {
			latest[e.Name.Local] = e.attr("id")
		} else if e.is("titlePg") && e.switchesOn() {
			e.parent.atEnd = func(*bytes.Buffer) {
				for _, id := range latest {
					shown[id] = true
				}
			}
		}
	}) {
		return
	}
	members[i].content = p.in(members[i].Name).readAs(xmlReader(func(_ part, e *element) {
		if isReference(e, "first") && !shown[e.attr("id")] || isReference(e, "even") && !evenPages {
			e.remove("")
		}
	}), members[i].content)
}

// withoutUnusedPageHeaders drops the headers and footers of an OpenDocument's page styles that nothing names. Pages before any that names one have the first.
func (p part) withoutUnusedPageHeaders(members []member) {
	all := contents(members)
	first := !beginsWithPageStyle(all["/content.xml"])
	used := map[string]bool{"Standard": first, "Default": first}
	for _, name := range []string{"/content.xml", "/styles.xml"} {
		if !scan(all[name], func(e *element) {
			if used[e.attr("master-page-name")] = true; e.is("master-page") {
				used[e.attr("next-style-name")], used[e.attr("name")], first = true, used[e.attr("name")] || first, false
			}
		}) {
			return
		}
	}
	if i := slices.IndexFunc(members, func(m member) bool { return m.Name == "styles.xml" }); i >= 0 {
		members[i].content = p.in(members[i].Name).readAs(xmlReader(func(_ part, e *element) {
			if e.isHeaderOrFooter() && e.parent.is("master-page") && !used[e.parent.attr("name")] {
				e.remove(Hidden)
			}
		}), members[i].content)
	}
}

// beginsWithPageStyle reports whether the first paragraph or table of an OpenDocument's text names a page style.
func beginsWithPageStyle(content []byte) (does bool) {
	names, begun := map[string]bool{}, false
	scan(content, func(e *element) {
		if e.is("style") {
			names[e.attr("name")] = e.attr("master-page-name") != ""
		} else if body := e.within("text"); !begun && body != nil && e.is("p", "h", "table") {
			begun, does = true, e.parent == body && names[e.attr("style-name")]
		}
	})
	return does
}

// openDocumentAsset matches the members that serve only if the text refers to them, and captures the name that it would use.
var openDocumentAsset = lazyre.New(`^((?i:Pictures|media)/.+|Obj[^/]+)`)

// withoutUnusedAssets drops the pictures and objects that an OpenDocument's cleaned text does not refer to, and reports the fields that it does not show.
func (p part) withoutUnusedAssets(members []member) []member {
	all, used := contents(members), map[string]bool{}
	if all["/content.xml"] == nil {
		return members
	}
	var fields []*element
	shown := map[string]bool{}
	for _, name := range []string{"/content.xml", "/styles.xml"} {
		if !scan(all[name], func(e *element) {
			if link := e.attr("href") + e.attr("image-data"); link != "" {
				used[partName("", strings.TrimPrefix(link, "#"))] = true
			} else if e.is("user-field-decl") {
				fields = append(fields, e)
			} else if e.is("user-field-get", "user-field-input") {
				shown[e.attr("name")] = true
			}
		}) {
			return members
		}
	}
	for _, e := range fields { // It stays, since a condition may depend on it.
		if !shown[e.attr("name")] {
			p.add(Hidden, "the unused field "+e.attr("name"), e.attr("string-value")+e.attr("value")+e.attr("date-value"))
		}
	}
	unused := func(name string) bool {
		asset := openDocumentAsset.FindString(name)
		return asset != "" && !used[partName("", asset)]
	}
	members = p.withoutUnused(members, unused)
	p.unlist(members, "META-INF/manifest.xml", func(e *element) bool { return unused(e.attr("full-path")) })
	return members
}
