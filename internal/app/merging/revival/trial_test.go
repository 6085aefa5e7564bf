package revival

import (
	"flag"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
)

var trialPages = flag.String("pages", "", "a directory of Markdown files for TestTrialOfStaleEdits")

// A colleague cuts a piece of a page. One edit is then made of the page as it was, which is stale, and of the page as it is, which is innocent.
func TestTrialOfStaleEdits(t *testing.T) {
	if *trialPages == "" {
		t.Skip("it needs -pages")
	}
	var pages []string
	root := os.DirFS(*trialPages)
	if err := fs.WalkDir(root, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".md" {
			return err
		}
		page, err := fs.ReadFile(root, name)
		pages = append(pages, string(page))
		return err
	}); err != nil {
		t.Fatal(err)
	}
	for unit, separator := range map[string]string{"line": "\n", "word": " "} {
		for name, edit := range map[string]func(pieces []string, at int, cut, spare string){
			"an addition at the end": func(pieces []string, _ int, _, spare string) { pieces[len(pieces)-1] += separator + spare },
			"an addition before it":  func(pieces []string, at int, _, spare string) { pieces[at] = spare + separator + pieces[at] },
			"its twin is deleted": func(pieces []string, at int, cut, _ string) {
				if twin := slices.Index(pieces[:at], cut); twin >= 0 {
					pieces[twin] = ""
				}
			},
		} {
			t.Run(unit+"/"+name, func(t *testing.T) {
				t.Parallel()
				random, counts := rand.New(rand.NewPCG(1, 1)), map[string]int{}
				for _, page := range slices.Repeat(pages, 8) {
					pieces := slices.DeleteFunc(strings.Split(page, separator), func(piece string) bool { return piece == "" })
					if len(pieces) < 4 {
						continue
					}
					from, at := random.IntN(len(pieces)), random.IntN(len(pieces)-1)
					spare := pieces[from]
					stale := slices.Delete(pieces, from, from+1)
					innocent, cut := slices.Clone(stale), stale[at]
					innocent[at] = ""
					join := func(pieces []string) text { return split(strings.Join(pieces, separator)) }
					old, now := join(stale), join(innocent)
					asks := func(pieces []string) bool {
						edit(pieces, at, cut, spare)
						return join(pieces).addedTo(now, now).returnedFrom(old) != ""
					}
					if asks(innocent) {
						counts["innocent, but held"]++
					}
					switch {
					case asks(stale):
						counts["held"]++
					case len(split(cut).words) == 0:
						counts["no word was cut"]++
					default:
						counts["missed"]++
						t.Logf("missed %q in %q", cut, stale[max(at-3, 0):min(at+3, len(stale))])
					}
				}
				if t.Log(counts); unit == "line" && counts["missed"] > 0 {
					t.Error("a line came back unasked")
				}
			})
		}
	}
}
