package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/slow"
)

func TestTheRecoverySecretIsShownOnceAndKeptNowhere(t *testing.T) {
	hosts, _ := network(t, 1, 0)
	laptop := emptyHome(t, "laptop")
	written := regexp.MustCompile(`hlrecovery1[a-z0-9 ]+`).FindString(laptop.run("init", "--name", "reporter"))
	laptop.serve("--peer", hosts[0].Card).run("space", "create", "own", "--host", hosts[0].Card)
	laptop.put("own:notes.md", "my notes", client.Replicated)
	laptop.link("phone").reads("own:notes.md", "my notes") // so the home peer has the list of spaces
	stop(laptop)
	laptop.neverSaw("hlrecovery1", strings.ReplaceAll(written, " ", "")[11:])

	spare := emptyHome(t, "spare")
	recovering := []string{"recover", "-", "--peer", hosts[0].Card, "--listen", "127.0.0.1:0"}
	if o := spare.feed(written[:len(written)-3], recovering...); o.code != 1 {
		t.Fatalf("with a secret that was copied wrongly: %v", o)
	}
	if o := spare.feed(strings.ToUpper(written)+"\n", recovering...); o.code != 0 {
		t.Fatalf("with %q typed back: %v", written, o)
	}
	spare.serve().reads("own:notes.md", "my notes")
	if problems := spare.status().Problems; len(problems) > 0 {
		t.Errorf("after a recovery: %v", problems)
	}
}

func TestTheRecoveryFileGoesOnlyWhereItIsSafeAndAskedFor(t *testing.T) {
	t.Parallel()
	type made struct {
		Recovery string
		File     string `json:"recovery_file"`
	}
	p, file := emptyHome(t, "laptop"), filepath.Join(t.TempDir(), "recovery")
	p.refuses("cannot write the recovery file", "init", "--name", "x", "--recovery-file", filepath.Join(file, "below"))
	p.refuses("in the home", "init", "--name", "x", "--recovery-file", filepath.Join(p.Home, "mine"), "--passphrase-file", passphraseFile(t))
	if got := ask[made](p, "init", "--name", "x", "--recovery-file", file); got != (made{File: file}) {
		t.Errorf("with a file: %+v", got)
	}
	p.neverSaw("hlrecovery1")
	emptyHome(t, "other").refuses("already exists", "init", "--name", "x", "--recovery-file", file)
	if got := ask[made](emptyHome(t, "script"), "init", "--name", "x"); !strings.HasPrefix(got.Recovery, "hlrecovery1") || got.File != "" {
		t.Errorf("with no file: %+v", got)
	}
	if got := ask[made](emptyHome(t, "host"), "init", "--name", "x", "--community"); got != (made{}) {
		t.Errorf("a community peer, whose output may be logged: %+v", got)
	}
}

func TestRetiringSaysIfTheDeviceHadTheRecoveryFile(t *testing.T) {
	_, people := network(t, 1, 1)
	laptop := people[0]
	laptop.run("device", "rename", "this", "laptop")
	text, err := os.ReadFile(laptop.RecoveryFile())
	must(t, err)
	recovery := savedOnWindows(t, string(text))
	phone := laptop.link("phone", "--recovery-file", recovery)
	review := []string{"device", "retire", "laptop", "--recovery-file", recovery, "--dry-run"}
	phone.answers(0, "It had your recovery file. Retiring cannot lock out", review...)
	laptop.answers(0, "did not have your recovery file", "device", "retire", "phone", "--recovery-file", recovery, "--dry-run")

	stop(laptop)
	laptop.takeRecoveryFile()
	start(laptop)
	phone.answers(0, "It had your recovery file until", review...)
}

func TestEachDeviceAnnouncesANewOneUntilItIsConfirmedOrRetired(t *testing.T) {
	hosts, people := network(t, 1, 1)
	laptop := people[0]
	laptop.run("space", "create", "own")
	laptop.put("own:notes.md", "my notes", client.Replicated)
	phone := laptop.link("phone")
	phone.reads("own:notes.md", "my notes")
	tablet := laptop.link("tablet")
	tablet.reads("own:notes.md", "my notes")
	quiet := func(devices ...*peer) {
		t.Helper()
		for _, p := range devices {
			if problems := p.status().Problems; len(problems) > 0 {
				t.Fatalf("%s says %v", p.Name, problems)
			}
		}
	}
	quiet(laptop, tablet)
	phone.answers(0, `a new device, "tablet"`, "status")
	phone.run("device", "confirm", "tablet")
	quiet(phone)

	// Someone with a copy of the recovery file makes a device, while the phone is off.
	stop(phone)
	recovery, thief := laptop.takeRecoveryFile(), emptyHome(t, "thief")
	id := ask[client.Recovered](thief, "recover", recovery, "--peer", hosts[0].Card, "--listen", "127.0.0.1:0").Device
	thief.serve().run("device", "confirm", "this")
	start(phone)
	for _, p := range []*peer{laptop, phone, tablet} {
		p.answers(0, "added with your recovery secret: if it is yours, run `harborline device confirm "+id[:8], "status")
	}
	stop(laptop)
	start(laptop)
	laptop.answers(0, "new: confirm or retire it", "device", "list")
	laptop.run("device", "retire", id, "--recovery-file", recovery, "--keep", "none", "--yes")
	quiet(laptop)
}

func TestARetirementIsPendingUntilMostHostsHaveIt(t *testing.T) {
	slow.Test(t)
	hosts, people := network(t, 3, 1)
	desktop := people[0]
	desktop.run("space", "create", "wide")
	desktop.run("space", "create", "narrow", "--host", hosts[0].Card)
	desktop.put("wide:notes.md", "wide", client.Replicated)
	desktop.put("narrow:notes.md", "narrow", client.Replicated)
	laptop := desktop.link("laptop")
	laptop.reads("wide:notes.md", "wide")
	laptop.reads("narrow:notes.md", "narrow")
	stop(laptop, hosts[1], hosts[2])

	retire := []string{"--json", "device", "retire", "laptop", "--keep", "all", "--yes"}
	for _, when := range []string{"at first", "after a restart"} {
		o := desktop.try(append(retire, "--timeout", "5s")...)
		if o.code != 3 || !slices.Equal(decode[client.Retirement](t, o.stdout).Pending, []string{"wide"}) {
			t.Fatalf("%s, with one host of three: %v", when, o)
		}
		if wide := desktop.status().Spaces[1]; len(wide.Pending) == 0 || wide.Pending[0].Kind != client.PendingRetirement {
			t.Fatalf("%s the status is %+v", when, wide)
		}
		stop(desktop)
		start(desktop)
	}
	start(hosts[1])
	start(hosts[2])
	desktop.answers(0, "", retire...)
	stop(desktop)
	start(laptop)
	laptop.answers(0, "has been retired", "status")
}
