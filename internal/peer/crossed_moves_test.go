package peer_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"harborline/client"
	"harborline/internal/app/merging/leftovers"
	"harborline/internal/app/merging/moves"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

var confirmedAndSaved = client.WriteOptions{Consent: confirmed.Consent}

// withGroups makes groups of the space in which Ben can write.
func (c *colleagues) withGroups(names ...string) {
	for _, name := range names {
		must(c.ana.CreateGroup(c.Context(), "news/"+name))(c.T)
		c.ana.Share(c.ben, "news/"+name, client.Write)
		c.ana.Write("news/"+name+":welcome", "welcome", client.Saved)
		c.ben.AwaitText("news/"+name+":welcome", "welcome")
	}
}

func (c *colleagues) awaitUnerased(p *testnet.Peer, want ...string) {
	c.Helper()
	p.AwaitStatus(fmt.Sprintf("to name %q as unerased", want), func(s client.Status) bool {
		var got []string
		for _, space := range s.Spaces {
			got = append(got, space.Unerased...)
		}
		return slices.Equal(got, want)
	})
}

func TestNobodyIsLetInWhereAMovedDocumentIsStillListed(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	dan := testnet.Device(t, "Dan", c.host)
	c.ana.Write("news:welcome", "welcome", client.Saved)
	host, _ := c.openMove()
	_, err := c.ana.Grant(ctx, client.GrantRequest{Who: dan.Self.Card, Scope: "news", Level: client.Read})
	wantCode(t, err, client.CodeUnavailable)

	host.Start()
	c.awaitPaths(c.ana, "news", "welcome")
	c.ana.Share(dan, "news", client.Read)
	dan.AwaitText("news:welcome", "welcome")
	if text, err := dan.ReadAll(ctx, client.Doc{Scope: "news", Resource: c.story.Resource}, c.story.Version); err == nil {
		t.Errorf("the newcomer reads %q", text)
	}
}

func TestAMoveIntoAGroupThatIsDeletedMeanwhileIsCalledOff(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	c.withGroups("old")
	c.apart(func() { must(c.ana.DeleteScope(ctx, client.DeleteScopeRequest{Scope: "news/old"}))(t) }, func() {
		must(c.ben.Move(ctx, testnet.Doc("news:story.md"), testnet.Doc("news/old:story.md"), confirmed))(t)
	})
	original := must(item.ParseResourceID(c.story.Resource))(t)
	until(t, "the move to be over", func() bool { return !c.ben.Running.Documents.Moves().IsLeaving(original) })
	c.awaitPaths(c.ben, "news", "story.md")
}

func TestTheCopiesOfMovesThatCrossedAnErasureAreDeletedAndNamed(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	c.withGroups("desk", "old")
	c.apart(func() { must(c.ana.Erase(ctx, eraseOf("news:story.md", "")))(t) }, func() {
		must(c.ben.Move(ctx, testnet.Doc("news:story.md"), testnet.Doc("news/desk:story.md"), confirmed))(t)
		must(c.ben.Move(ctx, testnet.Doc("news/desk:story.md"), testnet.Doc("news/old:story.md"), confirmed))(t)
	})
	c.awaitPaths(c.ben, "news/old", "welcome")
	c.awaitUnerased(c.ana, "news/desk:story.md", "news/old:story.md")
	c.awaitPaths(c.ana, "news/old", "welcome")
	until(t, "the second move to end", func() bool {
		deleted := must(c.ana.List(ctx, "news/desk", client.ListOptions{Deleted: true}))(t)
		return slices.ContainsFunc(deleted, func(doc client.Document) bool { return doc.Moved })
	})
	must(c.ana.Erase(ctx, eraseOf("news/old:story.md", "")))(t)
	c.awaitUnerased(c.ana)
}

