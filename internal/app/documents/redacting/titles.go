package redacting

import (
	"slices"
	"strconv"

	"harborline/internal/content/merge"
	"harborline/internal/sync/item"
)

// titleWith returns a path with blanks. A number other than zero follows the first of them.
func titleWith(path string, blanks []merge.Span, number int) string {
	title := merge.Blanked(path, blanks)
	if number == 0 || len(blanks) == 0 {
		return title
	}
	end := blanks[0].Start + len(merge.Blank)
	return title[:end] + " " + strconv.Itoa(number) + title[end:]
}

// freeNumber returns the first number with which no title in the family becomes one that another document has had.
// Stories that are named after their subjects would otherwise all get one name, and pass for each other's conflict copies.
func (s *survey) freeNumber() (number int) {
	isOutside := func(resource item.ResourceID) bool {
		return !slices.ContainsFunc(s.family, func(m member) bool { return m.Resource == resource })
	}
	clashes := func(m member) bool {
		if len(m.log) == 0 {
			return false
		}
		path := m.log[len(m.log)-1].Path
		blanks := s.words.Find(path)
		return len(blanks) > 0 && slices.ContainsFunc(s.Vault.Namesakes(m.Scope, titleWith(path, blanks, number)), isOutside)
	}
	for slices.ContainsFunc(s.family, clashes) {
		number = max(number+1, 2)
	}
	return number
}
