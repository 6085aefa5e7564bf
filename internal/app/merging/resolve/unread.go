package resolve

import (
	lru "github.com/hashicorp/golang-lru/v2"

	"harborline/internal/content/filetext"
	"harborline/internal/sync/item"
)

// The words of a file may be read only in part, as past a cap. What they show to be gone is gone, but they cannot show that nothing is.

// partlyRead has, for the versions whose words have been extracted, whether some were missed.
var partlyRead, _ = lru.New[item.ID, bool](maxStepsKept)

func isPart(text filetext.Text) bool { return text.Gap != "" && !text.OnlyMedia }

// anyReadInPart reports whether [joiner.wording] has only some of the words of one of some drafts.
func (j *joiner) anyReadInPart(drafts ...*draft) (bool, error) {
	for _, d := range drafts {
		if d.merged || d.Deleted {
			continue
		}
		partly, known := partlyRead.Get(d.Version)
		if !known {
			j.wordings.Remove(d.Version)
			if _, _, err := j.wording(d); err != nil {
				return false, err
			}
			partly, _ = partlyRead.Get(d.Version)
		}
		if partly {
			return true, nil
		}
	}
	return false, nil
}
