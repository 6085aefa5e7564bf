package redacting_test

import (
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

func TestAnEditThatWentOutWithTheNameLosesItThoughTheStoryIsDeleted(t *testing.T) {
	slow.Test(t)
	const edited = named + "Later " + name + " rang."
	remove := func(d *desk, p *testnet.Peer, doc client.Doc, wait client.WriteOptions) {
		must(p.Remove(d.Context(), doc, wait))(d)
	}
	for how, meanwhile := range map[string]func(d *desk, doc client.Doc, redactAndDelete func()){
		"it was sent to a colleague": func(d *desk, _ client.Doc, redactAndDelete func()) {
			r := d.cutOffTogether()
			redactAndDelete()
			r.edit(d.ben, "comment.\n", "comment.\nLater "+name+" rang.")
			r.wall.set(false)
		},
		"its author deleted the story too": func(d *desk, doc client.Doc, redactAndDelete func()) {
			whileOffline(d.ben, func() {
				d.ben.Write(story, edited, client.Local)
				remove(d, d.ben, doc, client.WriteOptions{Wait: client.Local})
			})
			redactAndDelete()
			d.ben.Start()
		},
	} {
		t.Run(how, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				d.write(d.ana, story, named)
				doc := d.byID(d.ana, story)
				meanwhile(d, doc, func() {
					d.redact(d.ana, doc)
					remove(d, d.ana, doc, client.WriteOptions{Wait: client.Saved})
				})
				time.Sleep(2 * time.Minute)
				d.wantNoTrace()
				for _, p := range d.everyone {
					if _, err := p.ReadAll(d.Context(), testnet.Doc(story), ""); client.CodeOf(err) != client.CodeNotFound {
						d.Errorf("reading the deleted story gives %s %v", p.Self.Name, err)
					}
				}
				waits := how == "it was sent to a colleague" // One that its author has deleted is only in the history.
				if all := d.history(d.ana); !strings.Contains(all, "Later [...] rang.") && !waits {
					d.Errorf("the edit is lost from %q", all)
				} else if all := d.readable(d.ana); strings.Contains(all, "Later [...] rang.") != waits {
					d.Errorf("what waits for review is %q", all)
				}
			})
		})
	}
}

func TestAnEditOfADeletedStoryKeepsWhatItPutInTheNamesPlace(t *testing.T) {
	atDesk(t, func(d *desk) {
		const edited = opening + "a senior bookkeeper" + ending
		d.write(d.ana, story, named)
		doc := d.byID(d.ana, story)
		whileOffline(d.ben, func() { d.ben.Write(story, edited, client.Local) })
		d.redact(d.ana, doc)
		must(d.ana.Remove(d.Context(), doc, client.WriteOptions{Wait: client.Saved}))(d)
		d.ben.Start()
		time.Sleep(2 * time.Minute)
		d.wantNoTrace()
		if all := d.readable(d.ana); !strings.Contains(all, edited) {
			d.Errorf("the edit does not wait for review in %q", all)
		}
	})
}