func TestAnAdminIsAskedToEraseTheHistoryThatAnEraserCouldNotReach(t *testing.T) {
	for name, moverAway := range map[string]bool{"at once": false, "when the mover returns": true} {
		t.Run(name, func(t *testing.T) {
			c, ctx := newColleagues(t), t.Context()
			dan := testnet.Device(t, "Dan", c.host)
			newSpace(t, dan, "legal", c.host)
			dan.Write("legal:welcome", "welcome", client.Saved)
			dan.Share(c.ben, "legal", client.Write)
			c.ben.AwaitText("legal:welcome", "welcome")
			must(c.ben.Move(ctx, testnet.Doc("news:story.md"), testnet.Doc("legal:story.md"), confirmedAndSaved))(t)
			dan.AwaitText("legal:story.md", draft)
			c.ana.Write("news:next.md", "next", client.Saved)
			if moverAway {
				c.ben.Stop()
			}
			must(dan.Erase(ctx, eraseOf("legal:story.md", "")))(t)
			if moverAway {
				c.ben.Start()
			}
			c.awaitUnerased(c.ana, "news:story.md")
			c.awaitUnerased(c.cat)
			must(c.ana.Erase(ctx, eraseOf("news:story.md", "")))(t)
			c.awaitUnerased(c.ana)
		})
	}
}

func TestErasingAMovedVersionTakesDownAPublicationOfItThatComesLater(t *testing.T) {
	for want, erasesPublished := range map[string]bool{"": true, "Ines told us.": false} {
		t.Run(fmt.Sprint(erasesPublished), func(t *testing.T) {
			n, ctx, story, moved := twoPublishers(t), t.Context(), "paper:story.md", "paper/probe:story.md"
			n.editor.Write(story, "Ines told us.", client.Replicated)
			n.reporter.AwaitText(story, "Ines told us.")
			var link string
			n.whileAlone(func() {
				justHeard(n.reporter)
				link = must(n.reporter.Publish(ctx, client.PublishRequest{Doc: testnet.Doc(story), Wait: client.Local}))(t).Link
			})
			if !erasesPublished {
				n.editor.Write(story, "Ines and Omar told us.", client.Replicated)
			}
			first := must(n.editor.Move(ctx, testnet.Doc(story), testnet.Doc(moved), confirmedAndSaved))(t).Version
			n.editor.Write(moved, "A clerk told us.", client.Saved)
			must(n.editor.Erase(ctx, eraseOf(moved, first)))(t)
			n.reporterReturns()
			n.serves(link, want)
		})
	}
}

func TestAMoveThatACrashCutShortIsFinishedThoughAColleagueHasEdited(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	c.withGroups("old")
	documents, old, story := c.ana.Running.Documents, must(c.ana.Running.Names.Scope("news/old"))(t), located(t, c.ana, "news:story.md")
	must(documents.Moves().Announce(ctx, moves.Plan{From: story.Doc(), To: old, Path: "story.md"}))(t)
	if _, _, err := documents.Vault.Copy(ctx, story.Scope, story.Resource, [32]byte{}, old, "story.md"); err != nil {
		t.Fatal(err)
	}
	c.ben.Write("news:story.md", bensEdit, client.Saved)
	c.ana.AwaitText("news:story.md", bensEdit)
	c.ana.Stop()
	c.ana.Start()
	c.awaitPaths(c.ben, "news")
	c.ben.AwaitText("news/old:story.md", bensEdit)
}

