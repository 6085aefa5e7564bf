package redacting_test

import (
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

func (d *desk) rename(p *testnet.Peer, doc client.Doc, to string) {
	must(p.Move(d.Context(), doc, testnet.Doc("news:"+to), client.WriteOptions{Wait: client.Local, Consent: anyway.Consent}))(d)
}

func (d *desk) pathsOf(p *testnet.Peer) (all string) {
	for _, listed := range must(p.List(d.Context(), "news", client.ListOptions{}))(d) {
		if listed.Path != "welcome" {
			all += listed.Path
		}
	}
	return all
}

func TestFilingOfflineOutlastsARedactedTitle(t *testing.T) {
	slow.Test(t)
	for _, c := range []struct{ from, to, want string }{
		{name + ".md", "done/" + name + ".md", "done/[...].md"},
		{name + "/story.md", name + "/final.md", "[...]/final.md"},
		{name + "/story.md", "done/" + name + "/story.md", "done/[...]/story.md"},
		{name + ".md", name + "/" + name + ".md", "[...]/[...].md"},
		{name + ".md", "Wojciechowska/" + name + ".md", "[...].md"},
		{"Interview " + name + ".md", "done/Zosia.md", "done/Interview [...].md"},
		{"story.md", "done/final.md", "done/final.md"},
	} {
		t.Run(c.from+" to "+c.to, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				d.write(d.ana, "news:"+c.from, named)
				doc := d.byID(d.ana, "news:"+c.from)
				whileOffline(d.ben, func() { d.rename(d.ben, doc, c.to) })
				d.redact(d.ana, doc)
				d.ben.Start()
				if d.wantNoTrace(); d.pathsOf(d.ana) != c.want {
					d.Errorf("Ana lists %q", d.pathsOf(d.ana))
				}
			})
		})
	}
}

func TestANameThatIsCutByHandIsAskedAboutInATitleThatWasGivenMeanwhile(t *testing.T) {
	slow.Test(t)
	const cut, more = opening + "a clerk" + ending, "\nSo it was.\n"
	for what, c := range map[string]struct {
		title string
		// edits is set if Ben changes the text too, and erases if Ana erases the version with the name. With hers, Ana gives the title and Ben only edits.
		edits, erases, hers bool
		asks                bool
	}{
		"a title":                    {title: "interview " + name + ".md", asks: true},
		"a title and an edit":        {title: "interview " + name + ".md", edits: true, asks: true},
		"in small letters":           {title: "interview_wojciechowska.md", asks: true},
		"a directory":                {title: "Wojciechowska/story.md", asks: true},
		"beside an erasure":          {title: "interview " + name + ".md", erases: true, asks: true},
		"an edit beside an erasure":  {title: "interview " + name + ".md", edits: true, erases: true, asks: true},
		"another title":              {title: "done/Invoices kept by a clerk.md"},
		"another title and an edit":  {title: "Port Authority.md", edits: true},
		"the cutter's own new title": {title: name + ".md", edits: true, hers: true},
	} {
		for _, early := range []bool{false, true} {
			t.Run(what+map[bool]string{true: ", with a newcomer already"}[early], func(t *testing.T) {
				atDesk(t, func(d *desk) {
					d.write(d.ana, story, named)
					doc, first, dan := d.byID(d.ana, story), must(d.ana.Stat(d.Context(), testnet.Doc(story)))(d).Version, d.device("Dan")
					letIn := func() {
						grant := must(d.ana.Grant(d.Context(), client.GrantRequest{Who: dan.Self.Card, Scope: "news", Level: client.Read, NoHistory: true}))(d)
						must(dan.Join(d.Context(), grant.Link))(d)
						time.Sleep(time.Minute)
					}
					whileOffline(d.ben, func() {
						if c.edits {
							d.ben.Write(story, named+more, client.Local)
						}
						if !c.hers {
							d.rename(d.ben, doc, c.title)
						}
					})
					if d.ana.Write(story, cut, client.Saved); c.hers {
						d.rename(d.ana, doc, c.title)
					} else if c.erases {
						must(d.ana.Erase(d.Context(), client.EraseRequest{Doc: doc, Version: first}))(d)
					}
					if early {
						letIn()
					}
					d.ben.Start()
					if time.Sleep(time.Minute); !early {
						letIn()
					}
					open := must(d.ana.Questions(d.Context(), doc))(d)
					if d.pathsOf(d.ana) != c.title || (len(open) > 0) != c.asks || (d.pathsOf(dan) == c.title) == c.asks {
						d.Fatalf("Ana lists %q and Dan %q, and the questions are %+v", d.pathsOf(d.ana), d.pathsOf(dan), open)
					} else if !c.asks {
						return
					}
					if !strings.Contains(strings.ToLower(strings.Join(open[0].Words, " ")), "wojciechowska") {
						d.Errorf("the question is %+v", open[0])
					}
					d.ana.Write("news:"+c.title, cut+"\nLater.\n", client.Saved)
					if time.Sleep(time.Minute); d.pathsOf(dan) == c.title {
						d.Error("the next save has shown Dan the title")
					}
					d.rename(d.ana, doc, "interview.md")
					dan.AwaitText("news:interview.md", cut+"\nLater.\n")
				})
			})
		}
	}
}
