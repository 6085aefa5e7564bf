package e2e

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/app/local/home"
	"harborline/tools/slow"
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
	tips := ask[client.Invitation](reporter, "source", "invite", "--yes", "Sourcespace", "--host", host.Card).Space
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
	// All but the start of the aliases' file is padding, which the peer puts back.
	nests, _ := filepath.Glob(filepath.Join(reporter.Home, home.AliasesDir, "*"))
	must(t, os.Truncate(nests[0], 20<<16))
	keepHome(reporter, filepath.Join(dir, "locked"))
	must(t, os.RemoveAll(filepath.Join(dir, "locked-folder")))
	must(t, os.CopyFS(filepath.Join(dir, "locked-folder"), os.DirFS(used.Folder)))
	keepJSON(t, used, filepath.Join(dir, "locked.json"))
}

// showsNothing searches every name and byte of a stopped peer's home, for each secret in every likely encoding.
// It also fails on a file that is neither sealed nor known to be harmless, whatever it holds today.
func (p *peer) showsNothing(secrets []string) {
	p.t.Helper()
	plain := []string{"settings.json", "device.pub", "card.json", "recovery.key", "lock", "serve.log", "serve.pid", "control"}
	searched := 0
	must(p.t, fs.WalkDir(os.DirFS(p.Home), ".", func(name string, entry fs.DirEntry, err error) error {
		var content []byte
		if err == nil && entry.Type().IsRegular() {
			content, err = os.ReadFile(filepath.Join(p.Home, name))
			isSealed := bytes.HasPrefix(content, []byte("age-encryption.org/")) || strings.Contains(name, ".sealed-")
			if !isSealed && len(content) > 0 && !slices.Contains(plain, entry.Name()) {
				p.t.Errorf("%s is not sealed", name)
			}
		}
		searched += len(content)
		for _, secret := range secrets {
			forms := [][]byte{[]byte(secret), []byte(hex.EncodeToString([]byte(secret))), []byte(base64.StdEncoding.EncodeToString([]byte(secret[:6])))}
			if id, notID := hex.DecodeString(secret); notID == nil {
				forms = append(forms, id[:8], []byte(secret[:8]))
			}
			if slices.ContainsFunc(forms, func(form []byte) bool { return bytes.Contains(append([]byte(name), content...), form) }) {
				p.t.Errorf("%s shows %s", name, secret)
			}
		}
		return err
	}))
	if searched < 20_000 {
		p.t.Errorf("only %d bytes were searched", searched)
	}
}

// stillHas checks a running peer against what useEverything left with it.
func (p *peer) stillHas(used usedHome, flags ...string) {
	p.t.Helper()
	eventually(p.t, func() error {
		if got := p.shown(); !slices.Equal(got, used.Shown) {
			return fmt.Errorf("got:\n%s\nwant:\n%s", strings.Join(got, "\n"), strings.Join(used.Shown, "\n"))
		}
		return nil
	})
	out := p.t.TempDir()
	names := ask[[]string](p, append([]string{"unsaved", "-o", out}, flags...)...)
	if len(names) != 1 || !strings.HasSuffix(names[0], "/notes/Unsavedfile.md") || readTree(p.t, out)[names[0]] != "Unsavedtext" {
		p.t.Fatalf("the unsaved work is %v", readTree(p.t, out))
	}
}

func TestAPassphraseSealsAllOfAUsedHome(t *testing.T) {
	slow.Test(t)
	hosts, people := network(t, 1, 2)
	reporter, words := protectedNewcomer(t, hosts[0]), passphraseFile(t)
	used := useEverything(t, hosts[0], reporter, people[0], people[1])
	used.Secrets = append(used.Secrets, "hlrecovery1", "hlsecret1", "hlhomekey1", passphrase)
	reporter.showsNothing(used.Secrets)
	reporter.refuses("protected by a passphrase", "unsaved")

	// Taking the passphrase off and putting one on again loses nothing, whether the peer runs or not.
	reporter.run("device", "passphrase", "--remove", "--passphrase-file", words)
	start(reporter)
	reporter.stillHas(used)
	reporter.run("device", "passphrase", "--new-file", words)
	reporter.stillHas(used, "--passphrase-file", words)
	kill(reporter)
	reporter.showsNothing(used.Secrets)
}

// moveFolder tells a stopped peer where its synced folder is now. A home that is not sealed yet stays so.
func moveFolder(p *peer, from, to string) {
	h, err := home.Open(p.Home)
	must(p.t, err)
	if h.Sealed() {
		_, err = h.Unlock(passphrase)
		must(p.t, err)
	}
	list := h.Path("folders.json")
	text, err := h.Key().ReadFile(list)
	must(p.t, err)
	text, _, _ = bytes.Cut(text, []byte("\ncrc32 ")) // as whoever edits it must
	must(p.t, os.WriteFile(list, h.Key().Seal(bytes.ReplaceAll(text, []byte(from), []byte(filepath.ToSlash(to)))), 0o600))
	must(p.t, h.Close())
}

func TestProtectedHomesOfEveryVersionOpenWholeAndAreSealed(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	found, _ := filepath.Glob(filepath.Join(homesDir, "*", "locked.json"))
	if len(found) == 0 {
		t.Fatalf("no protected homes in %s", homesDir)
	}
	for _, file := range found {
		dir := filepath.Dir(file)
		t.Run(filepath.Base(dir), func(t *testing.T) {
			used, words := decode[usedHome](t, contents(t, dir)[file]), passphraseFile(t)
			p := copyOfHome(t, dir, "locked", startProxy(t, nil))
			folder := filepath.Join(t.TempDir(), "Syncedfolder")
			must(t, os.CopyFS(folder, os.DirFS(filepath.Join(dir, "locked-folder"))))
			moveFolder(p, used.Folder, folder)

			p.serve("--passphrase-file", words).stillHas(used, "--passphrase-file", words)
			p.acceptBeingACopy(filepath.Join(dir, "locked"))
			p.put("Spacename:Keptfile.md", "edited since", client.Local)
			eventually(t, func() error {
				if got := readTree(t, folder); got["Keptfile.md"] != "edited since" || len(got) != 3 {
					return fmt.Errorf("the folder has %v", got)
				}
				return nil
			})

			// The recovery file that format-1 kept in the home is asked about until it has left.
			if recovery := filepath.Join(p.Home, "recovery.key"); filepath.Base(dir) == "format-1" {
				p.answers(0, "move "+recovery, "status")
				must(t, os.Rename(recovery, recovery+".bak"))
				p.answers(0, "move "+recovery+".bak", "status")
				must(t, os.Remove(recovery+".bak"))
			}
			if status := p.run("status"); strings.Contains(status, "recovery") || strings.Contains(status, "--accept-loss") {
				t.Errorf("it still asks: %s", status)
			}
			stop(p)
			p.showsNothing(used.Secrets)
		})
	}
}
