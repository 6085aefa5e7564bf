package peer_test

import (
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/app/lookup/publication"
	"harborline/internal/content/vault"
	"harborline/tools/testnet"
)

// Ben takes a name out of a version that Ana erases, and is gone again before he can make his edit anew.
func TestAnEditWithNoBaseBlanksNothingAndItsNameReachesNobodyNew(t *testing.T) {
	const named = "We heard it from Robin.\n\nThe mayor declined to comment, said Petrov.\n"
	hers, his := strings.Replace(named, "Robin", "a clerk", 1), strings.Replace(named, "declined to comment, said Petrov", "would not talk", 1)
	for how, doc := range map[string]string{"accepted": "news:story.md", "after a move": "news/desk:story.md", "after a move to more readers": "news/ready:story.md"} {
		t.Run(how, func(t *testing.T) {
			n, ctx := newColleagues(t), t.Context()
			dan := testnet.Device(t, "Dan", n.host)
			n.withGroups("desk", "ready")
			n.ana.Share(testnet.Device(t, "Eve", n.host), "news/ready", client.Read)
			erased := n.begin(named)
			edit := n.inTurn(func() {
				n.ana.Write("news:story.md", hers, client.Replicated)
				must(n.ana.Erase(ctx, eraseOf("news:story.md", erased)))(t)
				if how == "accepted" {
					must(n.ana.Remove(ctx, testnet.Doc("news:story.md"), client.WriteOptions{}))(t)
				} else {
					must(n.ana.Move(ctx, testnet.Doc("news:story.md"), testnet.Doc(doc), agreed))(t)
				}
			}, func() client.Written { return n.ben.Write("news:story.md", his, client.Local) })
			n.awaitVersion(n.ana.Start(), edit.Version)
			if how == "accepted" {
				must(n.ana.Accept(ctx, client.Doc{Scope: "news", Resource: edit.Resource}, edit.Version, agreed))(t)
			}
			var open []client.Question
			until(t, "a question", func() bool {
				open, _ = n.ana.Questions(ctx, testnet.Doc(doc))
				return len(open) > 0
			})
			if wantText(t, n.ana, doc, hers); len(open) != 1 || !slices.Contains(open[0].Words, "Petrov") {
				t.Fatalf("the questions are %+v", open)
			}
			must(dan.Join(ctx, must(n.ana.Grant(ctx, client.GrantRequest{Scope: "news", Who: dan.Self.Card, Level: client.Read, NoHistory: true}))(t).Link))(t)
			if how == "accepted" {
				n.wantClosedTo(dan, doc)
			} else if got := must(n.ana.Publish(ctx, client.PublishRequest{Doc: testnet.Doc(doc)}))(t); !got.Held {
				t.Errorf("publishing gives %+v", got)
			}

			must(n.ana.Answer(ctx, client.AnswerRequest{Doc: testnet.Doc(doc), Questions: []string{open[0].ID}}))(t)
			v := n.ana.Running.Documents
			at := must(v.Finder.Find(client.Doc{Scope: "news", Resource: edit.Resource}))(t)
			must(0, v.Settler().Follow(ctx, at.Scope, at.Resource, func(vault.Entry) bool { return true }))(t)
			if open := must(n.ana.Questions(ctx, testnet.Doc(doc)))(t); len(open) > 0 {
				t.Errorf("it asks again: %+v", open)
			}
		})
	}
}

func TestAcceptingAReplacementRevivesNoRedactedName(t *testing.T) {
	const rest = "\n\nThe port paid twice for the same ramp.\n\nThe mayor has not answered our questions.\n"
	for _, scope := range []string{"news", "news/desk"} {
		t.Run(scope, func(t *testing.T) {
			n, ctx, doc := newColleagues(t), t.Context(), scope+":story.md"
			dan := testnet.Device(t, "Dan", n.host)
			n.withGroups("desk")
			n.begin("We were told by Robin today." + rest)
			n.apart(func() { n.ana.Write("news:story.md", "We were told by a clerk today."+rest, client.Saved) }, func() {
				n.replace(n.ben, "We were told by Robin yesterday."+rest+"\nAsk Robin.\n", local)
				if scope != "news" {
					hand{T: t, p: n.ben, wait: client.Local, at: "news:story.md"}.do("mv " + doc)
				}
			})
			var held client.Version
			until(t, "the replacement to wait for review", func() bool {
				waiting := must(n.ana.SetAside(ctx, scope))(t)
				i := slices.IndexFunc(waiting, func(v client.Version) bool { return v.Resource != n.story.Resource })
				if i >= 0 {
					held = waiting[i]
				}
				return i >= 0
			})
			must(dan.Join(ctx, must(n.ana.Grant(ctx, client.GrantRequest{Scope: "news", Who: dan.Self.Card, Level: client.Read, NoHistory: true}))(t).Link))(t)
			must(n.ana.Accept(ctx, client.Doc{Scope: scope, Resource: held.Resource}, held.Version, agreed))(t)
			wantText(t, n.ana, doc, "We were told by [...] yesterday."+rest+"\nAsk Robin.\n")
			if q := n.awaitQuestion(n.ana, doc); !slices.Equal(q.Words, []string{"Robin"}) {
				t.Errorf("the question is %+v", q)
			}
			if scope == "news" {
				n.wantClosedTo(dan, doc)
			}
		})
	}
}

func TestAnOfflineFixOfATypoLeavesAPublishedStoryUp(t *testing.T) {
	const typo, fixed = "The port paid twice, the reocrds show.\n", "The port paid twice, the records show.\n"
	n, ctx := newColleagues(t), t.Context()
	n.begin(typo)
	whileOffline(n.ben, func() { n.ben.Write("news:story.md", fixed, client.Local) })
	must(n.ana.Publish(ctx, client.PublishRequest{Doc: testnet.Doc("news:story.md")}))(t)
	n.ben.Start()
	n.ana.AwaitText("news:story.md", fixed)
	settler, at := n.ana.Running.Documents.Settler(), located(t, n.ana, "news:story.md")
	public := must(settler.Vault.Lookup(publication.ScopeOf(at.Scope.Space), "story.md"))(t)
	if missed := must(settler.Missed(ctx, sentOf(t, n.ana, "news:story.md").Taken))(t); public.Deleted || must(settler.Undoes(ctx, missed, public))(t) {
		t.Error("the story is withdrawn")
	}
}
