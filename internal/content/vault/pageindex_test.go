package vault

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"harborline/internal/authority"
	"harborline/internal/content/seal"
	"harborline/internal/sync/item"
)

func TestAGrantAfterADeletionListsOnlyWhatChanged(t *testing.T) {
	const documents, mostPages = 2 * seal.MaxListings, 8
	story(t, func(t *testing.T, r *newsroom) {
		o := r.owner
		var first []Entry
		for i := range (seal.MaxListings + 4) * seal.MaxListings { // Enough for a second level of pages.
			if e := o.put(r.root, fmt.Sprint(i%documents), fmt.Sprint("text ", i/documents)); i < documents {
				first = append(first, e)
			}
		}
		var last *member
		for round := range 5 {
			ok(o.Remove(t.Context(), r.root, first[round*17].Resource))
			before := o.count(r.root, item.Note)
			last = r.person()
			last.setOffline(true)
			if !o.letIn(last, r.toWrite()) {
				t.Fatal("no horizon was drawn")
			}
			if pages := o.count(r.root, item.Note) - before; round > 0 && pages > mostPages {
				t.Errorf("grant %d took %d pages", round, pages)
			}
		}
		last.setOffline(false)
		r.settle()
		last.canOpen(first[1], first[documents-1])
		last.cannotOpen(first[0], first[17], first[68])
		if listed := len(last.paths(r.root)); listed != documents-5 || last.Locked(r.root) > 0 {
			t.Errorf("the newcomer lists %d documents, and %d are locked", listed, last.Locked(r.root))
		}
	})
}

// Granters take turns, so some reach the earlier pages only through an index themselves.
func TestReusedPagesOpenExactlyWhatEachNewcomerMayRead(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		random := rand.New(rand.NewPCG(1, 2))
		granters, live := []*member{r.owner}, [][]Entry{}
		var deleted []Entry
		for round := range 8 {
			for i := range 25 {
				live = append(live, []Entry{r.owner.put(r.root, fmt.Sprint(round, "/", i), "one")})
			}
			for range 3 {
				i := random.IntN(len(live))
				live[i] = append(live[i], r.owner.put(r.root, live[i][0].Path, fmt.Sprint(random.Int())))
			}
			i := random.IntN(len(live))
			deleted = append(append(deleted, live[i]...), ok(r.owner.Remove(t.Context(), r.root, live[i][0].Resource)))
			live = append(live[:i], live[i+1:]...)
			r.settle()

			newcomer, terms := r.person(), authority.Terms{Scope: r.root.ID, Level: authority.Admin, NoHistory: round%3 == 2}
			granters[len(granters)-1].letIn(newcomer, terms)
			r.settle()
			closed := deleted
			for _, versions := range live {
				earlier := versions[:len(versions)-1]
				if newcomer.canOpen(versions[len(earlier)]); terms.NoHistory {
					closed = append(closed[:len(closed):len(closed)], earlier...)
				} else {
					newcomer.canOpen(earlier...)
				}
			}
			if newcomer.cannotOpen(closed...); len(newcomer.paths(r.root)) != len(live) || newcomer.Locked(r.root) > 0 {
				t.Fatalf("newcomer %d lists %d of %d documents, and %d are locked", round, len(newcomer.paths(r.root)), len(live), newcomer.Locked(r.root))
			}
			if !terms.NoHistory {
				granters = append(granters, newcomer)
			}
		}
	})
}
