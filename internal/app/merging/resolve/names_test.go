package resolve

import "testing"

func TestARenameOnALateOneKeepsOnlyItsOwnPart(t *testing.T) {
	for _, c := range []struct{ before, late, renamed, want string }{
		{"drafts/story.md", "drafts/bribes.md", "drafts/bribes.md", "drafts/story.md"},
		{"drafts/story.md", "drafts/bribes.md", "final/bribes.md", "final/story.md"},
		{"drafts/story.md", "drafts/bribes.md", "drafts/port.md", "drafts/port.md"},
		{"drafts/story.md", "drafts/bribes/story.md", "final/bribes/story.md", "final/story.md"},
		{"drafts/may/story.md", "drafts/bribes.md", "final/bribes.md", "final/may/story.md"},
		{"story.md", "bribes/story.md", "bribes/port.md", "port.md"},
		{"story.md", "bribes.md", "final/bribes.md", "final/story.md"},
		{"drafts/story.md", "drafts/story.md", "port.md", "port.md"},
	} {
		if got := renamedLike(c.before, c.late, c.renamed); got != c.want {
			t.Errorf("%+v gives %q", c, got)
		}
	}
}
