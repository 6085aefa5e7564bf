package revival

import (
	"hash/crc32"
	"slices"

	"harborline/internal/content/filetext"
)

// Small edits lead from any picture or recording to any other, so no comparison shows that two are unrelated. Only their sorts can.

// Sort is all that rule 4 knows of a file, which may be of several. Folders store these.
type Sort string

const (
	picture = Sort(filetext.Picture)
	sound   = Sort(filetext.Sound)
	// writing is text that has no outline, for its size or its format.
	writing = Sort(filetext.Writing)
	// bulky is an office file or a long text. It has an outline, but one edit can turn it into writing, or back.
	bulky Sort = "bulky"
	// prose is what any text has lost with a cut, and closed is a PDF or an old office file that cannot be read, and may be an export of it.
	prose, closed Sort = "prose", "closed"
	// Unread is writing that could not be read, and so may be the source of any text.
	Unread Sort = "unread"
	// sentences is the sort of a text's outline.
	sentences Sort = "words"
)

// Key is what the sort is listed under. It is less than any run.
func (s Sort) Key() Run { return Run(crc32.ChecksumIEEE([]byte(s))) }

// sortsOf returns those of a file that is not read.
func sortsOf(start []byte) (sorts []Sort) {
	for _, medium := range filetext.MediaOf(start) {
		sorts = append(sorts, Sort(medium))
	}
	return sorts
}

// sorts returns those of one that is.
func (t text) sorts(isBulky bool) (sorts []Sort) {
	if t.partial {
		sorts = []Sort{picture, sound}
	} else {
		sorts = slices.Clip(t.carries)
	}
	if isBulky && !t.blank {
		sorts = append(sorts, bulky)
	}
	return sorts
}

// sortsBeyond leaves out those in which a file has nothing that another lacks.
func (s Shape) sortsBeyond(other Shape, sameText bool) []Sort {
	samePictures := len(s.pictures) > 0 && !slices.ContainsFunc(s.pictures, func(p string) bool { return !slices.Contains(other.pictures, p) })
	return slices.DeleteFunc(slices.Clone(s.sorts), func(sort Sort) bool { return sort == bulky && sameText || sort == picture && samePictures })
}

// HasSorts reports whether the file has something that its sentences do not account for.
func (s Shape) HasSorts() bool { return len(s.sorts) > 0 }

// SortKeys are what to look under for the files that this one cannot be shown unrelated to. What it keeps of the file that it replaces does not count.
func (m Matcher) SortKeys(replaced func() Matcher) (keys []Run) {
	if !m.HasSorts() {
		return nil
	}
	for _, sort := range m.sortsBeyond(replaced().Shape, replaced().HasWords() && m.MayComeFrom(replaced().sentences.outline())) {
		switch sort {
		case writing:
			keys = append(keys, writing.Key(), bulky.Key())
		case bulky:
			keys = append(keys, writing.Key())
		case closed:
			keys = append(keys, prose.Key())
		default:
			keys = append(keys, sort.Key())
		}
	}
	return keys
}
