package e2e

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/app/local/home"
	"harborline/internal/authority"
	"harborline/tools/slow"
)

// homesDir has a directory for each release that changed a format: an owner's home, the home of the
// space's only host, and what they held; from format-1 on, also a home with a passphrase.
// Once released, none is ever rewritten. Their keys guard nothing.
const homesDir = "testdata/homes"

var writeHomes = flag.String("write-homes", "", "write this version's homes to "+homesDir+"/`VERSION`")

// expected is the expected.json of a pair of homes.
type expected struct {
	Space, HostAddress, Revoked string
	// Records and Blobs are the same on both peers.
	Records, Blobs []string
	// Readable has a line for each thing that the owner can read.
	Readable []string
}

// readable lists p's contacts and scopes, who has access, and every version of every document with its hash.
func (p *peer) readable() (lines []string) {
	p.t.Helper()
	add := func(format string, args ...any) { lines = append(lines, fmt.Sprintf(format, args...)) }
	for _, contact := range ask[[]client.Contact](p, "contact", "list") {
		add("contact %s %s", contact.Name, contact.Person)
	}
	for _, scope := range ask[[]client.Scope](p, "group", "list") {
		add("scope %s %s", scope.Path, scope.Scope)
		for _, access := range ask[[]client.Access](p, "who", scope.Path) {
			add("access %s %s %s", scope.Path, access.Person, access.Level)
		}
		for _, doc := range ask[[]client.Document](p, "ls", scope.Path, "--deleted") {
			name := scope.Path + ":" + doc.Path
			add("document %s %s current %s", name, doc.Resource, doc.Version)
			for _, v := range ask[[]client.Version](p, "log", name) {
				content := "deleted"
				if !v.Deleted {
					content = fmt.Sprintf("sha256 %x", sha256.Sum256([]byte(p.run("get", name, "--version", v.Version))))
				}
				add("version %s %s at %s by %s parents %v %s", name, v.Version, v.Path, v.Author, v.Parents, content)
			}
		}
	}
	slices.Sort(lines)
	return lines
}

func (p *peer) records(space string) []string {
	p.t.Helper()
	return slices.Sorted(slices.Values(ask[[]string](p, "records", "export", space)))
}

func TestWriteHomes(t *testing.T) {
	if *writeHomes == "" {
		t.Skip("runs only with -write-homes VERSION")
	}
	hosts, people := network(t, 1, 3)
	host, owner, stays, leaves := hosts[0], people[0], people[1], people[2]
	owner.run("contact", "add", "stays", stays.Card)
	owner.run("contact", "add", "leaves", leaves.Card)
	space := ask[client.Space](owner, "space", "create", "paper", "--host", host.Card).Space
	owner.run("group", "create", "paper/probe")
	stays.run("join", owner.grant(stays, "paper/probe", client.Write, "--can-share").Link)
	leaves.run("join", owner.grant(leaves, "paper", client.Write).Link)

	owner.put("paper:draft.md", "First draft.\n", client.Replicated)
	leaves.reads("paper:draft.md", "First draft.\n")
	leaves.put("paper:draft.md", "Second draft.\n", client.Replicated)
	leaves.put("paper:left behind é.txt", "Written before the revocation.\n", client.Replicated)
	owner.reads("paper:draft.md", "Second draft.\n")
	owner.reads("paper:left behind é.txt", "Written before the revocation.\n")
	owner.run("revoke", "leaves", "paper", "--yes")
	owner.put("paper:draft.md", "Third draft, under a new key.\n", client.Replicated)
	owner.run("mv", "paper:draft.md", "paper:stories/port.md")
	owner.run("publish", "paper:stories/port.md")
	owner.put("paper:spiked.md", "Not true after all.\n", client.Replicated)
	owner.run("rm", "paper:spiked.md", "--wait", "replicated")
	ledger := prose(540_000) // two parts, and a page of references
	stays.put("paper/probe:ledger.txt", ledger, client.Replicated)
	owner.reads("paper/probe:ledger.txt", ledger)

	want := expected{Space: space, HostAddress: host.Address, Revoked: leaves.Person, Records: owner.records(space), Blobs: owner.blobs(), Readable: owner.readable()}
	stop(stays, leaves, owner, host)
	dir := filepath.Join(homesDir, *writeHomes)
	keepHome(owner, filepath.Join(dir, "owner"))
	keepHome(host, filepath.Join(dir, "host"))
	keepJSON(t, want, filepath.Join(dir, "expected.json"))
}

// keepHome makes a fixture of a stopped peer's home.
func keepHome(p *peer, dir string) {
	for _, incidental := range []string{"lock", "serve.log", "serve.pid", "cluster.address"} {
		must(p.t, os.RemoveAll(filepath.Join(p.Home, incidental)))
	}
	must(p.t, os.RemoveAll(dir))
	must(p.t, os.CopyFS(dir, os.DirFS(p.Home)))
}

func keepJSON(t *testing.T, value any, file string) {
	text, err := json.MarshalIndent(value, "", "  ")
	must(t, err)
	must(t, os.WriteFile(file, append(text, '\n'), 0o600))
}

