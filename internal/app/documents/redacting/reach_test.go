package redacting_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestWhatStaysOfANameIsOfferedWhereverItIs(t *testing.T) {
	const lone = "Has Wojciechowska agreed?"
	for where, put := range map[string]func(*desk){
		"nowhere":      nil,
		"in a comment": func(d *desk) { d.comment(d.ben, client.CommentRequest{Doc: testnet.Doc(story), Text: lone}) },
		"in a suggestion": func(d *desk) {
			d.comment(d.ben, client.CommentRequest{Doc: testnet.Doc(story), Passage: &client.Passage{Quote: "Draft."}, Replacement: new(lone)})
		},
		"in an earlier version": func(d *desk) { d.write(d.ben, story, lone) },
	} {
		t.Run(where, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				d.write(d.ana, story, "Draft.\n")
				var want []string
				if put != nil {
					put(d)
					want = []string{"Wojciechowska"}
				}
				time.Sleep(time.Hour)
				d.write(d.ana, story, named)
				shown := d.preview(d.ana, testnet.Doc(story))
				if !slices.Equal(shown.Similar, want) || slices.Contains(lines(shown), "story fragment stays") != (put != nil) {
					d.Errorf("it offers %q, and lists %q", shown.Similar, lines(shown))
				}
			})
		})
	}
}

func TestAWholeSaveWithOnlyAPieceOfTheNameStaysAndIsOffered(t *testing.T) {
	atDesk(t, func(d *desk) {
		const notes = "The harbour master plays in a ska band.\n"
		d.write(d.ben, story, notes)
		his := must(d.ana.Stat(d.Context(), testnet.Doc(story)))(d).Version
		d.write(d.ana, story, named)
		if shown := d.preview(d.ana, testnet.Doc(story)); !slices.Equal(shown.Similar, []string{"ska"}) {
			d.Errorf("it offers %q", shown.Similar)
		}
		d.redact(d.ana, testnet.Doc(story))
		d.wantNoTrace()
		if got, err := d.ben.ReadAll(d.Context(), testnet.Doc(story), his); string(got) != notes {
			d.Errorf("his version reads %q: %v", got, err)
		}
	})
}

func TestAVersionInAnotherEncodingIsListedAsNotSearched(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.write(d.ana, story, "name;sum\n\xc8\xe2\xe0\xed\xee\xe2\xe0;100\n")
		d.write(d.ana, story, named)
		d.wantPlaces(d.preview(d.ana, testnet.Doc(story)), "story text blanked", "story versions erased", "story unread stays")
	})
}

func TestASuggestionForAPassageWithTheNameOutlastsTheRedaction(t *testing.T) {
	const passage = "The invoices were kept by " + name
	suggest := func(d *desk) string {
		d.write(d.ana, story, named)
		return d.comment(d.ben, client.CommentRequest{Doc: testnet.Doc(story), Passage: &client.Passage{Quote: passage}, Replacement: new("The ledgers were kept by " + name)})
	}
	t.Run("it still fits", func(t *testing.T) {
		atDesk(t, func(d *desk) {
			thread := suggest(d)
			d.wantPlaces(d.redact(d.ana, testnet.Doc(story)), "story text blanked", "story versions erased", "story suggestions blanked")
			d.wantNoTrace()
			d.wantThreads(d.ben, testnet.Doc(story), `Ben "" redacted by "Ana" on "The invoices were kept by [...]" suggests "The ledgers were kept by [...]" (open)`)
			must(d.ana.DecideSuggestion(d.Context(), client.DecideRequest{Doc: testnet.Doc(story), Thread: thread, Accept: true}))(d)
			d.ben.AwaitText(story, strings.Replace(blanked, "invoices", "ledgers", 1))
		})
	})
	t.Run("the passage has been rewritten", func(t *testing.T) {
		atDesk(t, func(d *desk) {
			suggest(d)
			d.write(d.ana, story, "Nothing is left of that.\n")
			d.redact(d.ana, testnet.Doc(story))
			d.wantNoTrace()
			d.wantThreads(d.ben, testnet.Doc(story), `Ben "ledgers" redacted by "Ana"`)
		})
	})
}

func TestRedactedTitlesStayApart(t *testing.T) {
	atDesk(t, func(d *desk) {
		people, titles := []string{"Jan Berg", "Ola Lind", "Eva Dahl"}, []string{"[...].md", "[...] 2.md", "[...] 3.md"}
		for i, person := range people {
			d.write(d.ana, "news:"+person+".md", strings.Repeat("An interview.\n", i+1))
			req := client.RedactRequest{Doc: testnet.Doc("news:" + person + ".md"), Words: []string{person}, DryRun: true}
			req.Shown, req.DryRun = must(d.ana.Redact(d.Context(), req))(d).Shown, false
			must(d.ana.Redact(d.Context(), req))(d)
		}
		for i, title := range titles {
			d.ben.AwaitText("news:"+title, strings.Repeat("An interview.\n", i+1))
		}
	})
}
