//go:build browser

package browser

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"

	"harborline/client"
	"harborline/internal/ui/cluster"
	"harborline/tools/testnet"
)

var buildDir string

func TestMain(m *testing.M) {
	var err error
	if buildDir, err = os.MkdirTemp("", "harborline-browser"); err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(buildDir) }()
	m.Run()
}

var program = sync.OnceValues(func() (string, error) { return cluster.Build(context.Background(), buildDir) })

// machine is a computer with nothing on it but the program. In place of a default browser it has a script that notes the address.
type machine struct {
	t *testing.T
	// user is the user's directory, which holds the temporary one too.
	user, tools string
}

func newMachine(t *testing.T) machine {
	t.Helper()
	m := machine{t, t.TempDir(), t.TempDir()}
	script := fmt.Sprintf("#!/bin/sh\necho \"$1\" > %q\n", filepath.Join(m.tools, "opened"))
	if err := errors.Join(os.WriteFile(filepath.Join(m.tools, "xdg-open"), []byte(script), 0o700), os.Mkdir(filepath.Join(m.user, "tmp"), 0o700)); err != nil {
		t.Fatal(err)
	}
	return m
}

// process is a running command, and exit receives how it ended.
type process struct {
	*exec.Cmd
	exit chan error
}

func (m machine) run(args ...string) process {
	m.t.Helper()
	p := process{exec.Command(must(program())(m.t), args...), make(chan error, 1)}
	p.Env = []string{"HOME=" + m.user, "TMPDIR=" + filepath.Join(m.user, "tmp"), "PATH=" + m.tools, "HARBORLINE_LISTEN=127.0.0.1:0"}
	if err := p.Start(); err != nil {
		m.t.Fatal(err)
	}
	go func() {
		p.exit <- p.Wait()
		close(p.exit)
	}()
	m.t.Cleanup(p.kill)
	return p
}

func (p process) kill() {
	_ = p.Process.Kill() // it may have ended
	for range p.exit {
	}
}

func (p process) endsWell(t *testing.T) {
	t.Helper()
	testnet.Eventually(t, "the command to end", func() error {
		if len(p.exit) == 0 {
			return errors.New("it is running")
		}
		return nil
	})
	if err := <-p.exit; err != nil {
		t.Fatal(err)
	}
}

// opened waits until the browser has been given an address, and returns it.
func (m machine) opened() (address string) {
	m.t.Helper()
	note := filepath.Join(m.tools, "opened")
	testnet.Eventually(m.t, "a browser to be started", func() error {
		text, _ := os.ReadFile(note)
		var whole bool
		if address, whole = strings.CutSuffix(string(text), "\n"); !whole {
			return errors.New("none was")
		}
		return os.Remove(note)
	})
	return address
}

// start types the one command, and returns the tab that it opens.
func (m machine) start(who string) (*tab, process) {
	m.t.Helper()
	p := m.run()
	return openAt(m.t, who, m.opened()), p
}

func (m machine) client() *client.Client {
	c := client.New(filepath.Join(m.user, ".local", "share", "harborline"))
	m.t.Cleanup(c.Close)
	return c
}

// files lists all that is on the machine.
func (m machine) files() (names []string) {
	m.t.Helper()
	if err := fs.WalkDir(os.DirFS(m.user), ".", func(name string, _ fs.DirEntry, err error) error {
		if name != "." && name != "tmp" {
			names = append(names, name)
		}
		return err
	}); err != nil {
		m.t.Fatal(err)
	}
	return names
}

// keepRecoveryCode copies the code from the page, and answers the check.
func (b *tab) keepRecoveryCode() string {
	b.t.Helper()
	b.see("Your recovery code")
	groups := strings.Fields(must(evaluate[string](b, `() => document.querySelector('.recovery').innerText`))(b.t))
	b.click("I have kept it")
	b.see("Check your copy")
	for _, name := range must(evaluate[[]string](b, `() => [...document.querySelectorAll('input')].map(el => el.name)`))(b.t) {
		var n int
		must(fmt.Sscanf(name, "group%d", &n))(b.t)
		b.set(name, strings.ToUpper(groups[n-1])+" ")
	}
	b.click("Finish")
	return strings.Join(groups, " ")
}

