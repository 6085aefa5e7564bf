package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"harborline/client"
)

const passphrase = "tide ledger owl"

func passphraseFile(t *testing.T) string { return savedOnWindows(t, passphrase+"\r\n") }

// usedHome is the locked.json beside a home with a passphrase.
type usedHome struct {
	// Folder is where its synced folder was.
	Folder string
	// Secrets are the names, texts and IDs that a search of the home must not find.
	Secrets []string
	// Shown has a line for each thing that its peer shows.
	Shown []string
}

// useEverything gives a device something of every kind that a home keeps. It leaves all peers stopped.
func useEverything(t *testing.T, host, reporter, editor, stranger *peer) usedHome {
	used := usedHome{Folder: filepath.Join(t.TempDir(), "Syncedfolder"), Secrets: []string{
		"Ownname", "Contactname", "Inviteename", "Devicename", "Spacename", "Sourcespace", "Strangerspace", "Syncedfolder", "Keptfile",
		"Deletedfile", "Followedfile", "Followedtext", "Publishedfile", "Publishedtext", "Unsavedfile", "Unsavedtext",
		editor.Name, stranger.Name, editor.Person, stranger.Person,
	}}
	reporter.run("contact", "add", "Contactname", editor.Card)
	reporter.run("device", "rename", "this", "Devicename")
	own := ask[client.Space](reporter, "space", "create", "Spacename", "--host", host.Card).Space
	reporter.run("invite", "Spacename", "--for", "Inviteename")
	tips := ask[client.Invitation](reporter, "source", "invite", "Sourcespace", "--host", host.Card).Space
	reporter.put("Spacename:Publishedfile.md", "Publishedtext", client.Saved)
	reporter.run("publish", "Spacename:Publishedfile.md")

	must(t, os.Mkdir(used.Folder, 0o700))
	for _, name := range []string{"Keptfile.md", "Deletedfile.md"} {
		must(t, os.WriteFile(filepath.Join(used.Folder, name), []byte("the text of "+name), 0o600))
	}
	reporter.run("folder", "add", used.Folder, "Spacename")
	reporter.reads("Spacename:Deletedfile.md", "the text of Deletedfile.md")
	reporter.reads("Spacename:Keptfile.md", "the text of Keptfile.md")
	must(t, os.Remove(filepath.Join(used.Folder, "Deletedfile.md")))
	reporter.answers(1, "", "get", "Spacename:Deletedfile.md")

	stranger.run("space", "create", "Strangerspace", "--host", host.Card)
	stranger.grant(reporter, "Strangerspace", client.Read)
	reporter.answers(0, "Strangerspace", "notice", "list")

	lost := ask[client.Space](editor, "space", "create", "paper", "--host", host.Card).Space
	editor.put("paper:Followedfile.md", "Followedtext", client.Saved)
	followed := ask[client.Published](editor, "publish", "paper:Followedfile.md")
	reporter.answers(0, "", "follow", followed.Link)
	reporter.run("join", editor.grant(reporter, "paper", client.Write).Link, patiently)
	reporter.reads("paper:Followedfile.md", "Followedtext")
	stop(reporter)
	editor.run("revoke", reporter.Person, "paper", "--yes")
	host.answers(1, "no", "can", reporter.Person, "write", lost)
	stop(host, editor, stranger)
	start(reporter)
	reporter.put("paper:notes/Unsavedfile.md", "Unsavedtext", client.Local)
	start(host)
	eventually(t, func() error {
		if exported, _ := os.ReadDir(filepath.Join(reporter.Home, "unsaved")); len(exported) == 0 {
			return errors.New("no work was exported")
		}
		return nil
	})
	used.Secrets = append(used.Secrets, own, tips, lost, followed.Resource)
	used.Shown = reporter.shown()
	stop(reporter, host)
	return used
}

// shown lists what useEverything left with p.
func (p *peer) shown() (lines []string) {
	p.t.Helper()
	add := func(format string, args ...any) { lines = append(lines, fmt.Sprintf(format, args...)) }
	add("name %s", ask[client.Identity](p, "id").Name)
	for _, contact := range ask[[]client.Contact](p, "contact", "list") {
		add("contact %s %s", contact.Name, contact.Person)
	}
	for _, device := range ask[[]client.Device](p, "device", "list") {
		add("device %s %s", device.Name, device.Device)
	}
	for _, invitation := range ask[[]client.Invitation](p, "invite", "list") {
		add("invitation to %s for %q", invitation.Space, invitation.Name)
	}
	for _, source := range ask[[]client.Invitation](p, "source", "list") {
		add("source's space %s", source.Space)
	}
	for _, notice := range ask[[]client.Notice](p, "notice", "list") {
		add("notice of %s from %s", notice.SpaceName, notice.FromName)
	}
	for _, followed := range ask[[]client.Followed](p, "follow", "list") {
		add("follows %s: %s", followed.Path, p.run("follow", followed.Resource))
	}
	for _, folder := range ask[[]client.Folder](p, "folder", "list") {
		add("folder of %s", folder.ScopeName)
	}
	for _, doc := range ask[[]client.Document](p, "ls", "Spacename") {
		add("document %s %s: %s", doc.Path, doc.Version, p.run("get", "Spacename:"+doc.Path))
	}
	slices.Sort(lines)
	return lines
}

// protectedNewcomer has had a passphrase from the start.
func protectedNewcomer(t *testing.T, host *peer) *peer {
	p, words := emptyHome(t, "locked"), passphraseFile(t)
	p.Env = []string{"HARBORLINE_PASSPHRASE_FILE=" + words}
	p.run("init", "--name", "Ownname", "--passphrase-file", words)
	return p.serve("--peer", host.Card)
}

func TestWriteHomesWithAPassphrase(t *testing.T) {
	if *writeHomes == "" {
		t.Skip("runs only with -write-homes VERSION")
	}
	hosts, people := network(t, 1, 2)
	reporter := protectedNewcomer(t, hosts[0])
	used := useEverything(t, hosts[0], reporter, people[0], people[1])
	dir := filepath.Join(homesDir, *writeHomes)
	keepHome(reporter, filepath.Join(dir, "locked"))
	must(t, os.RemoveAll(filepath.Join(dir, "locked-folder")))
	must(t, os.CopyFS(filepath.Join(dir, "locked-folder"), os.DirFS(used.Folder)))
	keepJSON(t, used, filepath.Join(dir, "locked.json"))
}
