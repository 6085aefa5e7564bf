package docs

import (
	"cmp"
	"io/fs"
	"os"
	"strings"
	"testing"
	"unicode"
)

// To meet a budget, drop a fact or move it to the journal. Never shorten a sentence until it needs decoding.
const (
	manualBudget  = 44000
	newPageBudget = 1000
)

var pageBudgets = map[string]int{
	"checks.md":                    900,
	"code.md":                      1350,
	"getting-started.md":           600,
	"glossary.md":                  1000,
	"known-issues.md":              3050,
	"load.md":                      1350,
	"overview.md":                  700,
	"performance.md":               1000,
	"promises.md":                  2450,
	"threat-model.md":              2800,
	"operators/hosts.md":           900,
	"operators/operating.md":       1850,
	"operators/providers.md":       450,
	"operators/releases.md":        450,
	"operators/sizing.md":          400,
	"reference/api.md":             2200,
	"reference/cli.md":             1300,
	"reference/documents.md":       1750,
	"reference/lease.md":           1500,
	"reference/limits.md":          1950,
	"reference/members.md":         750,
	"reference/merging.md":         850,
	"reference/network.md":         950,
	"reference/protocol.md":        1400,
	"reference/rules.md":           4650,
	"reference/store.md":           1000,
	"reference/upgrades.md":        700,
	"reporters/devices.md":         1050,
	"reporters/erasing.md":         850,
	"reporters/folders.md":         900,
	"reporters/inbox.md":           450,
	"reporters/leaks.md":           700,
	"reporters/members.md":         950,
	"reporters/owners.md":          600,
	"reporters/phones.md":          550,
	"reporters/publishing.md":      1150,
	"reporters/redacting-pages.md": 450,
	"reporters/redacting.md":       700,
	"reporters/removing.md":        800,
	"reporters/sharing.md":         950,
	"reporters/sources.md":         900,
	"reporters/writing.md":         950,
}

func TestTheManualKeepsToItsWordBudget(t *testing.T) {
	manual, total := os.DirFS("."), 0
	for _, pattern := range []string{"*.md", "*/*.md"} {
		names, _ := fs.Glob(manual, pattern) // the patterns are sound
		for _, name := range names {
			source, err := fs.ReadFile(manual, name)
			if err != nil {
				t.Fatal(err)
			}
			words := countWords(string(source))
			if budget := cmp.Or(pageBudgets[name], newPageBudget); words > budget {
				t.Errorf("docs/%s has %d words, and may have %d: drop a fact, or move it to the journal", name, words, budget)
			}
			total += words
		}
	}
	if total == 0 || total > manualBudget {
		t.Errorf("the manual has %d words, and should have 1 to %d", total, manualBudget)
	}
}

// countWords leaves out marks that stand alone, such as the walls of a table.
func countWords(text string) (words int) {
	for field := range strings.FieldsSeq(text) {
		if strings.ContainsFunc(field, func(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) }) {
			words++
		}
	}
	return words
}
