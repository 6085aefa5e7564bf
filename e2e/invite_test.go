package e2e

import (
	"bytes"
	"fmt"
	"image/png"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/ui/cluster"
)

// emptyHome returns a peer that has no identity yet.
func emptyHome(t *testing.T, name string) *peer {
	p := cluster.PeerAt(binary(t), filepath.Join(t.TempDir(), name))
	t.Cleanup(p.Kill)
	return adopt(t, []*cluster.Peer{p})[0]
}

// serve starts a peer that the test made, on loopback.
func (p *peer) serve(flags ...string) *peer {
	p.t.Helper()
	must(p.t, p.Start(p.t.Context(), append([]string{"--listen", "127.0.0.1:0"}, flags...)...))
	id := ask[client.Identity](p, "id")
	p.Card, p.Person = id.Card, id.Person
	return p
}

// newcomer is someone who has just installed the program, and knows of no peer.
func newcomer(t *testing.T, name string) *peer {
	p := emptyHome(t, name)
	p.run("init", "--name", name)
	return p.serve()
}

// refuses runs a command that must fail, naming the cause and a next step.
func (p *peer) refuses(cause string, args ...string) {
	p.t.Helper()
	if o := p.try(args...); o.code == 0 || !strings.Contains(o.stderr, cause) || !strings.Contains(o.stderr, "hint: ") {
		p.t.Fatalf("%s: %.60s should fail with %q: %v", p.Name, strings.Join(args, " "), cause, o)
	}
}

// flushes waits until community peers have the notices that p has sent.
func (p *peer) flushes() {
	p.t.Helper()
	eventually(p.t, func() error {
		if s := p.status(); !s.Attached || s.Outbox > 0 {
			return fmt.Errorf("%s has notices to send", p.Name)
		}
		return nil
	})
}

// asMailed returns a file with a word as a mail program leaves it: quoted, wrapped, among other text, in UTF-16.
func asMailed(t *testing.T, word string) string {
	text := "Hi, here it is:\r\n"
	for line := range slices.Chunk([]byte(word), 70) {
		text += "\r\n> " + string(line)
	}
	return savedOnWindows(t, text+".\r\n\r\nSee you on Monday\r\n")
}

func savedOnWindows(t *testing.T, ascii string) string {
	data := []byte{0xff, 0xfe}
	for _, b := range []byte(ascii) {
		data = append(data, b, 0)
	}
	file := filepath.Join(t.TempDir(), "saved.txt")
	must(t, os.WriteFile(file, data, 0o600))
	return file
}

var patiently = "--timeout=" + patience.String()

func TestInvitationAdmitsOnePerson(t *testing.T) {
	_, people := network(t, 2, 2)
	editor, second := people[0], people[1]
	editor.run("space", "create", "paper")
	editor.run("group", "create", "paper/probe")
	editor.put("paper/probe:draft.md", "first draft", client.Saved)

	image := filepath.Join(t.TempDir(), "code.png")
	link := strings.TrimSpace(editor.run("invite", "paper/probe", "--qr-file", image))
	saved, err := os.ReadFile(image)
	must(t, err)
	_, err = png.Decode(bytes.NewReader(saved))
	must(t, err)
	editor.refuses("your own invitation", "join", link)

	reporter := newcomer(t, "reporter")
	reporter.refuses("cut short", "join", link[:len(link)-9])
	if joined := ask[client.Joined](reporter, "join", "@"+asMailed(t, link), patiently); joined.Name != "paper" || joined.Waiting {
		t.Fatalf("joined %+v", joined)
	}
	reporter.reads("paper/probe:draft.md", "first draft")
	reporter.put("paper/probe:notes.md", "notes", client.Saved)
	reporter.run("join", strings.ToUpper(link)) // as a QR scanner gives it
	reporter.refuses("not permitted", "invite", "paper/probe")

	second.refuses("already been used", "join", link, patiently)
	if o := editor.try("can", second.Card, "read", "paper/probe"); o.code != 1 {
		t.Fatalf("a second person got in: %v", o)
	}
	editor.refuses("used already", "invite", "withdraw", link)

	code := editor.run("contact", "verify", "reporter")
	reporter.run("contact", "verify", editor.Name, code)
	second.refuses("codes differ", "contact", "verify", editor.Card, code)

	editor.run("revoke", "reporter", "paper", "--yes")
	eventually(t, func() error {
		if o := reporter.try("join", link); !strings.Contains(o.stderr, "revoked") {
			return fmt.Errorf("the old link gives %v", o)
		}
		return nil
	})
}

func TestInvitationCompletesWhenTheInviterReturns(t *testing.T) {
	_, people := network(t, 2, 3)
	editor, early, late := people[0], people[1], people[2]
	editor.run("space", "create", "paper")
	editor.put("paper:draft.md", "first draft", client.Saved)
	withdrawn := ask[client.Invitation](editor, "invite", "paper")
	editor.run("invite", "withdraw", withdrawn.ID[:12])
	unused := ask[client.Invitation](editor, "invite", "paper", "--expires", "1s")
	lasting := ask[client.Invitation](editor, "invite", "paper", "--level", "read", "--for", "stringer", "--expires", "30d")
	stop(editor)

	if joined := ask[client.Joined](early, "join", lasting.Link, "--timeout", "50ms"); !joined.Waiting {
		t.Fatalf("joined %+v with the inviter offline", joined)
	}
	early.flushes()
	kill(early)
	late.run("join", withdrawn.Link, "--timeout", "50ms")
	time.Sleep(time.Until(unused.Expires))
	late.refuses("expired on", "join", unused.Link)

	start(editor)
	eventually(t, func() error {
		if o := editor.try("can", "stringer", "read", "paper"); o.code != 0 {
			return fmt.Errorf("the editor has not admitted them: %v", o)
		}
		return nil
	})
	late.refuses("withdrawn", "join", withdrawn.Link, patiently)
	start(early)
	early.reads("paper:draft.md", "first draft")
	if o := early.try("can", "me", "write", "paper"); o.code != 1 {
		t.Fatalf("a reader may write: %v", o)
	}
}

func TestInvitationEndsWithTheInvitersAccess(t *testing.T) {
	_, people := network(t, 1, 3)
	owner, admin, guest := people[0], people[1], people[2]
	owner.run("space", "create", "paper")
	admin.run("join", owner.grant(admin, "paper", client.Admin).Link, patiently)
	link := admin.run("invite", "paper")
	owner.run("revoke", admin.Card, "paper", "--yes")
	eventually(t, func() error {
		if len(ask[[]client.Space](admin, "space", "list")) > 0 {
			return fmt.Errorf("%s has not heard", admin.Name)
		}
		return nil
	})
	guest.refuses("can no longer grant", "join", link, patiently)
}
