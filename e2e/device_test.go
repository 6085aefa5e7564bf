package e2e

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/slow"
)

// link makes another device of p's person, and starts it.
func (p *peer) link(name string, flags ...string) *peer {
	p.t.Helper()
	device := emptyHome(p.t, name)
	request := device.run("device", "link")
	answer := p.run(append([]string{"device", "link", request, "--name", name, "--yes"}, flags...)...)
	device.run("device", "link", "@"+asMailed(p.t, strings.TrimSpace(answer)))
	return device.serve()
}

// takeRecoveryFile moves it off the device, by way of an editor that changes its encoding and line ends.
func (p *peer) takeRecoveryFile() string {
	path := p.RecoveryFile()
	text, err := os.ReadFile(path)
	must(p.t, err)
	must(p.t, os.Remove(path))
	return savedOnWindows(p.t, strings.ReplaceAll(string(text), "\n", "\r\n"))
}

func (p *peer) deviceID() string { return ask[client.Identity](p, "id").Device }

// answers waits until a command ends with the code, and prints the text.
func (p *peer) answers(code int, text string, args ...string) {
	p.t.Helper()
	eventually(p.t, func() error {
		if o := p.try(args...); o.code != code || !strings.Contains(o.stdout, text) {
			return fmt.Errorf("%s: %.80s: %v", p.Name, strings.Join(args, " "), o)
		}
		return nil
	})
}

// isLockedOut waits until a retired device has dropped all that it held.
func (p *peer) isLockedOut(host *peer, later client.Written) {
	p.t.Helper()
	p.answers(0, "has been retired", "status")
	p.holdsExactly()
	p.isRefused(host, later)
}

func TestLinkedDeviceGetsEverythingAndCanBeRetired(t *testing.T) {
	slow.Test(t)
	hosts, people := network(t, 2, 4)
	desktop, editor, intern, puppet := people[0], people[1], people[2], people[3]
	desktop.takeRecoveryFile()
	desktop.run("contact", "add", "editor", editor.Card)
	desktop.run("space", "create", "own")
	desktop.put("own:notes.md", "my notes", client.Saved)
	editor.run("space", "create", "paper")
	editor.put("paper:draft.md", "first draft", client.Saved)
	desktop.run("join", editor.grant(desktop, "paper", client.Write).Link, patiently)
	desktop.reads("paper:draft.md", "first draft")
	stop(editor)

	other := emptyHome(t, "other")
	desktop.refuses("--yes", "device", "link", other.run("device", "link"))
	other.refuses("for another device", "device", "link", desktop.run("device", "link", emptyHome(t, "third").run("device", "link"), "--yes"))
	laptop := desktop.link("laptop")
	laptop.reads("own:notes.md", "my notes")
	laptop.reads("paper:draft.md", "first draft")
	laptop.answers(0, editor.Person, "contact", "list")
	laptop.put("paper:mine.md", "from the laptop", client.Saved)
	laptop.refuses("takes your recovery code", "device", "retire", desktop.deviceID(), "--yes")

	laptop.grant(intern, "own", client.Read)
	stolen := laptop.grant(puppet, "own", client.Admin)
	desktop.answers(0, "", "can", puppet.Card, "admin", "own")
	desktop.refuses("which of its grants stay", "device", "retire", "laptop", "--yes")
	desktop.run("device", "retire", "laptop", "--drop", stolen.Grant[:12], "--yes")

	later := desktop.put("own:later.md", "after the theft", client.Replicated)
	intern.reads("own:later.md", "after the theft")
	puppet.isRefused(hosts[0], later)
	laptop.isLockedOut(hosts[0], later)
	start(editor)
	editor.reads("paper:mine.md", "from the laptop")
	laptop.isRefused(hosts[1], editor.put("paper:next.md", "next", client.Replicated))
	devices := ask[[]client.Device](desktop, "device", "list")
	if len(devices) != 2 || !devices[0].This || !devices[1].Retired || devices[1].Name != "laptop" || devices[1].Unreviewed != 0 {
		t.Fatalf("the devices are %+v", devices)
	}

	// A space joined later, from a card that was passed on before the retirement.
	editor.run("space", "create", "later")
	secret := editor.put("later:plan.md", "a plan", client.Replicated)
	desktop.run("join", editor.grant(laptop, "later", client.Write, "--quiet").Link, patiently)
	desktop.reads("later:plan.md", "a plan")
	for _, host := range hosts {
		eventually(t, func() error {
			if o := laptop.fetch(host, secret, secret.Resource); o.code != 1 {
				return fmt.Errorf("%s serves a retired device", host.Name)
			}
			return nil
		})
	}
}

func TestFirstDeviceIsRetiredFromOneThatItLinked(t *testing.T) {
	hosts, people := network(t, 2, 3)
	laptop, editor, intern := people[0], people[1], people[2]
	recovery := laptop.takeRecoveryFile()
	laptop.run("device", "rename", "this", "laptop")
	laptop.run("space", "create", "own")
	laptop.put("own:notes.md", "my notes", client.Saved)
	laptop.grant(intern, "own", client.Read)
	editor.run("space", "create", "paper")
	editor.put("paper:draft.md", "first draft", client.Saved)
	laptop.run("join", editor.grant(laptop, "paper", client.Write).Link, patiently)
	phone := laptop.link("phone")
	phone.reads("own:notes.md", "my notes")
	phone.reads("paper:draft.md", "first draft")
	phone.put("paper:mine.md", "from the phone", client.Saved)
	stop(laptop, editor, intern)

	oldKey := phone.deviceID()
	phone.refuses("another person's", "device", "retire", "laptop", "--recovery-file", editor.takeRecoveryFile())
	phone.run("device", "retire", "laptop", "--recovery-file", recovery, "--keep", "all", "--yes")
	if phone.deviceID() == oldKey {
		t.Fatal("the phone kept a key that the laptop certified")
	}
	phone.reads("paper:draft.md", "first draft")
	phone.reads("paper:mine.md", "from the phone")
	phone.put("paper:more.md", "with the new key", client.Replicated)
	later := phone.put("own:later.md", "after the loss", client.Replicated)
	start(laptop, editor, intern)
	editor.reads("paper:more.md", "with the new key")
	intern.reads("own:later.md", "after the loss")
	intern.reads("own:notes.md", "my notes")
	laptop.isLockedOut(hosts[0], later)
}

