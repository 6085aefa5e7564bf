package redacting_test

import (
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

func TestUnsentWorkThatIsNoPlainEditLosesTheName(t *testing.T) {
	slow.Test(t)
	const more, cut = "\nMore came later.\n", opening + "a clerk" + ending
	const other = "Lunch is at noon.\n\nBring a plate.\n"
	local := client.WriteOptions{Wait: client.Local}
	put := func(d *desk, text string) { d.ben.Write(story, text, client.Local) }
	rename := func(d *desk, to string) { must(d.ben.Move(d.Context(), testnet.Doc(story), testnet.Doc(to), local))(d) }
	remove := func(d *desk) { must(d.ben.Remove(d.Context(), testnet.Doc(story), local))(d) }
	restore := func(d *desk, version string) {
		must(d.ben.Restore(d.Context(), d.byID(d.ben, story), version, local))(d)
	}
	for how, play := range map[string]struct {
		work func(d *desk, first string)
		// wasCut is set if the name is only in the history. current is the text at the story's path in the end, and kept one that can still be read.
		wasCut        bool
		current, kept string
	}{
		"a rename and the next draft": {work: func(d *desk, _ string) { rename(d, "news:v1.md"); put(d, named+more) }, current: blanked + more},
		"two renames and drafts": {work: func(d *desk, _ string) {
			rename(d, "news:v1.md")
			put(d, named+"\nOne.\n")
			rename(d, "news:v2.md")
			put(d, named+more)
		}, current: blanked + more, kept: blanked + "\nOne.\n"},
		"a draft that is saved twice":  {work: func(d *desk, _ string) { rename(d, "news:v1.md"); put(d, other); put(d, named+more) }, current: blanked + more, kept: other},
		"a rename and another story":   {work: func(d *desk, _ string) { rename(d, "news:v1.md"); put(d, other) }, current: other, kept: blanked},
		"a deletion and a draft":       {work: func(d *desk, _ string) { remove(d); put(d, named+more) }, kept: blanked + more},
		"an edit, a deletion, a draft": {work: func(d *desk, _ string) { put(d, named+"\nOne.\n"); remove(d); put(d, named+more) }, kept: blanked + more},
		"two deletions and drafts":     {work: func(d *desk, _ string) { remove(d); put(d, named+"\nOne.\n"); remove(d); put(d, named+more) }, kept: blanked + more},
		"a deletion that is undone": {work: func(d *desk, first string) {
			doc := d.byID(d.ben, story)
			remove(d)
			must(d.ben.Restore(d.Context(), doc, first, local))(d)
		}, kept: blanked},
		"a restore":             {work: restore, wasCut: true, current: blanked, kept: cut},
		"a restore and an edit": {work: func(d *desk, first string) { restore(d, first); put(d, named+more) }, wasCut: true, current: blanked + more},
	} {
		t.Run(how, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				first := d.ana.Write(story, named, client.Saved).Version
				if play.wasCut {
					d.ana.Write(story, cut, client.Saved)
				}
				time.Sleep(time.Minute)
				whileOffline(d.ben, func() { play.work(d, first) })
				d.redact(d.ana, testnet.Doc(story))
				d.ana.Stop() // Ben's device has to do it.
				d.ben.Start()
				time.Sleep(2 * time.Minute)
				if all := d.history(d.ben); strings.Contains(all, "Wojciechowska") {
					d.Errorf("Ben has sent %q", all)
				}
				d.ana.Start()
				time.Sleep(2 * time.Minute)
				if d.wantNoTrace(); play.current != "" {
					d.ana.AwaitText(story, play.current)
				}
				if all := d.history(d.ana); !strings.Contains(all, play.kept) {
					d.Errorf("work is lost from %q", all)
				}
			})
		})
	}
}

// history returns every version that a peer can read, of deleted documents too.
func (d *desk) history(p *testnet.Peer) (all string) {
	for _, listed := range must(p.List(d.Context(), "news", client.ListOptions{Deleted: true}))(d) {
		doc := client.Doc{Scope: "news", Resource: listed.Resource}
		for _, v := range must(p.Log(d.Context(), doc))(d) {
			if !v.Deleted {
				all += string(must(p.ReadAll(d.Context(), doc, v.Version))(d))
			}
		}
	}
	return all
}
