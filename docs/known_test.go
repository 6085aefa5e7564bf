package docs

import (
	"io/fs"
	"os"
	"slices"
	"testing"
)

func TestEveryScriptThatIsExpectedToFailIsAKnownIssue(t *testing.T) {
	tree := os.DirFS("..")
	source, err := fs.ReadFile(tree, "docs/known-issues.md")
	if err != nil {
		t.Fatal(err)
	}
	links := parsePage(source).links
	scripts, _ := fs.Glob(tree, "e2e/known/*.py") // the pattern is sound
	for _, script := range scripts {
		if !slices.Contains(links, "../"+script) {
			t.Errorf("%s needs a line in docs/known-issues.md", script)
		}
	}
}
