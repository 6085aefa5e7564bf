package docs

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestPromisesPageNamesRealTests(t *testing.T) {
	var source strings.Builder
	tree := os.DirFS("..")
	if err := fs.WalkDir(tree, ".", func(path string, entry fs.DirEntry, err error) error {
		if path == ".git" && entry.IsDir() { // In a worktree it is a file, and SkipDir would end the walk.
			return fs.SkipDir
		} else if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		text, err := fs.ReadFile(tree, path)
		source.Write(text)
		return err
	}); err != nil {
		t.Fatal(err)
	}
	page, err := os.ReadFile("promises.md")
	if err != nil {
		t.Fatal(err)
	}
	names := regexp.MustCompile(`\bTest[A-Z]\w+`).FindAllString(string(page), -1)
	if len(names) == 0 {
		t.Error("the page names no test")
	}
	for _, name := range names {
		if !strings.Contains(source.String(), "func "+name+"(") {
			t.Errorf("there is no %s", name)
		}
	}
}