func TestAPendingErasureOutlastsItsDevicesKey(t *testing.T) {
	for name, whole := range map[string]bool{"document": true, "version": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, hosts, key := t.Context(), testnet.Community(t, 1), identity.NewRecovery()
			laptop, ben := deviceOf(t, key, hosts), testnet.Device(t, "Ben", hosts...)
			newSpace(t, laptop, "news", hosts[0])
			named := laptop.Write("news:tip.md", "The clerk.", client.Saved)
			laptop.Write("news:tip.md", "A source.", client.Saved)
			laptop.Share(ben, "news", client.Write)
			ben.AwaitText("news:tip.md", "A source.")
			ben.Stop()
			hosts[0].Stop()

			erasure, oldKey := eraseOf("news:tip.md", named.Version), laptop.Self.Device
			if erasure.NoWait = true; whole {
				erasure.Version = ""
			}
			must(laptop.Erase(ctx, erasure))(t)
			must(laptop.Running.Aliases.TakeOwnKey(ctx, client.RecoveryRequest{Recovery: key.Secret()}))(t)
			laptop.Stop()
			must(laptop.Start().RetireDevice(ctx, client.RetireRequest{Device: oldKey, Recovery: key.Secret(), Waiting: client.Waiting{NoWait: true}}))(t)
			hosts[0].Start()
			ben.Start()
			until(t, "the erasure to reach Ben", func() bool {
				_, err := ben.ReadAll(ctx, client.Doc{Scope: "news", Resource: named.Resource}, named.Version)
				return client.CodeOf(err) == client.CodeNotFound
			})
			until(t, "one erasure to be listed, as confirmed", func() bool {
				listed := must(laptop.Erasures(ctx, "news"))(t)
				return len(listed) == 1 && listed[0].Confirmed
			})
		})
	}
}

func TestErasingAStoryThatWasMovedTwiceApartErasesBothCopies(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	c.withGroups("desk", "legal")
	c.apart(func() {
		must(c.ana.Move(ctx, testnet.Doc("news:story.md"), testnet.Doc("news/legal:story.md"), confirmedAndSaved))(t)
	}, func() {
		must(c.ben.Move(ctx, testnet.Doc("news:story.md"), testnet.Doc("news/desk:story.md"), confirmed))(t)
	})
	until(t, "his copy to give way", func() bool {
		told, _ := c.ana.Erase(ctx, client.EraseRequest{Doc: testnet.Doc("news/legal:story.md"), DryRun: true})
		return len(told.MovedFrom) == 2
	})
	if told := must(c.ana.Erase(ctx, eraseOf("news/legal:story.md", "")))(t); len(told.MovedFrom) != 2 || len(told.Stays) != 0 {
		t.Errorf("it is erased in %q too, and %q stays", told.MovedFrom, told.Stays)
	}
	until(t, "his copy to be erased", func() bool {
		return client.CodeOf(errorOf(c.ben.Log(ctx, testnet.Doc("news/desk:story.md")))) == client.CodeNotFound
	})
}

func TestAnAdminWhoCameAfterAMoveErasesTheHistoryAtTheOldPlace(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	c.withGroups("legal")
	must(c.ana.Move(ctx, testnet.Doc("news:story.md"), testnet.Doc("news/legal:story.md"), confirmedAndSaved))(t)
	c.ana.Write("news:next.md", "next", client.Saved)
	dan := testnet.Device(t, "Dan", c.host)
	c.ana.Share(dan, "news", client.Admin)
	dan.AwaitText("news/legal:story.md", draft)
	erasure := client.EraseRequest{Doc: testnet.Doc("news/legal:story.md"), DryRun: true}
	until(t, "Dan to find the old place", func() bool { told, _ := dan.Erase(ctx, erasure); return len(told.MovedFrom) == 1 })
	erasure.DryRun = false
	must(dan.Erase(ctx, erasure))(t)
	until(t, "the history to be erased", func() bool {
		_, err := c.cat.ReadAll(ctx, client.Doc{Scope: "news", Resource: c.story.Resource}, c.story.Version)
		return client.CodeOf(err) == client.CodeNotFound
	})
}

func TestAMoveOntoADocumentThatBeganAlikeIsRefused(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	c.withGroups("desk", "legal")
	v, story := c.ana.Running.Documents.Vault, located(t, c.ana, "news:story.md")
	if _, _, err := v.Copy(ctx, story.Scope, story.Resource, [32]byte{}, must(c.ana.Running.Names.Scope("news/desk"))(t), "story.md"); err != nil { // the same time and bytes
		t.Fatal(err)
	}
	must(c.ana.Move(ctx, testnet.Doc("news:story.md"), testnet.Doc("news/legal:story.md"), confirmedAndSaved))(t)
	c.ana.Write("news/legal:story.md", "The judge.", client.Saved)
	c.ana.Write("news/desk:story.md", "The driver.", client.Saved)
	_, err := c.ana.Move(ctx, testnet.Doc("news/desk:story.md"), testnet.Doc("news/legal:story.md"), confirmedAndSaved)
	wantCode(t, err, client.CodeExists)
}

