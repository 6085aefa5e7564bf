package resolve

import "testing"

func TestAPathMergesByItsParts(t *testing.T) {
	for _, c := range []struct{ base, one, other, want string }{
		{"port/marrow.md", "port/marrow.md", "port/clerk.md", "port/clerk.md"},
		{"port/marrow.md", "harbour/marrow.md", "port/clerk.md", "harbour/clerk.md"},
		{"marrow.md", "port/marrow.md", "clerk.md", "port/clerk.md"},
		{"port/marrow.md", "marrow.md", "port/clerk.md", "clerk.md"},
		{"port/marrow/a.md", "harbour/marrow/a.md", "port/clerk/a.md", "harbour/clerk/a.md"},
		{"port/marrow/a.md", "harbour/marrow/a.md", "port/a.md", "harbour/a.md"},
		{"port/marrow/a.md", "old/port/marrow/a.md", "port/clerk/b.md", "old/port/clerk/b.md"},
		{"port/marrow/a.md", "port/marrow/may/a.md", "port/clerk/a.md", "port/clerk/may/a.md"},
		{"marrow/a.md", "old/marrow/a.md", "clerk/a.md", "old/clerk/a.md"},
		{"port/a.md", "harbour/a.md", "harbour/b.md", "harbour/b.md"},
		{"marrow/a.md", "Marrow 2/a.md", "clerk/a.md", "clerk/a.md"},
		{"marrow-talk.md", "marrow-talk-final.md", "talk.md", "talk.md"},
	} {
		for _, got := range []string{MergePaths(c.base, c.one, c.other), MergePaths(c.base, c.other, c.one)} {
			if got != c.want {
				t.Errorf("%+v gives %q", c, got)
			}
		}
	}
	for _, c := range [][3]string{{"a.md", "b.md", "c.md"}, {"a.md", "b/a.md", "c/a.md"}, {"a/a.md", "b/a.md", "c/a.md"}, {"", "a/a.md", "b/b.md"}} {
		if got := MergePaths(c[0], c[1], c[2]); got != c[1] {
			t.Errorf("%q gives %q", c, got)
		}
	}
}
