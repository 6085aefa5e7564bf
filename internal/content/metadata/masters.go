package metadata

import (
	"path"
	"strings"

	"harborline/internal/base/lazyre"
)

// A presentation's masters keep words that no slide need show: in a footer that is switched off, or on a master that no slide uses.

// masters knows which masters and layouts a presentation's slides use.
type masters struct {
	// used has PowerPoint's by their part's name, and OpenDocument's by their own.
	used map[string]bool
	// placeholders has the kind of each of PowerPoint's shapes that only stands in for a slide's own.
	placeholders map[*element]string
}

var (
	masterPart = lazyre.New(`^ppt/(slideLayouts|slideMasters|notesMasters|handoutMasters)/`)
	// optionalPlaceholders are those that a slide can switch off. What the others say is a prompt.
	optionalPlaceholders = setOf(`ftr hdr dt footer header date-time`)
	// emptyPlaceholder matches what the office suites write in one that nobody has filled in.
	emptyPlaceholder = lazyre.New(`^(<.*>|Footer|Header)$`)
)

func mastersOf(members []member) masters {
	all, ms := contents(members), masters{used: map[string]bool{}, placeholders: map[*element]string{}}
	scan(all["/content.xml"], func(e *element) { ms.used[e.attr("master-page-name")] = true })
	for _, step := range [][2]string{{"ppt/slides/", "slideLayout"}, {"ppt/slideLayouts/", "slideMaster"}} {
		for _, m := range members {
			if owner, is := ownerOf(m.Name); is && strings.HasPrefix(owner, step[0]) && (step[1] == "slideLayout" || ms.used[partName("", owner)]) {
				scan(m.content, func(e *element) {
					if path.Base(e.attr("Type")) == step[1] {
						ms.used[partName(step[0], e.attr("Target"))] = true
					}
				})
			}
		}
	}
	return ms
}

// mayHide reports whether the text in an element is a master's, and may be on no slide. It must see each element in turn.
func (ms masters) mayHide(member string, e *element) bool {
	if masterPart.MatchString(member) {
		shape := e.within("sp")
		if e.is("ph") {
			ms.placeholders[shape] = e.attr("type")
		}
		kind, isPlaceholder := ms.placeholders[shape]
		return e.is("t") && !e.parent.is("fld") && (optionalPlaceholders[kind] || !isPlaceholder && !ms.used[partName("", member)])
	}
	master, frame := e.within("master-page", "handout-master"), e.within("frame")
	if master == nil || !e.is("p", "span", "a") {
		return false
	} else if frame != nil && frame.attr("class") != "" {
		return optionalPlaceholders[frame.attr("class")]
	}
	return !ms.used[master.attr("name")] && e.within(headersAndFooters...) == nil
}
