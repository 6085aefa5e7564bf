package peer_test

import (
	"fmt"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

func TestABundleMakesNoLateWordsCurrentOnAReadersDevice(t *testing.T) {
	testnet.Virtual(t, testABundleMakesNoLateWordsCurrentOnAReadersDevice)
}

func testABundleMakesNoLateWordsCurrentOnAReadersDevice(t *testing.T) {
	ada, ben := pair(t)
	cat, dan, doc := testnet.Device(t, "Cat"), testnet.Device(t, "Dan"), "Courier:story.md"
	ada.Write(doc, draft, client.Local)
	ada.Share(cat, "Courier", client.Write)
	ada.Share(dan, "Courier", client.Read)
	cat.AwaitText(doc, draft)
	dan.AwaitText(doc, draft)
	ben.Start().AwaitText(doc, draft)
	ben.Stop()
	cat.Stop()
	must(ada.Revoke(t.Context(), client.RevokeRequest{Who: cat.Self.Card, Scope: "Courier"}))(t)
	ada.Stop()
	dan.Stop()

	cat.Start().Write(doc, anasEdit, client.Local)
	file := bundleFor(t, cat, ben)
	cat.Stop()
	takeBundle(t, ben.Start(), file)
	ben.AwaitText(doc, anasEdit)
	ben.Write(doc, bothEdit, client.Local)
	file = bundleFor(t, ben, dan)
	ben.Stop()

	takeBundle(t, dan.Start(), file)
	for range 2 {
		if text, err := dan.ReadAll(t.Context(), testnet.Doc(doc), ""); err == nil || !strings.Contains(err.Error(), "disputed") {
			t.Errorf("the story reads %q: %v", text, err)
		}
		dan.Stop()
		dan.Start()
	}
}

func TestABundleMakesNoLateWordsCurrentOnTheRemoversDevice(t *testing.T) {
	t.Parallel()
	ada, ben := pair(t)
	cat, doc := testnet.Device(t, "Cat"), "Courier:story.md"
	ada.Write(doc, draft, client.Local)
	ada.Share(cat, "Courier", client.Write)
	cat.AwaitText(doc, draft)
	ben.Start().AwaitText(doc, draft)
	ben.Stop()
	cat.Stop()
	must(ada.Revoke(t.Context(), client.RevokeRequest{Who: cat.Self.Card, Scope: "Courier", Waiting: client.Waiting{NoWait: true}}))(t)
	ada.Stop()

	cat.Start().Write(doc, anasEdit, client.Local)
	file := bundleFor(t, cat, ben)
	cat.Stop()
	takeBundle(t, ben.Start(), file)
	ben.AwaitText(doc, anasEdit)
	ben.Write(doc, bothEdit, client.Local)
	file = bundleFor(t, ben, ada)
	ben.Stop()

	takeBundle(t, ada.Start(), file)
	if text, err := ada.ReadAll(t.Context(), testnet.Doc(doc), ""); err == nil && strings.Contains(string(text), "leased") {
		t.Errorf("the story reads %q", text)
	}
}

func TestEveryChangeThatColleaguesBuiltOnALateEditIsInTheCurrentText(t *testing.T) {
	c, doc, notes := newColleagues(t), "news:story.md", ""
	dan := testnet.Device(t, "Dan", c.host)
	c.ana.Share(dan, "news", client.Write)
	dan.AwaitText(doc, draft)
	dan.Stop()
	late := c.lateEditReachesBen(func() {
		at := located(t, c.ben, doc)
		it, blobs, err := c.ben.Running.Guests.Node.Reader.Load(at.Scope.Space, must(item.ParseID(c.stat(c.ben, doc).Version))(t))
		must(0, err)(t)
		for i := range 20 {
			notes += fmt.Sprintf("\nNote %d was checked.\n", i)
			c.ben.Write(doc, anasEdit+notes, client.Local)
		}
		c.ben.Stop()
		must(0, dan.Start().Running.Guests.Node.Import(it, blobs))(t)
		dan.AwaitText(doc, anasEdit)
		dan.Write(doc, strings.Replace(anasEdit, "Workers", "Dockers", 1), client.Local)
		dan.Stop()
		c.ben.Start()
	})
	dan.Start()
	want := strings.Replace(draft, "Workers", "Dockers", 1) + notes
	for _, p := range []*testnet.Peer{c.ana, c.ben, dan} {
		p.AwaitText(doc, want)
	}
	review(t, c.ana, c.awaitSetAside(late.Version), false)
	c.awaitReview(c.ana, 0)
	c.ana.AwaitText(doc, want)
}

func TestANameThatIsOnlyLikeALateOneDisputesNothing(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		const doc, late, his = "news:story.md", "\nAsk for Robin.\n", "\nIt sailed to Rome.\n"
		c := colleaguesIn(t)
		c.lateWriteReachesBen(doc, draft+late, func() { c.ben.Write(doc, draft+late+his, client.Local) })
		c.ana.AwaitText(doc, draft+his)
		if q := c.awaitQuestion(c.ana, doc); !q.Holds {
			t.Errorf("the question is %+v", q)
		}
	})
}
