package e2e

import (
	"strings"
	"testing"

	"harborline/client"
)

func TestAQuestionInAScriptSuggestsOnlyFlagsThatTheCommandHas(t *testing.T) {
	_, people := network(t, 1, 1)
	owner := people[0]
	owner.run("space", "create", "paper")
	if o := owner.try("space", "keep", "paper", "90"); o.code != 2 || !strings.Contains(o.stderr, "--yes") || strings.Contains(o.stderr, "--dry-run") {
		t.Errorf("with no terminal: %v", o)
	}
}

func TestSomeoneWhoIsNotShownPublicationsIsNotToldThatThereAreNone(t *testing.T) {
	_, people := network(t, 1, 2)
	editor, reader := people[0], people[1]
	editor.run("space", "create", "paper")
	editor.put("paper:story.md", "One.\n", client.Saved)
	editor.publish("paper:story.md")
	editor.run("grant", reader.Card, "paper", "--level", "read", "--no-history")
	reader.reads("paper:story.md", "One.\n")
	if o := reader.try("publish", "list"); o.code != 0 || !strings.Contains(o.stdout+o.stderr, "in the spaces whose public copies you may list") {
		t.Errorf("the list of all spaces: %v", o)
	}
}
