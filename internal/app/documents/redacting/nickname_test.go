package redacting_test

import (
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

func TestWhatWasAddedOfflineBesideARedactionIsAskedAbout(t *testing.T) {
	slow.Test(t)
	for what, c := range map[string]struct {
		added           string
		redacts, passes bool
	}{
		"a nickname in small letters":    {added: "We rang zosia.", redacts: true},
		"a word that the story has":      {added: "We rang the crane.", redacts: true},
		"a form that begins otherwise":   {added: "We rang Sophie.", redacts: true},
		"only common words":              {added: "So it was.", redacts: true, passes: true},
		"an edit that crosses no Redact": {added: "We rang zosia.", passes: true},
	} {
		for _, moved := range []bool{false, true} {
			t.Run(what+map[bool]string{true: ", moved"}[moved], func(t *testing.T) {
				atDesk(t, func(d *desk) {
					at := story
					d.ana.Share(d.device("Cat"), "news", client.Read)
					d.ana.Share(d.ben, must(d.ana.CreateGroup(d.Context(), "news/probe"))(d).Scope, client.Write)
					d.write(d.ana, at, named)
					whileOffline(d.ben, func() { d.ben.Write(at, named+"\n"+c.added+"\n", client.Local) })
					if c.redacts {
						d.redact(d.ana, testnet.Doc(at))
					} else {
						d.ana.Write(at, blanked, client.Saved)
					}
					if moved {
						at = "news/probe:story.md"
						must(d.ana.Move(d.Context(), testnet.Doc(story), testnet.Doc(at), anyway))(d)
					}
					d.ben.Start()
					time.Sleep(time.Minute)
					doc, want := d.byID(d.ana, at), blanked+"\n"+c.added+"\n"
					d.awaitText(d.ana, doc, want)
					if open := must(d.ana.Questions(d.Context(), doc))(d); (len(open) == 0) != c.passes {
						d.Errorf("the questions are %+v", open)
					}
				})
			})
		}
	}
}

func TestAGuestGetsAnOfflineAdditionOnceAWriterHasAnswered(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.write(d.ana, story, named)
		doc := d.byID(d.ana, story)
		guest, shared := d.guest(doc)
		whileOffline(d.ben, func() { d.ben.Write(story, named+"\nWe rang zosia.\n", client.Local) })
		d.redact(d.ana, doc)
		d.ben.Start()
		time.Sleep(time.Minute)
		if got := string(must(guest.ReadAll(d.Context(), shared, ""))(d)); strings.Contains(got, "zosia") {
			d.Errorf("the guest reads %q", got)
		}
		for _, q := range must(d.ana.Questions(d.Context(), doc))(d) {
			must(d.ana.Answer(d.Context(), client.AnswerRequest{Doc: doc, Questions: []string{q.ID}}))(d)
		}
		d.awaitText(guest, shared, blanked+"\nWe rang zosia.\n")
	})
}
