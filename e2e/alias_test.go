package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/slow"
)

// withSource starts a network and a reporter who has a source, and returns the reporter's recovery file too.
func withSource(t *testing.T) (hosts []*peer, reporter, source *peer, recovery string) {
	return withSourceIn(t, "tips")
}

func withSourceIn(t *testing.T, space string) (hosts []*peer, reporter, source *peer, recovery string) {
	hosts, _ = network(t, 2, 0)
	reporter, source, recovery = emptyHome(t, "laptop"), emptyHome(t, "source"), filepath.Join(t.TempDir(), "recovery")
	reporter.run("init", "--name", "rita", "--recovery-file", recovery)
	reporter.serve("--peer", hosts[0].Card)
	tip := filepath.Join(t.TempDir(), "tip")
	must(t, os.WriteFile(tip, []byte("a tip"), 0o600))
	link := ask[client.Invitation](reporter, "source", "invite", "--yes", space).Link
	source.run("source", "join", link, "--direct", "--keep", "--send", tip, patiently)
	reporter.reads(space+":tip", "a tip")
	return hosts, reporter, source.serve(), recovery
}

// hasLost waits until a retired device holds nothing of a source's space, and checks that the others carry on.
func (p *peer) hasLost(space string, reporter, source *peer) {
	p.t.Helper()
	reporter.put(space+":question", "after the theft", client.Replicated)
	source.reads(space+":question", "after the theft")
	source.put(space+":answer", "under the new key", client.Replicated)
	reporter.reads(space+":answer", "under the new key")
	eventually(p.t, func() error {
		if spaces := p.status().Spaces; slices.ContainsFunc(spaces, func(s client.SpaceStatus) bool { return !s.Removed }) {
			return fmt.Errorf("%s still has %+v", p.Name, spaces)
		}
		return nil
	})
	p.holdsExactly()
	if problems := reporter.status().Problems; len(problems) > 0 {
		p.t.Errorf("%s reports %q", reporter.Name, problems)
	}
}

func TestALinkedDeviceSharesSourcesUntilItIsRetired(t *testing.T) {
	slow.Test(t)
	_, laptop, source, _ := withSource(t)
	phone := laptop.link("phone")
	phone.reads("tips:tip", "a tip")

	// One that the phone makes is the laptop's too, and the laptop can take it from the phone.
	second := ask[client.Invitation](phone, "source", "invite", "--yes", "second")
	phone.put("second:welcome", "from the phone", client.Replicated)
	laptop.reads("second:welcome", "from the phone")
	clerk := emptyHome(t, "clerk")
	clerk.run("source", "join", second.Link, "--direct", "--keep", "--send", savedOnWindows(t, "a ledger"), patiently)
	laptop.answers(0, "", "can", clerk.serve().Person, "write", "second")

	stop(phone)
	laptop.refuses("which of its grants stay", "device", "retire", "phone", "--yes")
	laptop.run("device", "retire", "phone", "--keep", "all", "--yes")
	start(phone)
	phone.hasLost("tips", laptop, source)
	phone.hasLost("second", laptop, clerk)
}

func TestRecoveryBringsSourcesBack(t *testing.T) {
	hosts, laptop, source, recovery := withSource(t)
	lost := laptop.deviceID()
	stop(laptop)
	replacement := emptyHome(t, "replacement")
	found := ask[client.Recovered](replacement, "recover", recovery, "--peer", hosts[1].Card, "--listen", "off")
	if len(found.Spaces) != 1 || found.Spaces[0].Name != "tips" {
		t.Fatalf("recovered %+v", found.Spaces)
	}
	replacement.serve().reads("tips:tip", "a tip")
	replacement.run("device", "retire", lost, "--recovery-file", recovery, "--keep", "all", "--yes")
	start(laptop)
	laptop.hasLost("tips", replacement, source)
}

func TestSourcesOutliveTheDeviceThatLinkedThisOne(t *testing.T) {
	slow.Test(t)
	for name, flags := range map[string][]string{"by its key": nil, "with the recovery file": {"--recovery-file"}} {
		t.Run(name, func(t *testing.T) {
			_, laptop, source, recovery := withSource(t)
			if flags != nil {
				flags = append(flags, recovery)
			}
			phone := laptop.link("phone", flags...)
			phone.reads("tips:tip", "a tip")
			lost := laptop.deviceID()
			stop(laptop)
			phone.run("device", "retire", lost, "--recovery-file", recovery, "--keep", "all", "--yes")
			phone.reads("tips:tip", "a tip")
			start(laptop)
			laptop.hasLost("tips", phone, source)
		})
	}
}

func TestASealedHomeDoesNotShowWhichSpacesAreSources(t *testing.T) {
	slow.Test(t)
	const name = "tips-from-the-harbour" // Ciphertext has any four letters now and then.
	_, reporter, source, _ := withSourceIn(t, name)
	space, alias := ask[[]client.Space](reporter, "space", "list")[0].Space, ask[[]client.Space](source, "space", "list")[0].Owners[0]
	passphrase := savedOnWindows(t, "several plain words")
	reporter.run("device", "passphrase", "--new-file", passphrase)
	reporter.reads(name+":tip", "a tip")
	stop(reporter)
	reporter.neverSaw(space, alias, source.Person, name)
	must(t, filepath.WalkDir(reporter.Home, func(path string, _ os.DirEntry, err error) error {
		if strings.Contains(path, space[:8]) || strings.Contains(path, alias[:8]) {
			t.Errorf("the name %s shows it", path)
		}
		return err
	}))
	reporter.serve("--passphrase-file", passphrase).reads(name+":tip", "a tip")
}
