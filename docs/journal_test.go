package docs

import (
	"io/fs"
	"os"
	"slices"
	"testing"
)

func TestEveryJournalEntryIsInTheIndex(t *testing.T) {
	const index = "README.md"
	journal := os.DirFS("../journal")
	source, err := fs.ReadFile(journal, index)
	if err != nil {
		t.Fatal(err)
	}
	links := parsePage(source).links
	entries, _ := fs.Glob(journal, "*.md") // the pattern is sound
	for _, entry := range entries {
		if entry != index && !slices.Contains(links, entry) {
			t.Errorf("journal/%s needs a line in journal/%s", entry, index)
		}
	}
}
