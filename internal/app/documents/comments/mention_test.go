package comments

import (
	"slices"
	"testing"

	"harborline/internal/identity"
)

func TestMentions(t *testing.T) {
	ana, anaRuiz, lee, otherLee := identity.PersonID{1}, identity.PersonID{2}, identity.PersonID{3}, identity.PersonID{4}
	people := map[identity.PersonID]string{ana: "Ana", anaRuiz: "Ana Ruiz", lee: "Lee", otherLee: "lee"}
	for text, want := range map[string]struct {
		found   []identity.PersonID
		unknown []string
	}{
		"@ana, ask (@Ana Ruiz) and @Ana": {found: []identity.PersonID{ana, anaRuiz}},
		"@03000000?":                     {found: []identity.PersonID{lee}},
		"@Anatole and @Lee":              {unknown: []string{"Anatole", "Lee"}},
		"tips@Ana.example @ noon @":      {},
	} {
		if found, unknown := mentionsIn(text, people); !slices.Equal(found, want.found) || !slices.Equal(unknown, want.unknown) {
			t.Errorf("%q mentions %v, and not %q", text, found, unknown)
		}
	}
}
