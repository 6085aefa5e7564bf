package cli

import (
	"reflect"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

func TestOnlyTheNamedCommandIsModelled(t *testing.T) {
	modelled := func(args ...string) []*kong.Node { return kong.Must(grammarFor(args).Interface()).Model.Children }
	all := kong.Must(new(commands)).Model.Children
	for _, command := range all {
		if got := modelled("--json", "--home", "ls", command.Name, "get"); !command.Hidden && (len(got) != 1 || got[0].Name != command.Name) {
			t.Errorf("%s: %d commands, the first %s", command.Name, len(got), got[0].Name)
		}
	}
	for _, args := range []string{"", "--help", "--help ls", "--version", "--home ls", "lss", "globals", "__complete ls"} {
		if got := modelled(strings.Fields(args)...); len(got) != len(all) {
			t.Errorf("%q: %d commands of %d", args, len(got), len(all))
		}
	}
}

func TestNoCommandMeansStart(t *testing.T) {
	for args, starts := range map[string]bool{"": true, "--home dir": true, "--json --home=dir": true, "--home": false, "--help": false, "--version": false, "ls": false} {
		if got := shorthand(strings.Fields(args)); (commandWord(got) == "start") != starts {
			t.Errorf("%q becomes %q", args, got)
		}
	}
}

func TestHelpWorksAfterTheGlobalFlags(t *testing.T) {
	for _, args := range []string{"help put", "--home dir help put", "--json --home=dir help put"} {
		if got := strings.Join(shorthand(strings.Fields(args)), " "); got != "put --help" {
			t.Errorf("%q becomes %q", args, got)
		}
	}
}

func TestTheReviewsUnderInboxKeepTheirOldNames(t *testing.T) {
	for _, line := range []string{"notice", "notice accept id", "set-aside", "set-aside decline v", "unsaved", "late list paper", "reissue paper --cut id"} {
		var targets []any
		for _, args := range [][]string{strings.Fields(line), strings.Fields("inbox " + line)} {
			parsed, err := kong.Must(grammarFor(args).Interface()).Parse(args)
			if err != nil {
				t.Fatalf("%q: %v", args, err)
			}
			targets = append(targets, parsed.Selected().Target.Interface())
		}
		if !reflect.DeepEqual(targets[0], targets[1]) {
			t.Errorf("%q is %#v, and under inbox %#v", line, targets[0], targets[1])
		}
	}
}
