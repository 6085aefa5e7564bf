package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

// droppedRead matches a read of the vault whose error is thrown away.
var droppedRead = regexp.MustCompile(`\b_ :?= (.*([vV]ault(\(\))?|\bv)\.(Notes|Stat|Log|LogBefore|Lookup|LookupAny|List[A-Za-z]*|Origin|ForReading|Open|Layout|Chunks|CrossedEnds|AllCrossed)\(|(catalog\.)?ReadNotes\[)`)

// droppedReads is how many each package may have. The numbers only go down.
var droppedReads = map[string]int{
	"app/people/accesslog":     1,
	"app/lookup/catalog":       6,
	"app/documents/comments":   2,
	"app/documents":            4,
	"app/documents/erasing":    5,
	"app/documents/foldersync": 6,
	"app/people/guests":        6,
	"app/documents/inbox":      1,
	"app/merging/leftovers":    7,
	"app/merging/moves":        6,
	"app/spaces/neighbours":    1,
	"app/lookup/publication":   9,
	"app/publishing":           7,
	"app/documents/search":     1,
	"app/merging/resolve":      12,
	"content/vault":            1,
}

func TestNoNewCodeDropsTheErrorOfARead(t *testing.T) {
	tree, found := os.DirFS("../internal"), map[string]int{}
	err := fs.WalkDir(tree, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(tree, name)
		found[path.Dir(name)] += len(droppedRead.FindAll(source, -1))
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	for dir, count := range found {
		if count > droppedReads[dir] {
			t.Errorf("internal/%s drops the errors of %d reads of the vault, and may drop %d; return the error if vault.Unknown(err), as code.md says", dir, count, droppedReads[dir])
		}
	}
}