func TestANewcomerGoesFromAnInvitationToACommentedStory(t *testing.T) {
	t.Parallel()
	n, m := newNewsroom(t), newMachine(t)
	n.editor.Write("Courier:dredging.md", story, client.Saved)
	invitation := must(n.editor.Invite(t.Context(), client.InviteRequest{Scope: "Courier"}))(t).Link
	const passphrase = "low tide café ledger"

	b, first := m.start("Newcomer")
	b.see("Welcome")
	b.inspectWidths("first-run")
	b.set("way_in", "Hello! Here is your invitation:\n"+invitation+"\nSee you on Monday.")
	b.set("name", "   ")
	b.click("Continue")
	b.seeIn(".banner", "is empty")
	b.set("name", "Newcomer")
	b.set("passphrase", passphrase)
	b.click("Continue")
	b.see("two passphrases differ")
	b.set("again", passphrase)
	b.click("Continue")
	b.see("Your recovery code")
	b.inspectWidths("recovery-code")
	b.click("I have kept it")
	b.until(`() => [...document.querySelectorAll('input')].map(el => el.value = 'xxxxx').length === 2`)
	b.click("Finish")
	b.see("does not match")
	if left := m.files(); len(left) > 0 {
		t.Fatalf("before the recovery code was kept, the machine has %v", left)
	}
	b.click("Back")
	b.keepRecoveryCode()

	b.click("dredging.md")
	b.caretAfter("never saw the notice.")
	b.press(" A third declined to bid.")
	edited := strings.Replace(story, "notice.", "notice. A third declined to bid.", 1)
	n.editor.AwaitText("Courier:dredging.md", edited)
	b.inspectWidths("newcomers-story")

	b.selectText("only bidder", 0)
	b.click("Comment on this")
	b.press("Do we have the tender notice?")
	b.inspectWidths("new-comment")
	b.submit("Comment")
	thread := awaitThread(t, n.editor, func(t client.Thread) bool { return t.AuthorName == "Newcomer" && t.Passage.Quote == "only bidder" })
	must(n.editor.Comment(t.Context(), client.CommentRequest{Doc: testnet.Doc(commented), Thread: thread.ID, Text: "Yes, from the auditor."}))(t)
	b.seeIn(".thread", "Yes, from the auditor.")
	b.inspectWidths("commented-story")

	// The same command only opens the app while that runs.
	m.run().endsWell(t)
	b.do(chromedp.Navigate("about:blank"), chromedp.Navigate(m.opened()))
	b.see("dredging.md")

	// The computer restarts, and runs what the first run arranged.
	b.check(first.Process.Signal(syscall.SIGTERM))
	first.endsWell(t)
	entries := must(filepath.Glob(filepath.Join(m.user, ".config", "autostart", "*.desktop")))(t)
	if len(entries) != 1 {
		t.Fatalf("the entries for the login are %v", entries)
	}
	_, line, _ := strings.Cut(string(must(os.ReadFile(entries[0]))(t)), `Exec="`)
	line, _, _ = strings.Cut(line, "\"\n")
	atLogin := m.run(strings.Split(line, `" "`)[1:]...)
	b.do(chromedp.Navigate(m.opened()))
	b.set("passphrase", "high tide")
	b.click("Unlock")
	b.see("The passphrase is wrong")
	b.inspectWidths("unlock")
	b.set("passphrase", strings.Replace(passphrase, "é", "e\u0301", 1))
	b.click("Unlock")
	b.click("dredging.md")
	b.editorReads(edited)
	b.seeIn(".commented", "only bidder")
	b.seeIn(".thread", "Do we have the tender notice?")

	b.click("Settings")
	b.click("Start-up")
	b.inspectWidths("start-up")
	b.click("Start Harborline when I log in")
	testnet.Eventually(t, "the entry to go", func() error {
		if _, err := os.Stat(entries[0]); err == nil {
			return errors.New("it is there")
		}
		return nil
	})
	b.click("Stop Harborline")
	b.see("Harborline has stopped")
	atLogin.endsWell(t)
}