func TestALaterAdminWhoErasesAStrayCopyLeavesTheHistoryOfTheStory(t *testing.T) {
	for name, move := range map[string]struct {
		noted bool
		to    string
	}{
		"called off, then moved out of sight": {true, "other:story.md"},
		"forgotten, then moved out of sight":  {false, "other:story.md"},
		"forgotten, then moved within sight":  {false, "news/legal:story.md"},
	} {
		t.Run(name, func(t *testing.T) {
			c, ctx := newColleagues(t), t.Context()
			c.withGroups("desk", "legal")
			newSpace(t, c.ana, "other", c.host)
			v, story, desk := c.ana.Running.Documents.Vault, located(t, c.ana, "news:story.md"), must(c.ana.Running.Names.Scope("news/desk"))(t)
			stray, _, err := v.Copy(ctx, story.Scope, story.Resource, [32]byte{}, desk, "story.md")
			if err != nil {
				t.Fatal(err)
			}
			if move.noted {
				must(0, leftovers.Note(v, vault.Doc{Scope: desk, Resource: stray.Resource}, leftovers.Copy))(t)
			}
			must(c.ana.Move(ctx, testnet.Doc("news:story.md"), testnet.Doc(move.to), confirmedAndSaved))(t)
			c.awaitPaths(c.cat, "news")
			c.ana.Write("news:next.md", "next", client.Saved)
			dan := testnet.Device(t, "Dan", c.host)
			c.ana.Share(dan, "news", client.Admin)
			dan.AwaitText("news/desk:story.md", draft)
			if move.noted {
				c.awaitUnerased(dan, "news/desk:story.md")
			} else if move.to != "other:story.md" {
				dan.AwaitText(move.to, draft)
			}
			until(t, "Dan to hold the old place", func() bool {
				_, err := dan.Running.Documents.Vault.Stat(story.Scope, story.Resource, item.ID{})
				return errors.Is(err, vault.ErrWithheld)
			})
			if told := must(dan.Erase(ctx, eraseOf("news/desk:story.md", "")))(t); len(told.MovedFrom) > 0 || len(told.Stays) == 0 {
				t.Errorf("it is erased in %q too, and %q stays", told.MovedFrom, told.Stays)
			}
		})
	}
}

func TestAnAdminWhoCameAfterTwoMovesErasesTheHistoryAtBothOldPlaces(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	c.withGroups("desk", "legal")
	must(c.ana.Move(ctx, testnet.Doc("news:story.md"), testnet.Doc("news/desk:story.md"), confirmedAndSaved))(t)
	must(c.ana.Move(ctx, testnet.Doc("news/desk:story.md"), testnet.Doc("news/legal:story.md"), confirmedAndSaved))(t)
	c.ana.Write("news:next.md", "next", client.Saved)
	dan := testnet.Device(t, "Dan", c.host)
	c.ana.Share(dan, "news", client.Admin)
	dan.AwaitText("news/legal:story.md", draft)
	erasure := client.EraseRequest{Doc: testnet.Doc("news/legal:story.md"), DryRun: true}
	until(t, "Dan to find both old places", func() bool { told, _ := dan.Erase(ctx, erasure); return len(told.MovedFrom) == 2 })
	erasure.DryRun = false
	must(dan.Erase(ctx, erasure))(t)
	until(t, "the history to be erased", func() bool {
		_, err := c.cat.ReadAll(ctx, client.Doc{Scope: "news", Resource: c.story.Resource}, c.story.Version)
		return client.CodeOf(err) == client.CodeNotFound
	})
}