// copyOfHome copies a home, without the port that it once had. With a proxy, it dials nothing else.
func copyOfHome(t *testing.T, dir, name string, proxy *socksProxy) *peer {
	p := emptyHome(t, name)
	must(t, os.CopyFS(p.Home, os.DirFS(filepath.Join(dir, name))))
	h, err := home.Open(p.Home)
	if must(t, err); h.Sealed() { // its settings cannot be edited from outside
		_, err = h.Unlock(passphrase)
		must(t, errors.Join(err, h.Settings.Update(func(s home.Settings) (home.Settings, error) {
			s.Listen, s.Peers, s.Proxy = "", nil, proxy.Addr().String()
			return s, nil
		})))
		return p
	}
	file := filepath.Join(p.Home, "settings.json")
	settings := decode[map[string]any](t, contents(t, p.Home)[file])
	delete(settings, "listen")
	delete(settings, "peers")
	if proxy != nil {
		settings["proxy"] = proxy.Addr().String()
	}
	text, err := json.Marshal(settings)
	must(t, err)
	must(t, os.WriteFile(file, text, 0o600))
	return p
}

// acceptBeingACopy answers a home that has noted which files its logs are, and so can tell that it was copied.
func (p *peer) acceptBeingACopy(original string) {
	p.t.Helper()
	if _, err := os.Stat(filepath.Join(original, "logs.json")); err == nil {
		p.answers(0, "--accept-loss", "status")
		if status := p.run("status"); strings.Count(status, "--accept-loss") != 1 || !strings.Contains(status, "the record of downloads") {
			p.t.Errorf("it is taken for more than a copy: %s", status)
		}
		p.run("verify", "--accept-loss")
	}
}

func TestHomesOfEveryVersionOpenWhole(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	versions, err := os.ReadDir(homesDir)
	if err != nil || len(versions) == 0 {
		t.Fatalf("no homes in %s: %v", homesDir, err)
	}
	for _, version := range versions {
		t.Run(version.Name(), func(t *testing.T) { openHomes(t, filepath.Join(homesDir, version.Name())) })
	}
}

func isRoster(t *testing.T, exported string) bool {
	raw, err := base64.StdEncoding.DecodeString(exported)
	must(t, err)
	record, err := authority.Parse(raw)
	must(t, err)
	return record.Kind() == authority.KindRoster
}

func openHomes(t *testing.T, dir string) {
	text, err := os.ReadFile(filepath.Join(dir, "expected.json"))
	must(t, err)
	want := decode[expected](t, string(text))
	holdsAll := func(p *peer) {
		t.Helper()
		records := p.records(want.Space)
		// The host signs the first roster of a space from before there were any.
		if i := slices.IndexFunc(records, func(text string) bool { return !slices.Contains(want.Records, text) && isRoster(t, text) }); i >= 0 {
			records = slices.Delete(records, i, i+1)
		}
		if !slices.Equal(records, want.Records) || !slices.Equal(p.blobs(), want.Blobs) {
			t.Fatalf("%s does not hold the records and blobs that it did", p.Name)
		}
		if report := ask[client.Verified](p, "verify"); report.Checked == 0 || report.Damaged != 0 {
			t.Fatalf("%s: %+v", p.Name, report)
		}
		if o := p.try("can", want.Revoked, "read", want.Space); o.code != 1 || !strings.HasPrefix(o.stdout, "no") {
			t.Fatalf("%s has lost the revocation: %v", p.Name, o)
		}
	}
	readsAll := func(p *peer) {
		t.Helper()
		if got := p.readable(); !slices.Equal(got, want.Readable) {
			t.Fatalf("got:\n%s\nwant:\n%s", strings.Join(got, "\n"), strings.Join(want.Readable, "\n"))
		}
	}

	// Each home opens alone, so that neither can be repaired from the other.
	alone := copyOfHome(t, dir, "owner", startProxy(t, nil))
	start(alone)
	holdsAll(alone)
	readsAll(alone)
	alone.acceptBeingACopy(filepath.Join(dir, "owner"))
	if status := alone.run("status"); strings.Contains(status, "--accept-loss") {
		t.Errorf("it is taken for damaged: %s", status)
	}
	stop(alone)
	host := copyOfHome(t, dir, "host", nil).serve()
	holdsAll(host)

	// The host's copy is enough for an owner who has lost their store, and the space takes new writes.
	host.run("host", "release", want.Space)
	owner := copyOfHome(t, dir, "owner", startProxy(t, map[string]string{want.HostAddress: host.status().Address, host.status().Address: host.status().Address}))
	wipe(owner)
	start(owner)
	eventually(t, func() error {
		if spaces := owner.status().Spaces; len(spaces) != 1 || spaces[0].State != client.InSync || !slices.Equal(owner.blobs(), want.Blobs) {
			return fmt.Errorf("the space has not come back: %+v", spaces)
		}
		return nil
	})
	holdsAll(owner)
	readsAll(owner)
	owner.put("paper:stories/port.md", "Fourth draft.\n", client.Replicated)
}
