package redacting_test

import (
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

func TestAPutOfAFileFromBeforeARedactionIsAskedAbout(t *testing.T) {
	slow.Test(t)
	const more, titled = "\nMore came later.\n", "news:" + name + ".md"
	move := func(to string) func(*desk, client.Doc) {
		return func(d *desk, doc client.Doc) { must(d.ana.Move(d.Context(), doc, testnet.Doc(to), anyway))(d) }
	}
	for event, play := range map[string]struct {
		path, text string
		then       func(*desk, client.Doc)
	}{
		"nothing else":      {story, named, nil},
		"its title changes": {titled, named, nil},
		"only in its title": {titled, opening + "a clerk" + ending, nil},
		"it is renamed":     {story, named, move("news:final.md")},
		"it is moved":       {story, named, move("news/few:story.md")},
		"it is reworded":    {story, named, func(d *desk, doc client.Doc) { d.typeIn(d.ana, doc, opening+"a clerk"+ending) }},
	} {
		for _, file := range []string{"his own", "a download"} {
			t.Run(event+", "+file, func(t *testing.T) {
				atDesk(t, func(d *desk) {
					put := func(doc, text string, opts client.WriteOptions) error {
						opts.Size = int64(len(text))
						_, err := d.ben.Put(d.Context(), testnet.Doc(doc), strings.NewReader(text), opts)
						return err
					}
					d.ana.Share(d.ben, must(d.ana.CreateGroup(d.Context(), "news/few"))(d).Scope, client.Write)
					if file == "his own" {
						must(0, put(play.path, play.text, client.WriteOptions{}))(d)
					} else {
						d.write(d.ana, play.path, play.text)
						must(0, must(d.ben.Download(d.Context(), testnet.Doc(play.path), ""))(d).Close())(d)
					}
					time.Sleep(time.Minute)
					doc := d.byID(d.ana, play.path)
					if d.redact(d.ana, doc); play.then != nil {
						play.then(d, doc)
					}
					time.Sleep(time.Minute)

					if err := put(play.path, play.text+more, anyway); client.CodeOf(err) != client.CodeHeld {
						d.Errorf("the put gives %v", err)
					}
					must(0, put("news:lunch.md", "Lunch with Ida Berg is at noon.\n\nBring a plate, and a knife for the bread.\n", client.WriteOptions{}))(d)
					if play.path != titled { // Under a title that is all blank, any name may be the old one.
						must(0, put("news:second.md", blanked+more, client.WriteOptions{}))(d)
					}
					must(0, put(play.path, play.text+more, client.WriteOptions{BringBack: true}))(d)
				})
			})
		}
	}
}

func TestAFileThatIsMadeFromTheCleanTextIsPutUnasked(t *testing.T) {
	for text, downloads := range map[string]bool{blanked + "\nIda Berg rang.\n": false, opening + "Mr X" + ending: true} {
		atDesk(t, func(d *desk) {
			d.write(d.ben, story, named)
			d.redact(d.ana, testnet.Doc(story))
			if time.Sleep(time.Minute); downloads {
				must(0, must(d.ben.Download(d.Context(), testnet.Doc(story), ""))(d).Close())(d)
			}
			must(d.ben.Put(d.Context(), testnet.Doc(story), strings.NewReader(text), client.WriteOptions{Size: int64(len(text))}))(d)
		})
	}
}
