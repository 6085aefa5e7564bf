package e2e

import (
	"encoding/base64"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/internal/net/wire"
	"harborline/tools/slow"
)

// exportedRecords makes a space that lives on owner alone, and returns its ID and the lines of its records.
func exportedRecords(owner, member *peer) (string, []string) {
	space := ask[client.Space](owner, "space", "create", "desk", "--no-hosts").Space
	owner.run("group", "create", "desk/probe")
	owner.grant(member, "desk", client.Write, "--quiet")
	owner.grant(member, "desk/probe", client.Read, "--quiet")
	owner.run("revoke", member.Person, "desk/probe", "--yes")
	return space, strings.Fields(owner.run("records", "export", "desk"))
}

func TestRecordFilesAsPeopleSaveThem(t *testing.T) {
	_, people := network(t, 0, 2)
	owner, member := people[0], people[1]
	space, lines := exportedRecords(owner, member)
	answer := ask[client.Answer](owner, "can", member.Person, "write", space)
	stop(owner)
	slices.Reverse(lines)
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.Join(lines, "\r\n"))
	must(t, err)

	for name, file := range map[string]string{
		"reversed, with no final newline": strings.Join(lines, "\n"),
		"twice":                           strings.Repeat(strings.Join(lines, "\n")+"\n", 2),
		"from Notepad":                    "\ufeff" + strings.Join(lines, "\r\n") + "\r\n",
		"from PowerShell":                 utf16,
		"indented, with blank lines":      "\n\n  " + strings.Join(lines, " \n\n\t") + "\n\n",
	} {
		o := member.feed(file, "--json", "records", "import", "-")
		if o.code != 0 {
			t.Fatalf("%s: %v", name, o)
		}
		if got := decode[client.RecordsImported](t, o.stdout); got.Added+got.Known < len(lines) {
			t.Errorf("%s: %+v of %d records", name, got, len(lines))
		}
		if got := ask[client.Answer](member, "can", member.Person, "write", space); !slices.Equal(got.Heads, answer.Heads) {
			t.Errorf("%s: the heads are %v, and the owner's %v", name, got.Heads, answer.Heads)
		}
	}
}

func TestBadRecordFilesAreRefused(t *testing.T) {
	_, people := network(t, 0, 2)
	owner, member := people[0], people[1]
	space, lines := exportedRecords(owner, member)
	stop(owner)
	cut, past := lines[len(lines)-1], lines[:len(lines)-1]
	if o := member.feed(strings.Join(past, "\n"), "records", "import", "-"); o.code != 0 {
		t.Fatal(o)
	}
	before := member.run("records", "export", space)

	raw, err := base64.StdEncoding.DecodeString(cut)
	must(t, err)
	altered := func(at int) string {
		forged := slices.Clone(raw)
		forged[at] ^= 1
		return base64.StdEncoding.EncodeToString(forged)
	}
	for name, file := range map[string]string{
		"not base64":       "these are not records!",
		"binary":           "\x00\x01\x1b[2J\xff",
		"truncated":        cut[:len(cut)/8*4],
		"forged signature": altered(len(raw) - 1),
		"altered body":     altered(len(raw) / 3),
		"trailing bytes":   base64.StdEncoding.EncodeToString(append(slices.Clone(raw), 0)),
		"oversized":        strings.Repeat("A", 64<<20),
	} {
		o := member.feed(file, "records", "import", "-")
		if o.code != 1 || !strings.Contains(o.stderr, "line 1") || len(o.stderr) > 500 {
			t.Errorf("%s: %v", name, o)
		}
	}
	if o := member.feed("", "records", "import", "-"); o.code != 1 {
		t.Errorf("what a failed export leaves: %v", o)
	}
	if after := member.run("records", "export", space); after != before {
		t.Error("a refused file changed the records")
	}
	if o := member.feed(cut, "records", "import", "-"); o.code != 0 || !strings.Contains(o.stdout, "Added 1 record") {
		t.Errorf("the true record: %v", o)
	}
}

