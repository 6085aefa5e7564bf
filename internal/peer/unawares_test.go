package peer_test

import (
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

// lateEditReachesBen has Cat edit after her removal. Ben gets that and acts, before either has heard of the removal.
// Package sim shows how a host comes to its verdict. Here it only signs that.
func (c *colleagues) lateEditReachesBen(ben func()) client.Written {
	return c.lateWriteReachesBen("news:story.md", anasEdit, ben)
}

func (c *colleagues) lateWriteReachesBen(doc, text string, ben func()) client.Written {
	return c.lateWorkReachesBen(doc, text, func() client.Written { return c.cat.Write(doc, text, client.Local) }, ben)
}

func (c *colleagues) lateWorkReachesBen(doc, text string, cat func() client.Written, ben func()) client.Written {
	in, check := located(c.T, c.ana, "news:story.md").Scope, func(err error) { must(0, err)(c.T) }
	c.cat.Stop()
	c.ben.Stop()
	must(c.ana.Revoke(c.Context(), client.RevokeRequest{Who: c.cat.Self.Card, Scope: "news"}))(c.T)
	c.ana.Stop()
	c.host.Stop()

	c.cat.Start()
	late := cat()
	it, blobs, err := c.cat.Running.Guests.Node.Reader.Load(in.Space, must(item.ParseID(late.Version))(c.T))
	check(err)
	c.cat.Stop()
	check(c.ben.Start().Running.Guests.Node.Import(it, blobs))
	c.ben.AwaitText(doc, text)
	ben()
	c.ben.Stop()

	host := c.host.Start().Running.Guests
	c.ana.Start()
	verdict := item.Body{Kind: item.Verdict, Needs: []item.ID{it.ID}, Sealed: item.Finding{Holder: host.Device.ID()}.Encode()}
	verdict.Stamp = must(host.Node.Stamp(in.Space, in.ID, authority.Hold))(c.T)
	check(host.Node.Publish(must(item.Sign(host.Device, verdict))(c.T), nil, false))
	c.ben.Start()
	return late
}

func (c *colleagues) awaitSetAside(version string) (found client.Version) {
	c.Helper()
	until(c.T, "the late edit to be set aside", func() bool {
		return slices.ContainsFunc(must(c.ana.SetAside(c.Context(), ""))(c.T), func(v client.Version) bool {
			found = v
			return v.Version == version && v.SetAside
		})
	})
	return found
}

func TestAColleaguesChangeStaysWithoutTheLateEditThatItWasMadeOn(t *testing.T) {
	for decision, want := range map[string]string{"accept": bothEdit, "decline": bensEdit} {
		t.Run(decision, func(t *testing.T) {
			c := newColleagues(t)
			late := c.lateEditReachesBen(func() { c.ben.Write("news:story.md", bothEdit, client.Local) })
			c.awaitTexts(c.ana, bensEdit)
			review(t, c.ana, c.awaitSetAside(late.Version), decision == "accept")
			c.awaitReview(c.ben, 0)
			c.awaitTexts(c.ben, want)
		})
	}
}

func TestAChangeToLateWordsWaitsForAReviewOfItsOwn(t *testing.T) {
	c, his := newColleagues(t), strings.Replace(anasEdit, "leased", "leased cheaply", 1)
	var edit client.Written
	late := c.lateEditReachesBen(func() { edit = c.ben.Write("news:story.md", his, client.Local) })
	c.awaitSetAside(edit.Version)
	review(t, c.ana, c.awaitSetAside(late.Version), false)
	if text := textOfVersion(t, c.ana, awaitWaiting(t, c.ana)); text != his {
		t.Errorf("%q waits for review", text)
	}
	c.awaitTexts(c.ana, draft)
}

func TestAColleaguesChangeThatCannotBeKeptLeavesTheDocumentWithoutAText(t *testing.T) {
	c, doc := newColleagues(t), testnet.Doc("news:story.md")
	late := c.lateEditReachesBen(func() { c.ben.Write(doc.String(), "\x00A scan, with the name blacked out.", client.Local) })
	until(t, "the late edit to be disputed", func() bool { return c.awaitSetAside(late.Version).Disputed })
	wantCode(t, errorOf(c.ana.ReadAll(t.Context(), doc, "")), client.CodeConflict)
}

func TestADeletionOnTopOfALateEditStands(t *testing.T) {
	c := newColleagues(t)
	var deletion client.Written
	c.lateEditReachesBen(func() { deletion = must(c.ben.Remove(t.Context(), testnet.Doc("news:story.md"), local))(t) })
	c.awaitSetAside(deletion.Version)
	c.awaitTexts(c.ana)
}

func TestARestoreOnTopOfALateEditStands(t *testing.T) {
	c, doc := newColleagues(t), testnet.Doc("news:story.md")
	c.lateEditReachesBen(func() {
		late := c.stat(c.ben, doc.String()).Version
		must(c.ben.Remove(t.Context(), doc, local))(t)
		must(c.ben.Restore(t.Context(), doc, late, local))(t)
		c.ben.Write(doc.String(), bothEdit, client.Local)
	})
	c.awaitTexts(c.ana, bensEdit)
}

func TestACutInTheCopyOfALateMoveReachesTheOriginal(t *testing.T) {
	const here, there = "news:story.md", "news:moved.md"
	c := newColleagues(t)
	c.begin(tipNamed)
	c.lateWorkReachesBen(there, tipNamed, func() client.Written {
		from := located(t, c.cat, here)
		begun := vault.Write{Path: "moved.md", New: true, Action: document.MovedHere, Origin: from.Resource}
		return client.Written{Version: must(c.cat.Running.Guests.Vault.Put(t.Context(), from.Scope, begun, strings.NewReader(tipNamed)))(t).Version.String()}
	}, func() { c.ben.Write(there, tipCut, client.Local) })
	c.ana.AwaitText(here, tipBlanked)
}

func TestALateEditDoesNotFollowAMove(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	from := located(t, c.ana, "news:story.md")
	late := c.lateEditReachesBen(func() {
		settler := c.ben.Running.Documents.Settler()
		there := must(settler.Vault.Put(ctx, from.Scope, vault.Write{Path: "moved.md"}, strings.NewReader(draft)))(t)
		must(settler.Vault.Supersede(ctx, from.Scope, from.Resource, []item.ID{must(item.ParseID(c.story.Version))(t)}, there.Resource))(t)
		_ = settler.Follow(ctx, from.Scope, from.Resource, func(vault.Entry) bool { return true }) // as a move does at its end
	})
	c.awaitSetAside(late.Version)
	until(t, "the move to arrive", func() bool { return errorOf(c.ana.Stat(ctx, testnet.Doc("news:moved.md"))) == nil })
	if text := must(c.ben.ReadAll(ctx, testnet.Doc("news:moved.md"), ""))(t); strings.Contains(string(text), "leased") {
		t.Errorf("the moved document is %q", text)
	}
}

func TestAColleaguesChangeOnALateEditFollowsAMove(t *testing.T) {
	const scan = "\x00A scan, with the name blacked out."
	for name, texts := range map[string][2]string{"it merges": {bothEdit, bensEdit}, "it does not": {scan, scan}} {
		t.Run(name, func(t *testing.T) {
			c := newColleagues(t)
			c.withDesk()
			c.lateEditReachesBen(func() {
				c.ben.Write("news:story.md", texts[0], client.Local)
				c.ben.Stop()
				c.host.Start()
				must(c.ana.Start().Move(t.Context(), testnet.Doc("news:story.md"), testnet.Doc("news/desk:story.md"), client.WriteOptions{}))(t)
				c.ana.Stop()
				c.host.Stop()
			})
			if texts[1] == scan {
				review(t, c.ana, c.awaitHeld("news/desk:story.md", scan), true)
			}
			c.ana.AwaitText("news/desk:story.md", texts[1])
		})
	}
}

func TestAMoveUnawaresTakesNoLateWordsAlong(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	from := located(t, c.ana, "news:story.md")
	c.lateEditReachesBen(func() {
		v, late := c.ben.Running.Guests.Vault, currentVersion(t, c.ben, "news:story.md")
		there := must(v.Put(ctx, from.Scope, vault.Write{Path: "moved.md"}, strings.NewReader(anasEdit)))(t)
		must(v.Supersede(ctx, from.Scope, from.Resource, []item.ID{late}, there.Resource))(t)
	})
	c.ana.AwaitText("news:moved.md", draft)
	c.awaitPaths(c.ana, "news", "moved.md")
}

func TestAcceptingALateEditDoesNotMakeAColleaguesChangeTwice(t *testing.T) {
	const added = "\nWe asked Robin Example for comment.\n"
	for name, since := range map[string]string{"he has cut it": "", "he has added to it": added + "\nShe declined.\n"} {
		t.Run(name, func(t *testing.T) {
			c := newColleagues(t)
			late := c.lateEditReachesBen(func() { c.ben.Write("news:story.md", anasEdit+added, client.Local) })
			c.awaitTexts(c.ben, draft+added)
			c.ben.Write("news:story.md", draft+since, client.Saved)
			c.awaitTexts(c.ana, draft+since)
			review(t, c.ana, c.awaitSetAside(late.Version), true)
			story := located(t, c.ana, "news:story.md")
			until(t, "his first version to be merged", func() bool { return len(c.ana.Running.Documents.Settler().Heads(story.Scope, story.Resource)) == 1 })
			c.awaitTexts(c.ana, anasEdit+since)
		})
	}
}

func TestAcceptingALateEditBringsBackNoChangeThatWasMadeAgainAndErased(t *testing.T) {
	const story, added = "news:story.md", "\nWe asked Robin Example for comment.\n"
	c := newColleagues(t)
	late := c.lateEditReachesBen(func() { c.ben.Write(story, anasEdit+added, client.Local) })
	c.awaitTexts(c.ana, draft+added)
	again := currentVersion(t, c.ana, story)
	c.ana.Write(story, draft, client.Saved)
	must(c.ana.Erase(t.Context(), eraseOf(story, again.String())))(t)
	review(t, c.ana, c.awaitSetAside(late.Version), true)
	if text := textOfVersion(t, c.ana, awaitWaiting(t, c.ana)); text != anasEdit+added {
		t.Errorf("%q waits for review", text)
	}
	c.awaitTexts(c.ben, anasEdit)
}

func TestAStoryThatWasMovedWithItsHistoryGetsBackWhatALateEditReplaced(t *testing.T) {
	c, ctx, saved := newColleagues(t), t.Context(), strings.Replace(draft, "sold", "sold to Okonkwo", 1)
	from := located(t, c.ana, "news:story.md")
	c.ana.Write("news:story.md", saved, client.Saved)
	c.cat.AwaitText("news:story.md", saved)
	c.ben.AwaitText("news:story.md", saved)
	c.lateEditReachesBen(func() {
		v, late := c.ben.Running.Guests.Vault, currentVersion(t, c.ben, "news:story.md")
		must(v.Put(ctx, from.Scope, vault.Write{Path: "moved.md"}, strings.NewReader(saved)))(t)
		there := must(v.Put(ctx, from.Scope, vault.Write{Path: "moved.md"}, strings.NewReader(anasEdit)))(t)
		must(v.Supersede(ctx, from.Scope, from.Resource, []item.ID{late}, there.Resource))(t)
	})
	c.ana.AwaitText("news:moved.md", saved)
}

// awaitHeld waits until a document has no text for Ana, and one waits for review in its place.
func (c *colleagues) awaitHeld(doc, text string) (found client.Version) {
	c.Helper()
	at := testnet.Doc(doc)
	until(c.T, "the text to wait for review", func() bool {
		return slices.ContainsFunc(must(c.ana.SetAside(c.Context(), ""))(c.T), func(v client.Version) bool {
			found = v
			held, _ := c.ana.ReadAll(c.Context(), client.Doc{Scope: at.Scope, Resource: v.Resource}, v.Version) // It has none in another scope.
			return v.Path == at.Path && string(held) == text
		})
	})
	wantCode(c.T, errorOf(c.ana.ReadAll(c.Context(), at, "")), client.CodeNotFound)
	return found
}

func (c *colleagues) benMoves(from, to string) {
	must(c.ben.Move(c.Context(), testnet.Doc(from), testnet.Doc(to), local))(c.T)
}

func (c *colleagues) benCopies(from, to string) {
	must(c.ben.Copy(c.Context(), client.Selection{Doc: testnet.Doc(from)}, testnet.Doc(to), local))(c.T)
}

func TestLateWorkDoesNotCountThroughAnOfflineCopyOrMove(t *testing.T) {
	const there, scan, rescan = "news/desk:there.md", "\x00Her scan.", "\x00His scan."
	reworded := strings.Replace(anasEdit, "leased", "leased cheaply", 1)
	for way, take := range map[string]func(*colleagues, string, string){"copy": (*colleagues).benCopies, "move": (*colleagues).benMoves} {
		for name, of := range map[string]struct{ doc, late, before, after, want, held string }{
			"a story":                     {doc: "story.md", late: anasEdit, want: draft},
			"a story that he had edited":  {doc: "story.md", late: anasEdit, before: bothEdit, want: bensEdit},
			"a story that he then edits":  {doc: "story.md", late: anasEdit, after: bothEdit, want: bensEdit},
			"her words, which he rewords": {doc: "story.md", late: anasEdit, after: reworded, held: reworded},
			"a file":                      {doc: "story.md", late: scan, want: draft},
			"a file that he had changed":  {doc: "story.md", late: scan, before: rescan, held: rescan},
			"a file that he then changes": {doc: "story.md", late: scan, after: rescan, held: rescan},
			"a document that is all hers": {doc: "hers.md", late: anasEdit, held: anasEdit},
		} {
			t.Run(way+" of "+name, func(t *testing.T) {
				c, here := newColleagues(t), "news:"+of.doc
				c.withDesk()
				c.lateWriteReachesBen(here, of.late, func() {
					if of.before != "" {
						c.ben.Write(here, of.before, client.Local)
					}
					if take(c, here, there); of.after != "" {
						c.ben.Write(there, of.after, client.Local)
					}
				})
				if of.held != "" {
					review(t, c.ana, c.awaitHeld(there, of.held), true)
				}
				c.ana.AwaitText(there, of.want+of.held)
			})
		}
	}
}

func TestAcceptingAMoveOfLateWorkLeavesTheStoryWhereItWent(t *testing.T) {
	const here, there = "news:story.md", "news/desk:there.md"
	c := newColleagues(t)
	c.withDesk()
	story := located(t, c.ana, here)
	var end vault.Entry
	c.lateWriteReachesBen(here, anasEdit, func() {
		c.benMoves(here, there)
		must(0, c.ben.Running.Documents.Moves().EndInto(t.Context(), located(t, c.ben, there).Resource))(t) // as if a cut-off host had saved it
		end = must(c.ben.Running.Documents.Vault.Stat(story.Scope, story.Resource, item.ID{}))(t)
	})
	c.ana.AwaitText(there, draft)
	until(t, "the move to be made again", func() bool {
		now, _ := c.ana.Running.Documents.Vault.Stat(story.Scope, story.Resource, item.ID{})
		return now.Successor == end.Successor && now.Version != end.Version
	})
	review(t, c.ana, c.awaitSetAside(end.Version.String()), true)
	if text := must(c.ana.ReadAll(t.Context(), testnet.Doc(there), ""))(t); string(text) != draft {
		t.Errorf("the story reads %q", text)
	}
}

// He hears of the removal from the host, which has no receipt to judge, and so gives no verdict yet.
func TestAnEditBetweenARemovalAndItsVerdictApprovesNothing(t *testing.T) {
	c := newColleagues(t)
	space, cat := located(t, c.ana, "news:story.md").Scope.Space, c.cat.Running.Guests.Device.ID()
	late := c.lateEditReachesBen(func() {
		c.host.Start()
		until(t, "Ben to hear of the removal", func() (heard bool) {
			must(0, c.ben.Running.Guests.Node.Graph(space, func(g *authority.Graph) { heard = g.Membership(cat) == authority.Former }))(t)
			return heard
		})
		c.benSavesOnHerEdit()
		c.host.Stop()
	})
	c.awaitTexts(c.ana, bensEdit)
	c.awaitSetAside(late.Version)
}

func TestASaveFromAnEditorThatStillShowsALateEditApprovesNothing(t *testing.T) {
	c := newColleagues(t)
	late := c.lateEditReachesBen(func() {})
	c.ben.AwaitText("news:story.md", draft)
	c.benSavesOnHerEdit()
	c.awaitTexts(c.ana, bensEdit)
	c.awaitSetAside(late.Version)
}

func (c *colleagues) benSavesOnHerEdit() {
	ben, story := c.ben.Running.Guests, located(c.T, c.ben, "news:story.md")
	history := ben.Node.Reader.History(story.Scope.Space, story.Resource)
	onHers := vault.Write{Resource: story.Resource, Parents: []item.ID{history[len(history)-1].ID}}
	must(ben.Vault.Put(c.Context(), story.Scope, onHers, strings.NewReader(bothEdit)))(c.T)
}
