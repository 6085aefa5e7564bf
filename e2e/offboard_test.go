package e2e

import (
	"slices"
	"strings"
	"testing"

	"harborline/client"
)

func TestOffboardingOnADeviceThatWasLinkedToSomeSpacesExits3(t *testing.T) {
	hosts, people := network(t, 1, 2)
	desktop, leaver := people[0], people[1]
	for _, space := range []string{"paper", "probe"} {
		desktop.run("space", "create", space, "--host", hosts[0].Card)
		desktop.grant(leaver, space, client.Write)
		desktop.put(space+":a", "text", client.Replicated)
	}
	laptop := desktop.link("laptop", "--space", "paper")
	laptop.reads("paper:a", "text")

	o := laptop.try("--json", "offboard", leaver.Card, "--yes", patiently)
	if o.code != 3 || !strings.Contains(o.stderr, "not told of your others") {
		t.Fatalf("offboarding: %v", o)
	}
	if done := decode[client.Offboarded](t, o.stdout).Spaces; len(done) != 1 || done[0].Name != "paper" || !slices.Contains(done[0].Lost, leaver.Person) {
		t.Errorf("it was done in %+v", done)
	}
}

func TestOffboardingExits3IfTheyMayBeInAClosedGroup(t *testing.T) {
	_, people := network(t, 1, 3)
	owner, editor, leaver := people[0], people[1], people[2]
	owner.run("space", "create", "paper")
	owner.run("group", "create", "paper/probe")
	owner.grant(leaver, "paper/probe", client.Write)
	owner.put("paper:a", "text", client.Replicated)
	editor.run("join", owner.grant(editor, "paper", client.Write).Link)
	editor.reads("paper:a", "text")

	if o := editor.try("offboard", leaver.Card, "--yes", "--only-mine", patiently); o.code != 3 || !strings.Contains(o.stderr, "closed group of: paper") {
		t.Errorf("offboarding by someone who is not shown the group: %v", o)
	}
	owner.run("offboard", leaver.Card, "--yes", "--only-mine", patiently)
}
