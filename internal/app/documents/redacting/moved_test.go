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

// crossedMove is a move to another space that had not seen a redaction.
type crossedMove struct{ title, edited, away string }

const deputy = "\nSo did his deputy.\n"

func (c crossedMove) play(d *desk) {
	from, to := "news:"+c.title, "wide:"+c.title
	d.space("wide")
	d.write(d.ana, from, named)
	doc := d.byID(d.ana, from)
	move := func() {
		if c.edited == "before" {
			d.ben.Write(from, named+deputy, client.Local)
		}
		must(d.ben.Move(d.Context(), testnet.Doc(from), testnet.Doc(to), client.WriteOptions{Wait: client.Local, Consent: anyway.Consent}))(d)
		if c.edited == "after" {
			d.ben.Write(to, named+deputy, client.Local)
		}
	}
	if c.away == "redactor" {
		d.redactOffline(d.ana, doc)
		move()
	} else {
		whileOffline(d.ben, move)
		if d.redact(d.ana, doc); c.away == "both" {
			d.ana.Stop()
		}
		d.ben.Start()
	}
	if time.Sleep(time.Minute); c.away != "mover" {
		d.ana.Start()
	}
	time.Sleep(time.Minute)
}

func TestAStoryThatWasMovedOfflineIsRedactedAtItsNewPlace(t *testing.T) {
	slow.Test(t)
	for _, title := range []string{"story.md", name + ".md"} {
		for _, edited := range []string{"never", "before", "after"} {
			for _, away := range []string{"mover", "redactor", "both"} {
				c := crossedMove{title, edited, away}
				t.Run(fmt.Sprint(c), func(t *testing.T) {
					atDesk(t, func(d *desk) {
						c.play(d)
						d.wantNoTrace()
						var listed string
						for _, space := range []string{"news", "wide"} {
							for _, waiting := range must(d.ana.SetAside(d.Context(), space))(d) {
								must(d.ana.Accept(d.Context(), client.Doc{Scope: space, Resource: waiting.Resource}, waiting.Version, anyway))(d)
							}
						}
						for _, space := range must(d.ana.Status(d.Context()))(d).Spaces {
							if listed += d.readableIn(d.ana, space.Name); len(space.Unerased) > 0 {
								d.Errorf("the status asks to erase %q", space.Unerased)
							}
						}
						if !strings.Contains(listed, blanked) || strings.Contains(listed, deputy) != (edited != "never") || secret.MatchString(listed) {
							d.Errorf("with all accepted, what is left is %q", listed)
						}
					})
				})
			}
		}
	}
}

func TestWhatWasMovedOrCopiedOfflineIsRedactedThoughTheStoryWasRewordedFirst(t *testing.T) {
	const elsewhere, lead = "wide:story.md", "The port authority paid twice for the same crane.\n\n"
	local := client.WriteOptions{Wait: client.Local, Consent: anyway.Consent}
	for what, c := range map[string]struct {
		work func(*desk)
		now  string
	}{
		"a move, with all of it new": {func(d *desk) { must(d.ben.Move(d.Context(), testnet.Doc(story), testnet.Doc(elsewhere), local))(d) }, "Nothing is left.\n"},
		"a copy, with its sentence new": {func(d *desk) {
			must(d.ben.Copy(d.Context(), client.Selection{Doc: testnet.Doc(story)}, testnet.Doc(elsewhere), local))(d)
		}, lead + "We have them from " + name + " herself.\n\nThe mayor declined to comment.\n"},
	} {
		t.Run(what, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				d.space("wide")
				d.write(d.ana, story, named)
				whileOffline(d.ben, func() { c.work(d) })
				d.ana.Write(story, c.now, client.Saved)
				d.redact(d.ana, testnet.Doc(story))
				d.ben.Start()
				time.Sleep(time.Minute)
				d.wantNoTrace()
			})
		})
	}
}

func TestAStoryThatWasMovedIntoPublicMeanwhileIsRedactedThere(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.ana.Share(d.ben, "news", client.Admin)
		d.write(d.ana, story, named)
		d.redactOffline(d.ana, d.byID(d.ana, story))
		must(d.ben.Move(d.Context(), testnet.Doc(story), testnet.Doc("news/@public:story.md"), anyway))(d)
		time.Sleep(time.Minute)
		d.ana.Start()
		time.Sleep(time.Minute)
		d.wantNoTrace()
		if all := d.readable(d.ana); !strings.Contains(all, blanked) {
			d.Errorf("Ana reads %q", all)
		}
	})
}
