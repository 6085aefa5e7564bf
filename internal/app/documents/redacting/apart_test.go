package redacting_test

import (
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

// away is someone whose device is offline during the redaction, and their copy of the story.
type away struct {
	*desk
	p   *testnet.Peer
	doc client.Doc
}

func (a away) put(old, now string) {
	must(a.p.Put(a.Context(), a.doc, strings.NewReader(strings.Replace(named, old, now, 1)), client.WriteOptions{Wait: client.Local}))(a)
}

func (a away) say(req client.CommentRequest) {
	req.Doc, req.Wait, req.Confirmed = a.doc, client.Local, true
	must(a.p.Comment(a.Context(), req))(a)
}

// readable returns all the texts and comments that a device lists in the space, or has for review.
func (d *desk) readable(p *testnet.Peer) string { return d.readableIn(p, "news") }

func (d *desk) readableIn(p *testnet.Peer, space string) (all string) {
	for _, listed := range must(p.List(d.Context(), space, client.ListOptions{}))(d) {
		doc := client.Doc{Scope: space, Resource: listed.Resource}
		all += string(must(p.ReadAll(d.Context(), doc, ""))(d))
		for _, thread := range must(p.Comments(d.Context(), doc))(d).Threads {
			all += thread.Text
		}
	}
	for _, waiting := range must(p.SetAside(d.Context(), space))(d) {
		all += string(must(p.ReadAll(d.Context(), client.Doc{Scope: space, Resource: waiting.Resource}, waiting.Version))(d))
	}
	return all
}

func TestWorkDoneOfflineLosesTheNameAndKeepsTheRest(t *testing.T) {
	for what, c := range map[string]struct {
		work func(away)
		kept string
	}{
		"another paragraph": {func(a away) { a.put("declined", "refused") }, "refused"},
		"the same sentence": {func(a away) { a.put("pier nine", "pier ten") }, "pier ten"},
		"beside the name":   {func(a away) { a.put("by Zofia", "by young Zofia") }, "young"},
		"typing":            {func(a away) { a.typeIn(a.p, a.doc, named+"So", named+"So did", named+"So did she.") }, "So did she."},
		"the name again":    {func(a away) { a.put("comment.\n", "comment.\n\nOn Monday "+name+" resigned.\n") }, "resigned"},
		"a comment on it": {func(a away) {
			a.say(client.CommentRequest{Passage: &client.Passage{Quote: name}, Text: "Is she safe?"})
		}, "Is she safe?"},
		"a comment with it": {func(a away) { a.say(client.CommentRequest{Text: "I will call " + name + " today."}) }, "today"},
	} {
		for _, who := range []string{"a colleague", "a guest"} {
			t.Run(who+" edits "+what, func(t *testing.T) {
				atDesk(t, func(d *desk) {
					const titled = "news:" + name + ".md"
					d.write(d.ana, titled, named)
					doc := d.byID(d.ana, titled)
					a := away{d, d.ben, doc}
					if who == "a guest" {
						a.p, a.doc = d.guest(doc)
					}
					d.awaitText(a.p, a.doc, named)
					whileOffline(a.p, func() { c.work(a) })
					d.redact(d.ana, doc)
					a.p.Start()
					d.wantNoTrace()
					if all := d.readable(d.ana); !strings.Contains(all, c.kept) {
						d.Errorf("%q is missing from %q", c.kept, all)
					}
				})
			})
		}
	}
}

func TestAColleagueWhoTypesThroughItLeavesNoSaveWithTheName(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.write(d.ana, story, named)
		doc := d.byID(d.ana, story)
		d.typeIn(d.ben, doc, named+"So")
		link := &testnet.Network{}
		d.ben.Stop()
		d.ben.Config.Network = link
		d.ben.Start()
		time.Sleep(5 * time.Second)
		shown := d.preview(d.ana, doc)
		lift := link.Throttle(1) // His saves leave, and he hears nothing.
		d.typeIn(d.ben, doc, named+"So d")
		held := must(d.ben.Typed(d.Context(), client.TypedRequest{Doc: doc}))(d)
		go func() {
			time.Sleep(100 * time.Millisecond)
			_, err := d.ben.SaveTyped(d.Context(), client.TypedSave{Doc: doc, Base: held.Base, Origin: held.Origin, Whole: true, Text: named + "So did she.", Update: []byte("."), Since: time.Now()})
			if err != nil {
				d.Error(err)
			}
			time.Sleep(400 * time.Millisecond)
			lift()
		}()
		d.wantPlaces(must(d.agree(d.ana, doc, shown))(d), "story text blanked", "story versions erased", "story autosaves erased")
		d.wantNoTrace()
		d.awaitText(d.ana, doc, blanked+"So did she.")
	})
}

func TestAPublicationThatWaitsForTheHostsNeverGoesUp(t *testing.T) {
	for _, update := range []bool{false, true} {
		atDesk(t, func(d *desk) {
			const titled = "news:" + name + ".md"
			d.write(d.ana, titled, "A draft.\n")
			doc := d.byID(d.ana, titled)
			if update {
				must(d.ana.Publish(d.Context(), client.PublishRequest{Doc: doc, As: "story.md", Despite: true, Wait: client.Saved}))(d)
			}
			d.write(d.ana, titled, named)
			whileOffline(d.ana, func() {
				must(d.ana.Publish(d.Context(), client.PublishRequest{Doc: testnet.Doc(titled), Despite: true, Wait: client.Local}))(d)
				if _, err := d.agree(d.ana, doc, d.preview(d.ana, doc)); client.CodeOf(err) != client.CodeTimeout {
					d.Fatal(err)
				}
			})
			d.ana.Start()
			d.wantNoTrace()
		})
	}
}

func TestInASpaceWithoutHosts(t *testing.T) {
	atDesk(t, func(d *desk) {
		must(d.ana.CreateSpace(d.Context(), client.SpaceRequest{Name: "quiet", NoHosts: true}))(d)
		d.ana.Write("quiet:story.md", named, client.Local)
		d.ana.Share(d.ben, "quiet", client.Write)
		d.ben.AwaitText("quiet:story.md", named)
		d.redact(d.ana, testnet.Doc("quiet:story.md"))
		d.wantNoTrace()
		d.ben.AwaitText("quiet:story.md", blanked)
	})
}
