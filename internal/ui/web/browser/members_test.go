//go:build browser

package browser

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAKeeperImportsATeamLetsItInAndSuspendsOneOfIt(t *testing.T) {
	t.Parallel()
	host := testnet.Community(t, 1)[0]
	kim, sam := testnet.Device(t, "Kim", host), testnet.Device(t, "Sam", host)
	must(kim.CreateSpace(t.Context(), client.SpaceRequest{Name: "Courier"}))(t)
	kim.Write("Courier:a", "text", client.Replicated)
	a := open(t, kim)
	a.click("Members")
	a.click("Start a list")
	a.set("name", "Harbor")
	a.submit("Start")
	a.see("send this to one of its operators")
	must(host.ServeList(t.Context(), client.ServeListRequest{Link: must(kim.Cooperative(t.Context()))(t).Link}))(t)
	a.see("Find a member")

	table := filepath.Join(t.TempDir(), "people.csv")
	if err := os.WriteFile(table, []byte("Name,Teams,Card\nSam <b>Li,desk,"+sam.Self.Card+"\nBo,desk,\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	a.click("Import a file")
	a.do(chromedp.SetUploadFiles(chromedp.CSS("dialog input[type=file]"), []string{table}))
	a.click("Next")
	a.seeIn("dialog", "These teams will be made")
	a.click("Import")
	a.see("Download the invitations")
	a.click("Done")
	a.see("Sam <b>Li")
	a.inspect("members")

	b := open(t, sam)
	b.click("Inbox")
	b.see("has put you on the list of members")
	b.click("Join")
	b.see("You have joined Harbor")

	a.click("Courier")
	a.click("Who can see this")
	a.see("This space follows your list of members")
	a.click("Add a team")
	a.until(`() => document.querySelector('dialog select[name=team]')?.validity.valueMissing`)
	a.set("team", "desk")
	a.submit("Add")
	a.see("The team desk", "as one of the team desk")
	a.inspect("team-access")
	sam.AwaitText("Courier:a", "text")

	a.click("Members")
	a.click("Teams")
	a.see("Can edit in Courier", "Make lead")
	a.inspect("teams")
	a.until(`address => Boolean(location.hash = address)`, "#/sees/"+sam.Self.Person)
	a.see("can see", "member of the team desk")
	a.inspect("sees")

	a.click("Members")
	a.click("Remove Sam <b>Li from everything")
	a.seeIn("dialog", "would also be suspended")
	a.submit("Remove")
	a.seeIn("dialog", "Every community peer has confirmed it")
	a.click("Done")
	a.see("Suspended")
	b.click("Members")
	b.see("The keepers have suspended you")
}

func TestAnOperatorNamesTheirPeerAndDropsAPageAndAKeeperSeesTheNetwork(t *testing.T) {
	t.Parallel()
	host := testnet.Community(t, 1)[0]
	kim := testnet.Device(t, "Kim", host)
	must(host.ServeList(t.Context(), client.ServeListRequest{Link: must(kim.StartCooperative(t.Context(), client.CooperativeRequest{Name: "Harbor"}))(t).Link}))(t)
	must(kim.Members(t.Context(), client.MemberSearch{}))(t)
	space := must(kim.CreateSpace(t.Context(), client.SpaceRequest{Name: "Courier"}))(t).Space
	kim.Write("Courier:a", "text", client.Replicated)
	page := must(kim.Publish(t.Context(), client.PublishRequest{Doc: testnet.Doc("Courier:a")}))(t)

	op := open(t, host)
	op.click("Hosted spaces")
	op.see(space[:12], "It hosts for the members of the cooperative")
	op.click("Change the name, the contact and whom it hosts for")
	op.set("name", "Harbor <b>Library")
	op.set("contact", "ops@example.org")
	op.submit("Save")
	op.see("Harbor <b>Library")
	op.click("Drop a public page")
	op.set("what", page.Link)
	op.submit("Drop")
	op.see("Dropped", page.Resource[:12])
	op.inspect("hosted")

	testnet.Eventually(t, "the directory to have the name", func() error {
		if must(host.Network(t.Context()))(t).Peers[0].Name == "" {
			return errors.New("it has none")
		}
		return nil
	})
	a := open(t, kim)
	a.click("Members")
	a.click("Network")
	a.see("Harbor <b>Library", "ops@example.org", "of 1 community peer")
	a.inspect("network")
}
