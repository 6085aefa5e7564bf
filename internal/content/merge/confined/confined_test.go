package confined

import (
	"bytes"
	"context"
	"errors"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"harborline/internal/content/merge"
)

// The file's name and its texts are in Latin-1.
const (
	name   = "caf\xe9.md"
	base   = "The caf\xe9 shut.\n\nIt rained.\n\nNobody came.\n"
	first  = "The caf\xe9 opened.\n\nIt rained.\n\nNobody came.\n"
	last   = "The caf\xe9 shut.\n\nIt rained.\n\nAll came.\n"
	rivals = "The caf\xe9 burned.\n\nIt rained.\n\nAll came.\n"
)

func TestTheAnswersAreThoseOfPackageMerge(t *testing.T) {
	for other, merges := range map[string]bool{last: true, rivals: false} {
		old, a, b := []byte(base), []byte(first), []byte(other)
		want, _ := merge.Prose(name, old, a, b, merge.Options{Firm: true})
		if text, clean, err := Files(t.Context(), name, old, a, b); err != nil || clean != merges || clean && !bytes.Equal(text, want.Text) {
			t.Errorf("merging %q gives %q, %v, %v", other, text, clean, err)
		}
		if got, ok, err := Prose(t.Context(), name, old, a, b, merge.Options{Firm: true}); err != nil || !ok || !reflect.DeepEqual(got, want) {
			t.Errorf("merging %q gives %+v, not %+v: %v", other, got, want, err)
		}
		for range 2 { // the second is remembered
			if Judge(t.Context(), name, old, a, b).Clash == merges {
				t.Errorf("%q: Clash disagrees with Files", other)
			}
		}
	}
	if got, want := Diff(t.Context(), "The bar\n", rivals), merge.Diff("The bar\n", rivals); !slices.Equal(got, want) {
		t.Errorf("the edits are %v, not %v", got, want)
	}
}

var (
	whose    job[int]
	crashing job[merged]
	lying    job[[]merge.Edit]
)

func init() {
	whose = newJob("whose", func(texts) int { return os.Getpid() })
	crashing = newJob("crashing", func(texts) merged { panic("on purpose") })
	lying = newJob("lying", func(in texts) []merge.Edit {
		if bytes.HasPrefix(in.A, []byte("far")) {
			return []merge.Edit{{Start: 1 << 20, End: -1}}
		}
		return []merge.Edit{{Text: "forged"}}
	})
}

func TestEachCallHasAProcessOfItsOwn(t *testing.T) {
	one, err := whose.ask(t.Context(), texts{})
	if two, again := whose.ask(t.Context(), texts{}); err != nil || again != nil || one == two || one == os.Getpid() {
		t.Errorf("%d ran it in %d and %d: %v, %v", os.Getpid(), one, two, err, again)
	}
}

func TestAProcessThatFailsOrLiesLosesNothing(t *testing.T) {
	defer func(m job[merged], d job[[]merge.Edit]) { mergeJob, diffJob = m, d }(mergeJob, diffJob)
	mergeJob, diffJob = crashing, lying
	if text, clean, err := Files(t.Context(), "a.md", []byte(base), []byte(first), []byte(last)); text != nil || clean || err != nil {
		t.Errorf("a crash gives %q, %v, %v", text, clean, err)
	}
	for _, before := range []string{"far", "near"} {
		if got := Diff(t.Context(), before, last); !slices.Equal(got, []merge.Edit{{End: len(before), Text: last}}) {
			t.Errorf("the edits are %v", got)
		}
	}
}

func TestAMergeThatIsCancelledIsNoConflict(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, _, err := Files(ctx, name, []byte(base), []byte(first), []byte(last)); !errors.Is(err, context.Canceled) {
		t.Errorf("it ends with %v", err)
	}
}

func BenchmarkMerge(b *testing.B) {
	rest := strings.Repeat("The port paid three times its own estimate.\n", 500)
	old, one, other := []byte(base+rest), []byte(first+rest), []byte(last+rest)
	b.Run("in the peer", func(b *testing.B) {
		for b.Loop() {
			merge.Files(name, old, one, other)
		}
	})
	b.Run("confined", func(b *testing.B) {
		for b.Loop() {
			_, _, _ = Files(b.Context(), name, old, one, other)
		}
	})
}
