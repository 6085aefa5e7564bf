package release

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestTheVersionIsThatOfTheChangelog(t *testing.T) {
	log, err := os.ReadFile("../../../CHANGELOG.md")
	if err != nil {
		t.Fatal(err)
	}
	want := string(regexp.MustCompile(`(?m)^## ([0-9]\S*)`).FindSubmatch(log)[1])
	if strings.Contains(string(log), "\n## Unreleased") {
		want += "+dev"
	}
	if source != want {
		t.Errorf("set source in release.go to %q", want)
	}
}

func TestWhatAPeerSaysIsFrozen(t *testing.T) {
	for text, want := range map[string]Info{
		"2 1 6 0.9.0":            {2, 1, 6, "0.9.0"},
		"2 1 6 0.9.0 more words": {2, 1, 6, "0.9.0"},
		"1 1 5 -":                {1, 1, 5, ""},
		"1 1 5 \x1b[2J":          {1, 1, 5, ""},
		"1 70000 5 -":            {},
		"":                       {},
	} {
		if got := Parse(text); got != want || Parse(want.String()) != want {
			t.Errorf("%q reads as %+v, want %+v", text, got, want)
		}
	}
	if !This().WorksWith(This()) || This().WorksWith(Info{}) {
		t.Error("a release works with itself, and with none that has no levels")
	}
}
