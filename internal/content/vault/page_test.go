package vault

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestPagesAddUpToTheListingAsItChanges(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		m, random := r.owner, rand.New(rand.NewPCG(1, 2))
		names := func(entries []Entry) (list []string) {
			for _, e := range entries {
				list = append(list, fmt.Sprint(e.Path, " ", e.Version))
			}
			return list
		}
		for range 150 {
			path := fmt.Sprintf("%c/%d.md", 'a'+random.IntN(3), random.IntN(6))
			if old, err := m.Lookup(r.root, path); err == nil && random.IntN(3) == 0 {
				ok(m.Remove(t.Context(), r.root, old.Resource))
			} else { // A new document at a path that is taken gets another name.
				ok(m.Put(t.Context(), r.root, Write{Path: path, New: random.IntN(4) == 0}, strings.NewReader(fmt.Sprint(random.Int()))))
			}

			page := Page{Prefix: []string{"", "b/", "c/3"}[random.IntN(3)], Limit: 1 + random.IntN(4), Deleted: random.IntN(2) == 0}
			want := ok(m.List(r.root)).Entries
			if page.Deleted {
				want = append(want, ok(m.ListDeleted(r.root))...)
			}
			want = slices.DeleteFunc(want, func(e Entry) bool { return !strings.HasPrefix(e.Path, page.Prefix) })
			slices.SortFunc(want, func(a, b Entry) int { return strings.Compare(a.Path, b.Path) })
			var got []Entry
			for {
				entries := ok(m.ListPage(r.root, page))
				if got = append(got, entries...); len(entries) != page.Limit {
					break
				}
				page.After = entries[len(entries)-1].Path
			}
			if !slices.Equal(names(got), names(want)) {
				t.Fatalf("pages of %+v add up to\n%q, not\n%q", page, names(got), names(want))
			}
		}
	})
}