func TestADeviceIsLinkedAndALostOneIsRecoveredAndRetired(t *testing.T) {
	t.Parallel()
	n, ctx := newNewsroom(t), t.Context()
	invitation := must(n.editor.Invite(ctx, client.InviteRequest{Scope: "Courier", CanShare: true}))(t).Link
	n.editor.Write("Courier:dredging.md", story, client.Saved)
	lost := newMachine(t)
	laptop, _ := lost.start("Laptop")
	laptop.set("way_in", invitation)
	laptop.set("name", "Newcomer")
	laptop.click("Continue")
	code := laptop.keepRecoveryCode()
	laptop.see("dredging.md")

	desktop, _ := newMachine(t).start("Desktop")
	desktop.click("I use it on another computer")
	desktop.see("Link this computer")
	desktop.inspectWidths("link-this-computer")
	laptop.click("Settings")
	laptop.click("Link a device")
	laptop.set("request", desktop.text(".copy input"))
	laptop.set("name", "Desktop")
	laptop.submit("Continue")
	laptop.seeIn("dialog", desktop.text(".id"))
	laptop.submit("Link it")
	laptop.see("Give it this answer")
	laptop.seeIn("dialog", "Synced folders")
	desktop.set("answer", laptop.text("dialog .copy input"))
	laptop.submit("Done")
	desktop.click("Link")
	desktop.see("dredging.md")
	laptop.seeIn(".rows", "Desktop")
	laptop.inspectWidths("devices")

	desktop.click("Settings")
	desktop.click("Start-up")
	desktop.click("Set a passphrase")
	desktop.set("passphrase", "slack water")
	desktop.set("again", "slack water")
	desktop.submit("Save")
	desktop.see("Change the passphrase")
	desktop.click("Recent")
	n.editor.Write("Courier:after the restart.md", story, client.Saved)
	desktop.see("after the restart.md")

	thief := testnet.Device(t, "Thief", n.host)
	must(lost.client().Grant(ctx, client.GrantRequest{Who: thief.Self.Card, Scope: "Courier", Level: client.Read}))(t)
	n.can(t, thief, client.Read, "Courier", true)
	spare, _ := newMachine(t).start("Spare")
	spare.click("I lost my computer")
	spare.set("recovery", code[:len(code)-9])
	spare.set("way_in", invitation)
	spare.click("Recover")
	spare.see("incomplete or mistyped")
	spare.set("recovery", code)
	spare.set("way_in", closedAddress(t))
	spare.click("Recover")
	spare.seeIn("dialog", "Check that you are online, and that the address or invitation is right.")
	spare.inspectWidths("recover-wrong-address")
	spare.submit("Cancel")
	spare.inspect("recover-empty")
	spare.click("Find my spaces")
	spare.set("recovery", code)
	spare.set("way_in", invitation)
	spare.click("Recover")
	spare.see("Found 1 space")
	spare.seeIn("dialog", "Synced folders")
	spare.inspectWidths("recovered")
	spare.submit("Done")
	laptop.click("Inbox")
	laptop.see("A new device acts as you")
	laptop.inspect("new-device")

	spare.click("Settings")
	spare.click("Retire Device " + must(lost.client().Identity(ctx))(t).Device[:12])
	spare.set("recovery", code)
	spare.submit("Continue")
	spare.see("It let these into Courier", "It linked Desktop")
	spare.inspectWidths("retire")
	spare.until(`() => !document.querySelector('dialog form').checkValidity() && (document.querySelector('dialog select').value = 'end', true)`)
	spare.submit("Retire it")
	spare.see("Retired in 1 space")
	n.can(t, thief, client.Read, "Courier", false)
	laptop.see("has been retired")
	laptop.seeNo("main", "A new device acts as you")
	laptop.click("Recent")
	laptop.see("It is locked out of your spaces")
}

// closedAddress returns an address on this machine where whoever calls is hung up on.
func closedAddress(t *testing.T) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			conn.Close()
		}
	}()
	return listener.Addr().String()
}