func TestGrantsInASpaceThatArrivesLaterAwaitReview(t *testing.T) {
	hosts, people := network(t, 1, 3)
	desktop, editor, puppet := people[0], people[1], people[2]
	desktop.run("space", "create", "own")
	desktop.put("own:notes.md", "my notes", client.Saved)
	laptop := desktop.link("laptop")
	laptop.reads("own:notes.md", "my notes")
	stop(desktop)
	editor.run("space", "create", "paper")
	editor.put("paper:draft.md", "first draft", client.Saved)
	link := editor.grant(laptop, "paper", client.Admin, "--quiet").Link
	laptop.run("join", link, patiently)
	laptop.grant(puppet, "paper", client.Write)
	puppet.reads("paper:draft.md", "first draft")
	stop(laptop, hosts[0])

	start(desktop)
	desktop.run("device", "retire", "laptop", "--yes", "--no-wait")
	start(hosts[0])
	desktop.run("join", link, patiently)
	desktop.answers(0, "await review", "status")
	desktop.run("can", puppet.Card, "write", "paper")
	desktop.run("device", "retire", "laptop", "--keep", "none", "--yes")
	editor.answers(1, "", "can", puppet.Card, "read", "paper")
	if problems := desktop.status().Problems; len(problems) > 0 {
		t.Fatalf("after the review: %v", problems)
	}
}

func TestRecoveryWithNoDeviceLeft(t *testing.T) {
	hosts, people := network(t, 3, 2)
	laptop, editor := people[0], people[1]
	recovery := laptop.takeRecoveryFile()
	laptop.run("space", "create", "own")
	laptop.run("group", "create", "own/probe")
	laptop.put("own/probe:notes.md", "my notes", client.Replicated)
	editor.run("space", "create", "paper")
	editor.put("paper:draft.md", "first draft", client.Saved)
	laptop.run("contact", "add", "editor", editor.Card)
	laptop.run("join", editor.grant(laptop, "paper", client.Write).Link, patiently)
	// A second device shows that the home peers have the list, and is lost too.
	phone := laptop.link("phone", "--recovery-file", recovery)
	phone.reads("paper:draft.md", "first draft")
	phone.answers(0, editor.Person, "contact", "list")
	kill(laptop, phone)

	spare := emptyHome(t, "spare")
	spare.refuses("hlrecovery1", "recover", savedOnWindows(t, laptop.Card), "--peer", hosts[0].Card)
	spare.refuses("--peer", "recover", recovery)
	invitation := ask[client.Invitation](editor, "invite", "paper").Link // The other tests of recovery give a card.
	found := ask[client.Recovered](spare, "recover", recovery, "--peer", invitation, "--listen", "127.0.0.1:0")
	if found.Person != laptop.Person || found.Name != laptop.Name || len(found.Spaces) != 2 || found.Contacts != 1 || len(found.Others) != 2 {
		t.Fatalf("recovered %+v", found)
	}
	spare.neverSaw("hlrecovery1")
	spare.serve()
	spare.reads("own/probe:notes.md", "my notes")
	spare.reads("paper:draft.md", "first draft")
	for _, lost := range found.Others {
		spare.run("device", "retire", lost.Device[:12], "--recovery-file", recovery, "--keep", "all", "--yes")
	}
	later := spare.put("own/probe:later.md", "carrying on", client.Replicated)
	start(laptop)
	laptop.isLockedOut(hosts[0], later)
	spare.reads("own/probe:notes.md", "my notes")
}

func TestLinkingNeedsNoCommunityPeer(t *testing.T) {
	t.Parallel()
	desktop := newcomer(t, "desktop")
	desktop.run("space", "create", "own")
	desktop.put("own:notes.md", "my notes", client.Local)
	desktop.refuses("knows none", "invite", "own")
	laptop := desktop.link("laptop")
	laptop.reads("own:notes.md", "my notes")
	if devices := ask[[]client.Device](desktop, "device", "list"); !slices.ContainsFunc(devices, func(d client.Device) bool { return d.Name == "laptop" }) {
		t.Fatalf("the devices are %+v", devices)
	}
}

func TestPassphraseProtectsTheKey(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	laptop, words := emptyHome(t, "laptop"), savedOnWindows(t, "tide ledger owl\r\n")
	id := ask[client.Identity](laptop, "init", "--name", "reporter", "--passphrase-file", words)
	laptop.neverSaw("hlsecret1", "tide ledger owl")
	if laptop.deviceID() != id.Device {
		t.Fatal("the card needs the passphrase")
	}
	laptop.refuses("protected by a passphrase", "serve", "--listen", "off")
	laptop.refuses("passphrase is wrong", "serve", "--listen", "off", "--passphrase-file", savedOnWindows(t, "guess"))
	laptop.serve("--passphrase-file", words).run("space", "create", "own")
	stop(laptop)
	if o := laptop.feed("tide ledger owl\n", "device", "passphrase", "--remove", "--passphrase-file", "-"); o.code != 0 {
		t.Fatal(o)
	}
	laptop.serve().run("ls", "own")
}
