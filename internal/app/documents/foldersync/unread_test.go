package foldersync_test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/documents/foldersync"
	"harborline/internal/app/merging/revival"
	"harborline/tools/testnet"
)

const oldWordFile = "\xd0\xcf\x11\xe0\x00" + wholeReport

func mailWith(attachments ...string) string {
	mail := "MIME-Version: 1.0\r\nContent-Type: multipart/mixed; boundary=b\r\n\r\n--b\r\n\r\nSee these.\r\n"
	for _, file := range attachments {
		mail += "--b\r\n" + mailOf("application/octet-stream", file) + "\r\n"
	}
	return mail + "--b--\r\n"
}

func TestTextIsHeldAfterAFileHasGoneWhoseWordsCouldNotBeRead(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ old, next string }{
		"an old Word file":               {oldWordFile, ""},
		"one that a text replaced":       {oldWordFile, cutReport},
		"a damaged PDF":                  {"%PDF-1.4\n\x00" + wholeReport, ""},
		"an unknown format":              {"\xffWPC\x00" + wholeReport, "\xffWPC\x00" + cutReport},
		"a large text":                   {wholeReport + strings.Repeat(" ", revival.MaxCompared), ""},
		"an attachment behind a picture": {mailWith(photo(1, 0), oldWordFile), mailWith(photo(1, 0))},
	} {
		t.Run(name, func(t *testing.T) {
			holdsAfter(t, c.old, c.next, files{"copy.md": wholeReport, "name.txt": "Robin Example", "copy.docx": wordFile(wholeReport)}, files{"empty.md": ""})
		})
	}
}

func TestAnUnreadFileCostsEachTextOneAnswerAndNoneAfterADay(t *testing.T) {
	want := files{"notes.md": "Ships wait. Gulls cry."}
	n, ann, bob := pair(t, files{"notes.md": want["notes.md"], "evidence.doc": oldWordFile, "more.doc": oldWordFile + "More.", "mine.doc": oldWordFile + "Mine."})
	n.admitWithoutHistory()
	saves := func(name, text string, asked bool) {
		t.Helper()
		want[name] = text
		if ann.save(files{name: text}); asked {
			ann.awaitHolds(holds{name: client.HoldUndoing})
			ann.allow(name)
		}
		settle(want, ann, bob)
	}
	want["evidence.doc"], want["more.doc"] = oldWordFile, oldWordFile+"More."
	ann.remove("mine.doc")
	settle(want, ann, bob)
	saves("tides.md", "The tide is low.", false)

	bob.remove("evidence.doc")
	delete(want, "evidence.doc")
	settle(want, ann, bob)
	saves("notes.md", "Ships wait.", false)
	saves("notes.md", "Ships wait. A pilot knows why.", true)
	ann.restart()
	saves("notes.md", "Ships wait. A pilot knows why. So does his mate.", false)
	saves("plan.md", "Call the union.", true)

	ann.Stop()
	check(t, foldersync.AgeUnread(must(filepath.Glob(filepath.Join(ann.Config.Home, foldersync.IndexDir, "*")))[0], 25*time.Hour))
	ann.Start()
	saves("monday.md", "Visit the crane.", true)
	saves("tuesday.md", "Count all ferries twice over.", false)

	bob.remove("more.doc")
	delete(want, "more.doc")
	settle(want, ann, bob)
	saves("monday.md", "Visit the crane. Ask Robin Example.", true)
}

// admitWithoutHistory gives the space a reader who cannot open what has been deleted.
func (n *newsroom) admitWithoutHistory() {
	cat := testnet.Device(n.t, "Cat", n.host)
	must(n.ann.Grant(n.t.Context(), client.GrantRequest{Who: cat.Self.Card, Scope: "news", Level: client.Read, NoHistory: true}))
}

func TestADeletedFileThatEveryReaderCanOpenStopsNoWork(t *testing.T) {
	n, ann, bob := pair(t, files{"story.md": draft, "evidence.doc": oldWordFile})
	bob.remove("evidence.doc")
	settle(story(draft), ann, bob)
	want := files{"story.md": draft + denial, "plan.md": "Call the union."}
	ann.save(want)
	settle(want, ann, bob)
	ann.save(files{"evidence.txt": wholeReport})
	ann.awaitHolds(holds{"evidence.txt": client.HoldUndoing})
	n.admitWithoutHistory()
	ann.save(files{"tides.md": "The tide is low."})
	ann.awaitHolds(holds{"evidence.txt": client.HoldUndoing, "tides.md": client.HoldUndoing})
}

func TestAReplacedFileThatCannotBeReadMayHaveLostAnyWord(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ stored, typed string }{
		"ASCII":        {"Robin", "Robin"},
		"a short name": {"Kim", "Kim"},
		"Latin-1":      {"M\xfcller", "Müller"},
		"UTF-16":       {"\x18\x04\x32\x04\x30\x04\x3d\x04", "Иван"},
		"compressed":   {"\x0b\xca\x4f\xca\xcc\x03\x00", "Robin"},
	} {
		t.Run(name, func(t *testing.T) {
			naming := func(who string) files {
				return files{"evidence.doc": strings.ReplaceAll(oldWordFile, "Robin Example", who)}
			}
			_, ann, bob := pair(t, naming(c.stored))
			bob.save(naming("a clerk"))
			settle(naming("a clerk"), ann, bob)
			ann.save(files{"name.txt": "Ask " + c.typed + "."})
			ann.awaitHolds(holds{"name.txt": client.HoldUndoing})
		})
	}
}
