package typing

import (
	"slices"
	"testing"
)

func TestRunsThatBeginAlikeStayWholeAcrossAShare(t *testing.T) {
	for _, c := range []struct{ base, team, guest, want string }{
		{"", "The", "The", "TheThe"},
		{"The", "TheThe", "The mayor", "TheThe mayor"},
		{"The ", "The The ", "The mayor", "The The mayor"},
		{"The", "The union", "TheThe mayor", "The unionThe mayor"},
		{"Th", "The Th", "The mayor", "The The mayor"},
		{"the ma", "the maThe union", "the mayor", "the mayorThe union"},
	} {
		within := func(typed string) string { return "🚢 Lead. " + typed + "End.\n" }
		base := within(c.base)
		got, _ := withAll(base, slices.Concat(typedChanges(t.Context(), base, within(c.team), true), typedChanges(t.Context(), base, within(c.guest), false)))
		if string(got) != within(c.want) {
			t.Errorf("%+v gives %q", c, got)
		}
	}
}
