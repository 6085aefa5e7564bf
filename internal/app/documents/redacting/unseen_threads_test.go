package redacting_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

// crossings are the ways in which Ben's remarks and Ana's erasure can miss each other.
var crossings = map[string]func(d *desk, remark, erase func()){
	"he is offline": func(d *desk, remark, erase func()) {
		whileOffline(d.ben, remark)
		erase()
		d.ben.Start()
	},
	"she is offline": func(d *desk, remark, erase func()) {
		whileOffline(d.ana, erase)
		remark()
		time.Sleep(5 * time.Second)
		d.ana.Start()
	},
	"she is offline, and then he is": func(d *desk, remark, erase func()) {
		whileOffline(d.ana, erase)
		remark()
		time.Sleep(5 * time.Second)
		d.ben.Stop()
		d.ana.Start()
		time.Sleep(time.Minute)
		d.ben.Start()
	},
}

func (d *desk) suggest(doc client.Doc, quote, replacement string) string {
	defer time.Sleep(time.Second)
	return must(d.ben.Comment(d.Context(), client.CommentRequest{Doc: doc, Passage: &client.Passage{Quote: quote}, Replacement: &replacement, Wait: client.Local}))(d).Thread
}

// unlessPending lets an erasure pass that has yet to reach the hosts.
func (d *desk) unlessPending(_ any, err error) {
	if err != nil && client.CodeOf(err) != client.CodeTimeout {
		d.Fatal(err)
	}
}

func TestThreadsThatAnEraserHadNotSeenKeepTheirPassages(t *testing.T) {
	slow.Test(t)
	for when, cross := range crossings {
		for _, level := range []client.Level{client.Write, "comment"} {
			for _, how := range []string{"Redact", "an erased version"} {
				t.Run(fmt.Sprint(how, ", ", when, ", ", level), func(t *testing.T) {
					atDesk(t, func(d *desk) {
						if level != client.Write {
							d.ben = d.device("Ben")
							d.ana.Share(d.ben, "news", level)
						}
						d.write(d.ana, story, named)
						doc, first := d.byID(d.ana, story), must(d.ana.Stat(d.Context(), testnet.Doc(story)))(d).Version
						var plain, naming string
						clean := blanked
						if how != "Redact" {
							clean = opening + "a clerk" + ending
						}
						cross(d, func() {
							plain = d.suggest(doc, "declined", "refused")
							d.suggest(doc, "kept by "+name, "hidden by "+name)
							naming = d.suggest(doc, "mayor", name)
							away{d, d.ben, doc}.say(client.CommentRequest{Passage: &client.Passage{Quote: "same crane"}, Text: "Which one?"})
						}, func() {
							if how == "Redact" {
								d.unlessPending(d.agree(d.ana, doc, d.preview(d.ana, doc)))
								return
							}
							d.ana.Write(story, clean, client.Local)
							d.unlessPending(d.ana.Erase(d.Context(), client.EraseRequest{Doc: doc, Version: first}))
						})
						time.Sleep(2 * time.Minute)
						want := []string{`"same crane"`, `"declined" to "refused", open`}
						if how == "Redact" {
							want = append(want, `"kept by [...]" to "hidden by [...]", open`, `"mayor" to "[...]", open`)
							d.wantNoTrace()
						}
						for _, p := range []*testnet.Peer{d.ana, d.ben} {
							shown := d.passages(p, doc)
							for _, each := range want {
								if !strings.Contains(shown, each+"\n") || secret.MatchString(shown) {
									d.Errorf("%s is shown the name, or not %s, in\n%s", p.Self.Name, each, shown)
								}
							}
						}
						accept := func(thread string) error {
							_, err := d.ana.DecideSuggestion(d.Context(), client.DecideRequest{Doc: doc, Thread: thread, Accept: true, Wait: client.Saved})
							return err
						}
						if err := accept(plain); err != nil {
							d.Fatal(err)
						} else if how != "Redact" && accept(naming) == nil {
							d.Error("a suggestion has brought back the name")
						}
						d.ben.AwaitText(story, strings.Replace(clean, "declined", "refused", 1))
					})
				})
			}
		}
	}
}

func TestOnlyTheEarlierOfTwoCommentedVersionsIsErased(t *testing.T) {
	atDesk(t, func(d *desk) {
		const cut = opening + "a clerk" + ending
		d.write(d.ana, story, named)
		doc, first := d.byID(d.ana, story), must(d.ana.Stat(d.Context(), testnet.Doc(story)))(d).Version
		whileOffline(d.ana, func() { d.ana.Write(story, cut, client.Local) })
		whileOffline(d.ben, func() { d.suggest(doc, "declined", "refused") })
		d.ana.Start()
		time.Sleep(time.Minute)
		whileOffline(d.ana, func() { d.unlessPending(d.ana.Erase(d.Context(), client.EraseRequest{Doc: doc, Version: first})) })
		d.ben.Start()
		d.ben.AwaitText(story, cut)
		d.suggest(doc, "twice", "thrice")
		d.ana.Start()
		time.Sleep(2 * time.Minute)
		if got := d.passages(d.ana, doc); got != "\"twice\" to \"thrice\", open\n\"declined\" to \"refused\", open\n" {
			d.Errorf("Ana is shown\n%s", got)
		}
	})
}

// passages has a line for each thread that has one, with what it suggests.
func (d *desk) passages(p *testnet.Peer, doc client.Doc) (all string) {
	for _, thread := range must(p.Comments(d.Context(), doc))(d).Threads {
		if s := thread.Suggestion; s != nil {
			all += fmt.Sprintf("%q to %q, %s\n", s.Original, s.Replacement, s.Status)
		} else if thread.Passage != nil {
			all += fmt.Sprintf("%q\n", thread.Passage.Quote)
		}
	}
	return all
}
