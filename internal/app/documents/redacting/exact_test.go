package redacting_test

import (
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

// unreadable is a redaction whose words cannot be read off its blanks.
type unreadable struct {
	// sentence is the story's, and reworded what the redactor makes of it first.
	sentence, reworded string
	// words are redacted, and typed is what a colleague writes meanwhile.
	words []string
	typed string
}

var unreadables = map[string]unreadable{
	"a plain name":      {sentence: "They came from " + name + ", a clerk.", words: []string{name}, typed: name},
	"two names":         {sentence: "Our sources: " + name + ", Jan Berg. Both work here.", words: []string{name, "Jan Berg"}, typed: name},
	"the surname":       {sentence: "They came from " + name + ", a clerk.", words: []string{name, "Wojciechowska"}, typed: "Wojciechowska"},
	"an address":        {sentence: "Write to zofiawojciechowska@example.org for them.", words: []string{name}, typed: name},
	"a link":            {sentence: "See https://example.org/Zofia%20Wojciechowska for them.", words: []string{name}, typed: name},
	"a name cut before": {sentence: "They came from " + name + ", a clerk.", reworded: "They came by post.", words: []string{name}, typed: name},
	"several reworded":  {sentence: "They came from " + name + " and Jan Berg.", reworded: "We thank " + name + " for all.", words: []string{name}, typed: name},
}

func (d *desk) redactWords(doc string, words ...string) {
	req := client.RedactRequest{Doc: testnet.Doc(doc), Words: words, DryRun: true}
	req.Shown, req.DryRun = must(d.ana.Redact(d.Context(), req))(d).Shown, false
	must(d.ana.Redact(d.Context(), req))(d)
}

// everythingIn is what Ana lists or has for review in some scopes.
func (d *desk) everythingIn(scopes ...string) (all string) {
	for _, scope := range scopes {
		all += d.readableIn(d.ana, scope)
	}
	return all
}

func TestAnOfflineColleagueLosesJustTheWordsThatWereRedacted(t *testing.T) {
	slow.Test(t)
	const lead, other = "The harbour was never dredged, and the court has the file.\n\n", "Anna Nowak"
	for what, c := range unreadables {
		for _, move := range []string{"no move", "then to fewer", "first to fewer", "then to as many", "first to as many"} {
			t.Run(what+", "+move, func(t *testing.T) {
				atDesk(t, func(d *desk) {
					d.space("wide")
					d.ana.Share(d.device("Cat"), "news", client.Read)
					d.ana.Share(d.everyone[2], "wide", client.Read)
					must(d.ana.CreateGroup(d.Context(), "news/probe"))(d)
					d.ana.Share(d.ben, "news/probe", client.Write)
					text, at, to := lead+c.sentence+"\n\nThe end.\n", story, "wide:story.md"
					if strings.HasSuffix(move, "fewer") {
						to = "news/probe:story.md"
					}
					d.write(d.ana, story, text)
					whileOffline(d.ben, func() {
						d.ben.Write(story, text+"\nLater "+c.typed+" rang "+other+" again.\n", client.Local)
						away{d, d.ben, testnet.Doc(story)}.say(client.CommentRequest{Text: "Ring " + c.typed + " or " + other + "."})
					})
					if c.reworded != "" {
						d.ana.Write(story, strings.Replace(text, c.sentence, c.reworded, 1), client.Saved)
					}
					moveIf := func(when string) {
						if strings.HasPrefix(move, when) {
							must(d.ana.Move(d.Context(), testnet.Doc(at), testnet.Doc(to), anyway))(d)
							at = to
						}
					}
					moveIf("first")
					d.redactWords(at, c.words...)
					moveIf("then")
					d.ben.Start()
					time.Sleep(time.Minute)
					d.wantNoTrace()
					all := d.everythingIn("news", "news/probe", "wide")
					if move != "no move" {
						for _, thread := range must(d.ana.Comments(d.Context(), testnet.Doc(story)))(d).Threads {
							all += thread.Text
						}
					}
					for _, kept := range []string{"Later [...] rang " + other + " again.", "Ring [...] or " + other + "."} {
						if !strings.Contains(all, kept) {
							d.Errorf("%q is missing from %q", kept, all)
						}
					}
				})
			})
		}
	}
}

func TestWhatAColleaguePutInTheNamesPlaceIsNotTakenForTheName(t *testing.T) {
	for _, words := range []string{"a senior bookkeeper", "Source B"} {
		for when, play := range map[string]func(d *desk, text string){
			"the colleague is offline": func(d *desk, text string) {
				whileOffline(d.ben, func() { d.ben.Write(story, text, client.Local) })
				d.redact(d.ana, testnet.Doc(story))
				d.ben.Start()
			},
			"the redactor is offline": func(d *desk, text string) {
				d.redactOffline(d.ana, d.byID(d.ana, story))
				d.ben.Write(story, text, client.Saved)
				d.ana.Start()
			},
		} {
			t.Run(words+", "+when, func(t *testing.T) {
				atDesk(t, func(d *desk) {
					d.write(d.ana, story, named)
					play(d, opening+words+ending+"\nWe met "+words+" twice.\n")
					time.Sleep(2 * time.Minute)
					d.wantNoTrace()
					if all := d.readable(d.ana); !strings.Contains(all, "We met "+words+" twice.") {
						d.Errorf("Ana reads %q", all)
					}
				})
			})
		}
	}
}

func TestWorkThatWasSentBesideTheNameLosesIt(t *testing.T) {
	slow.Test(t)
	for what, c := range unreadables {
		t.Run(what, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				r := d.cutOffTogether()
				r.wall.set(false)
				text := c.sentence + "\n\nThe end.\n"
				d.write(d.ana, story, text)
				r.cat.AwaitText(story, text)
				r.wall.set(true)
				if c.reworded != "" {
					d.ana.Write(story, strings.Replace(text, c.sentence, c.reworded, 1), client.Saved)
				}
				d.redactWords(story, c.words...)
				r.edit(d.ben, "The end.", "Later "+c.typed+" rang.")
				r.edit(r.cat, "rang.", "rang again.")
				r.comment(r.cat, client.CommentRequest{Doc: r.doc, Text: "Ring " + c.typed + " today."})
				r.wall.set(false)
				time.Sleep(2 * time.Minute)
				d.wantNoTrace()
				for _, kept := range []string{"Later [...] rang again.", "Ring [...] today."} {
					if all := d.readable(d.ana); !strings.Contains(all, kept) {
						d.Errorf("%q is missing from %q", kept, all)
					}
				}
			})
		})
	}
}