func TestGarbageOnTheWireHarmsNothing(t *testing.T) {
	slow.Test(t)
	hosts, people := network(t, 1, 2)
	host, author, reader := hosts[0], people[0], people[1]
	author.run("space", "create", "desk")
	author.grant(reader, "desk", client.Read)
	first := author.put("desk:first.md", "first", client.Replicated)
	random := rand.NewChaCha8([32]byte{})
	noise := func(n int) []byte {
		b := make([]byte, n)
		_, _ = random.Read(b)
		return b
	}

	// Before the handshake: the wrong protocol, noise, and a TLS record that is too large.
	for _, garbage := range [][]byte{[]byte("GET / HTTP/1.1\r\n\r\n"), noise(64 << 10), append([]byte{22, 3, 1, 0xff, 0xff}, noise(100)...)} {
		conn, err := net.Dial("tcp", host.Address)
		must(t, err)
		must(t, conn.SetDeadline(time.Now().Add(patience)))
		_, _ = conn.Write(garbage) // the host may hang up first
		if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("the host keeps listening to %.20q", garbage)
		}
		conn.Close()
	}

	// After it: every kind of message, empty, cut short, and as large as a frame can be.
	card, err := identity.ParseCard(host.Card)
	must(t, err)
	endpoint, err := wire.New(wire.Config{Device: identity.NewDevice(identity.NewRecovery())})
	must(t, err)
	frames := [][]byte{{}, noise(wire.MaxFrame)}
	for kind := range byte(24) {
		frames = append(frames, []byte{kind}, append([]byte{kind}, noise(150)...))
	}
	for _, protocol := range []wire.Protocol{wire.Sync, wire.Mesh} {
		for _, frame := range frames {
			var conn *wire.Conn
			eventually(t, func() (err error) { // admission control may turn a few away
				conn, err = endpoint.Dial(t.Context(), host.Address, protocol, card.Devices[0].Device())
				return err
			})
			must(t, conn.SetDeadline(time.Now().Add(patience)))
			err := conn.WriteFrames([][][]byte{{frame}, {[]byte("\xffnonsense")}})
			for err == nil {
				_, err = conn.ReadFrame()
			}
			if errors.Is(err, os.ErrDeadlineExceeded) {
				t.Fatalf("the host keeps a %s connection that sent %.20x", protocol, frame)
			}
			conn.Close()
		}
	}

	second := author.put("desk:second.md", "second", client.Replicated)
	reader.reads("desk:second.md", "second")
	host.holdsExactly(first, second)
	host.run("verify")
}

func TestHostsCardIsNotGivenKeysByMistake(t *testing.T) {
	hosts, people := network(t, 1, 1)
	owner, host := people[0], hosts[0]
	owner.run("space", "create", "paper")
	if o := owner.try("grant", host.Card, "paper", "--level", "read"); o.code != 1 || !strings.Contains(o.stderr, "host add") {
		t.Errorf("granting read to a host's card: %v", o)
	}
	if o := owner.try("can", host.Card, "read", "paper"); o.code != 1 {
		t.Errorf("the host may read: %v", o)
	}
}

func TestImportGoesOnWithoutABadName(t *testing.T) {
	_, people := network(t, 0, 1)
	p, dir := people[0], t.TempDir()
	p.run("space", "create", "paper", "--no-hosts")
	for _, name := range []string{"a.txt", "line\nbreak", `y\z`, "caf\xe9/a.txt", "z.txt"} {
		file := filepath.Join(dir, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(file), 0o700), os.WriteFile(file, []byte(name), 0o600)); err != nil {
			t.Skipf("this file system does not allow the name: %v", err)
		}
	}
	if o := p.try("put", dir, "paper:", "--wait", "local"); o.code != 1 || !strings.Contains(o.stderr, `line\nbreak`) || !strings.Contains(o.stderr, "3 names") {
		t.Errorf("want all bad names reported: %v", o)
	}
	if docs := ask[[]client.Document](p, "ls", "paper"); len(docs) != 2 || docs[0].Path != "a.txt" || docs[1].Path != "z.txt" {
		t.Errorf("imported %+v", docs)
	}
}

func TestAnExportNamesTheGroupsThatItLeavesOut(t *testing.T) {
	_, people := network(t, 0, 1)
	p, file := people[0], filepath.Join(t.TempDir(), "a.txt")
	if err := os.WriteFile(file, []byte("text"), 0o600); err != nil {
		t.Fatal(err)
	}
	p.run("space", "create", "paper", "--no-hosts")
	p.run("group", "create", "paper/probe")
	p.run("group", "create", "paper/probe/inner")
	for _, scope := range []string{"paper/probe", "paper"} { // First with no document of its own.
		p.run("put", file, scope+":", "--wait", "local")
		if o := p.try("get", "paper", "-o", t.TempDir()); strings.Count(o.stderr, "Left out the group paper/probe") != 2 {
			t.Errorf("want both groups named: %v", o)
		}
	}
}
