package peer_test

import (
	"slices"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestNoWayInOpensWhatWasDeletedBefore(t *testing.T) {
	for way, letIn := range map[string]func(c *colleagues, dan *testnet.Peer){
		"a grant":                         func(c *colleagues, dan *testnet.Peer) { c.ana.Share(dan, "news/desk", client.Read) },
		"admin from above":                func(c *colleagues, dan *testnet.Peer) { c.ana.Share(dan, "news", client.Admin) },
		"a writer's invitee":              func(c *colleagues, dan *testnet.Peer) { c.ben.Share(dan, "news/desk", client.Read) },
		"joining a group that has access": func(c *colleagues, dan *testnet.Peer) { c.ana.Share(dan, "news/team", client.Read) },
		"a grant to one's group": func(c *colleagues, dan *testnet.Peer) {
			c.ana.Share(dan, "news", client.Read)
			must(c.ana.Grant(c.Context(), client.GrantRequest{Group: "news", Scope: "news/desk", Level: client.Read}))(c.T)
		},
	} {
		t.Run(way, func(t *testing.T) {
			c, ctx := newColleagues(t), t.Context()
			desk := must(c.ana.CreateGroup(ctx, "news/desk"))(t).Scope
			must(c.ana.CreateGroup(ctx, "news/team"))(t)
			must(c.ana.Grant(ctx, client.GrantRequest{Group: "news/team", Scope: "news/desk", Level: client.Read}))(t)
			c.ana.Share(c.ben, "news/desk", client.Write)
			notes := c.ana.Write("news/desk:notes", "the clerk", client.Saved)
			must(c.ana.Remove(ctx, testnet.Doc("news/desk:notes"), local))(t)
			c.ana.Write("news/desk:plan", "one", client.Local)
			c.ana.Write("news/desk:plan", "two", client.Saved)
			c.ben.AwaitText("news/desk:plan", "two")

			dan := testnet.Device(t, "Dan", c.host)
			letIn(c, dan)
			dan.AwaitText(desk+":plan", "two")
			until(t, "the history to arrive", func() bool { return len(must(dan.Log(ctx, testnet.Doc(desk+":plan")))(t)) == 2 })
			if docs := must(dan.List(ctx, desk, client.ListOptions{Deleted: true}))(t); len(docs) != 1 {
				t.Errorf("the listing is %+v", docs)
			}
			_, err := dan.ReadAll(ctx, client.Doc{Scope: desk, Resource: notes.Resource}, notes.Version)
			wantCode(t, err, client.CodeNotFound)
			until(t, "the group's name to arrive", func() bool {
				return slices.ContainsFunc(must(dan.Scopes(ctx, ""))(t), func(s client.Scope) bool { return s.Name == "desk" })
			})
			if text := must(c.ben.ReadAll(ctx, testnet.Doc("news/desk:notes"), notes.Version))(t); string(text) != "the clerk" {
				t.Errorf("someone who was there reads %q", text)
			}
		})
	}
}

func TestAGrantCanLeaveEarlierVersionsOut(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	c.ana.Write("news:story.md", anasEdit, client.Saved)
	dan := testnet.Device(t, "Dan", c.host)
	granted := must(c.ana.Grant(ctx, client.GrantRequest{Who: dan.Self.Card, Scope: "news", Level: client.Write, NoHistory: true}))(t)
	must(dan.Join(ctx, granted.Link))(t)
	dan.AwaitText("news:story.md", anasEdit)
	_, err := dan.ReadAll(ctx, testnet.Doc("news:story.md"), c.story.Version)
	wantCode(t, err, client.CodeNotFound)
	dan.Write("news:story.md", bothEdit, client.Saved)
	c.ben.AwaitText("news:story.md", bothEdit)
	if log := must(dan.Log(ctx, testnet.Doc("news:story.md")))(t); len(log) != 2 {
		t.Errorf("the history is %+v", log)
	}
}
