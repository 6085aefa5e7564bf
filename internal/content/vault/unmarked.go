package vault

import "harborline/internal/content/document"

// marksOf returns a version's marks. One from an earlier release may not say whether it is a whole file or an application's chunks.
// It counts as a file if one of its document's heads is, since an application that merges for itself writes none.
func (s *scope) marksOf(ver *version) document.Marks {
	if ver.Marks != 0 || ver.Deleted || s.public {
		return ver.Marks
	}
	doc, _ := s.v.node.Reader.Document(s.Space, ver.item.Resource) // An unknown one has no heads.
	for _, id := range doc.Heads[:min(len(doc.Heads), maxVersionsTried)] {
		if head, err := s.version(doc.Resource, id); err == nil && head.Marks.Has(document.Mergeable) {
			return document.Mergeable
		}
	}
	return 0
}
