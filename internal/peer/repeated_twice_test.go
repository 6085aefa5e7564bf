package peer_test

import (
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

func TestEditsThatTwoDevicesMakeAgainAfterARemovalLeaveNoConflictCopy(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		c := colleaguesIn(t)
		c.ana.Config.NoSettling, c.ben.Config.NoSettling = true, true
		wordings, at := []string{"Ships left.", "Ships sailed."}, located(t, c.ana, "news:story.md")
		var saves []client.Written
		c.lateEditReachesBen(func() {
			for _, words := range wordings {
				time.Sleep(time.Second)
				saves = append(saves, c.ben.Write("news:story.md", edited(anasEdit, "Ships waited.", words), client.Local))
			}
		})
		c.awaitSetAside(saves[1].Version)
		whileOffline(c.ana, func() { // She writes what her device would, if it had not heard of his doing so in time.
			v, parent := c.ana.Running.Documents.Vault, must(item.ParseID(c.story.Version))(t)
			for i, save := range saves {
				original := must(v.Stat(at.Scope, at.Resource, must(item.ParseID(save.Version))(t)))(t)
				w := vault.Write{Resource: at.Resource, Parents: []item.ID{parent}, Time: original.Time, Again: true}
				parent = must(v.Put(t.Context(), at.Scope, w, strings.NewReader(edited(draft, "Ships waited.", wordings[i]))))(t).Version
			}
		})
		c.ben.Stop()
		c.ana.Config.NoSettling, c.ben.Config.NoSettling = false, false
		c.ben.Start().AwaitText("news:story.md", edited(draft, "Ships waited.", "Ships sailed."))
		latest := edited(draft, "Ships waited.", "Ships sank.")
		c.ben.Write("news:story.md", latest, client.Replicated)
		c.ana.Start()
		time.Sleep(time.Minute)
		c.awaitTexts(c.ana, latest)
		if now := c.stat(c.ana, "news:story.md"); len(now.Concurrent) > 0 {
			t.Errorf("it lies beside %v", now.Concurrent)
		}
	})
}

func TestANewcomerGetsNoNameWhoseRedactionIsYetToBeMadeAgain(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		c, doc := colleaguesIn(t), testnet.Doc("news:story.md")
		base, dan := c.begin(sourcedStory), testnet.Device(t, "Dan", c.host)
		c.ana.Config.NoSettling, c.ben.Config.NoSettling = true, true
		late, hers := edited(sourcedStory, "both times", "twice"), edited(sourcedStory, "mayor", "deputy")
		var cut client.Written
		c.lateWriteReachesBen(doc.String(), late, func() {
			cut = c.ben.Write(doc.String(), edited(late, "Robin Example", "a clerk"), client.Local)
		})
		c.awaitSetAside(cut.Version)
		c.ben.Stop()
		must(c.ana.Put(t.Context(), doc, strings.NewReader(hers), client.WriteOptions{Base: base, Fork: true}))(t)
		granted := must(c.ana.Grant(t.Context(), client.GrantRequest{Who: dan.Self.Card, Scope: "news", Level: client.Read, NoHistory: true}))(t)
		must(dan.Join(t.Context(), granted.Link))(t)
		time.Sleep(time.Minute)
		c.wantNoCurrentText(dan, "Robin")

		c.ana.Stop()
		c.ana.Config.NoSettling = false
		c.ana.Start()
		dan.AwaitText(doc.String(), edited(hers, "Robin Example", "a clerk"))
	})
}
