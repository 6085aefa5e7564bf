package redacting_test

import (
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

// Late work tells the redacted words by the places of the blanks. Ordinary words can stand there too.
func TestOrdinaryWordsInThePlaceOfABlankAreNotTakenForTheName(t *testing.T) {
	const first = "On Monday the clerk opened the bids.\n\nThe mayor said: \"We have [...] paid them anything.\"\n\nThe harbour was never dredged.\n\n"
	const remark = "Did the clerk answer? He never does."
	for what, change := range map[string]*strings.Replacer{
		"for the name":   strings.NewReplacer(name, "the clerk", "by [...]", "by the clerk"),
		"in a quotation": strings.NewReplacer("have [...]", "have never"),
	} {
		for when, play := range map[string]func(d *desk, doc client.Doc){
			"afterwards, with a copy": func(d *desk, doc client.Doc) {
				d.redact(d.ana, doc)
				d.write(d.ben, story, change.Replace(first+blanked))
				must(d.ben.Copy(d.Context(), client.Selection{Doc: testnet.Doc(story)}, testnet.Doc("wide:copy.md"), anyway))(d)
			},
			"by a colleague who is offline": func(d *desk, doc client.Doc) {
				whileOffline(d.ben, func() { d.ben.Write(story, change.Replace(first+named), client.Local) })
				d.redact(d.ana, doc)
				d.ben.Start()
			},
			"while the redactor is offline": func(d *desk, doc client.Doc) {
				d.redactOffline(d.ana, doc)
				d.ben.Write(story, change.Replace(first+named), client.Saved)
				d.ana.Start()
			},
		} {
			t.Run(what+", "+when, func(t *testing.T) {
				atDesk(t, func(d *desk) {
					d.space("wide")
					d.write(d.ana, story, first)
					doc, oldest := d.byID(d.ana, story), must(d.ana.Stat(d.Context(), testnet.Doc(story)))(d).Version
					d.write(d.ana, story, first+named)
					d.comment(d.ben, client.CommentRequest{Doc: doc, Text: remark})
					play(d, doc)
					time.Sleep(2 * time.Minute)
					now := string(must(d.ben.ReadAll(d.Context(), doc, ""))(d))
					if !strings.Contains(now, "Monday the clerk opened") || !strings.Contains(now, "was never dredged") || strings.Contains(now, name) {
						d.Errorf("the story reads %q", now)
					}
					if got, err := d.ben.ReadAll(d.Context(), doc, oldest); string(got) != first {
						d.Errorf("its first version reads %q: %v", got, err)
					}
					d.wantThreads(d.ana, doc, `Ben "`+remark+`"`)
				})
			})
		}
	}
}

func TestAWritersOwnBlankAndAnErasureChangeNoComment(t *testing.T) {
	atDesk(t, func(d *desk) {
		const text, remark = "The mayor said: \"We have of course paid what they were owed.\"\n", "We must of course call him."
		d.write(d.ana, story, text)
		doc, first := d.byID(d.ana, story), must(d.ana.Stat(d.Context(), testnet.Doc(story)))(d).Version
		d.comment(d.ben, client.CommentRequest{Doc: doc, Text: remark})
		d.write(d.ana, story, strings.Replace(text, "of course", "[...]", 1))
		must(d.ana.Erase(d.Context(), client.EraseRequest{Doc: doc, Version: first}))(d)
		time.Sleep(2 * time.Minute)
		d.wantThreads(d.ana, doc, `Ben "`+remark+`"`)
	})
}
