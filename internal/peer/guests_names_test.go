package peer_test

import (
	"fmt"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestTheTeamKnowsAGuestByHisOwnNameAndNotByAnAdmins(t *testing.T) {
	const private = "my mole"
	c, ctx, story := newColleagues(t), t.Context(), testnet.Doc("news:story.md")
	gus := testnet.Device(t, "Gus", c.host)
	must(c.ana.AddContact(ctx, private, gus.Self.Card))(t)
	shared := must(c.ana.ShareDocument(ctx, client.ShareRequest{Doc: story, Who: private, Level: client.Read}))(t)
	must(gus.Join(ctx, shared.Link))(t)
	until(t, "the team to know the guest's name", func() bool {
		shares := must(c.ben.Shares(ctx, story))(t)
		if shown := fmt.Sprint(shares, must(c.ben.Who(ctx, story.String()))(t)); strings.Contains(shown, private) {
			t.Fatalf("a colleague is shown %s", shown)
		}
		return len(shares) == 1 && shares[0].Name == "Gus"
	})
	v, team := c.ben.Running.Documents.Vault, located(t, c.ben, story.String()).Scope
	for _, topic := range v.Topics(team, "share") {
		for _, n := range must(v.Notes(team, topic))(t) {
			if strings.Contains(string(n.Value), private) {
				t.Errorf("a colleague's device has the name in %s", topic)
			}
		}
	}
	if shared.Name != private {
		t.Errorf("the admin herself is shown %q", shared.Name)
	}
}
