package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/net/release"
)

// It installs nothing, since the tests share one program.
func TestACooperativeSignsAndHandsOutARelease(t *testing.T) {
	hosts, people := network(t, 2, 1)
	ana, dist, secret := people[0], t.TempDir(), filepath.Join(t.TempDir(), "release.key")
	key := strings.TrimSpace(ana.run("release", "key", "coop", secret))
	if o := ana.try("release", "key", "coop", secret); o.code == 0 {
		t.Errorf("a secret was overwritten: %v", o)
	}
	program := filepath.Join(dist, "harborline-99.0.0-"+release.Platform)
	for _, path := range []string{program, filepath.Join(dist, "harborline-99.0.0-windows-arm64.exe"), filepath.Join(dist, "harborline-licences.txt")} {
		must(t, os.WriteFile(path, []byte(strings.Repeat(path, 10_000)), 0o600))
	}
	ana.run("release", "sign", dist, "--key", secret)
	for _, p := range append(hosts, ana) {
		p.run("release", "trust", key)
	}

	sound, err := os.ReadFile(program)
	must(t, err)
	must(t, os.WriteFile(program, append(sound, 0), 0o600))
	if o := hosts[0].try("release", "offer", dist); o.code == 0 || !strings.Contains(o.stderr, "not the one that was signed") {
		t.Errorf("a changed program was offered: %v", o)
	}
	if got := ask[client.Release](ana, "release"); got.Available {
		t.Errorf("a release that is not whole was passed on: %+v", got)
	}
	must(t, os.WriteFile(program, sound, 0o600))
	hosts[0].run("release", "offer", dist)
	eventually(t, func() error {
		if got := ask[client.Release](hosts[1], "release"); got.Latest == "" || len(got.Lacking) > 0 {
			return os.ErrNotExist
		}
		return nil
	})
	stop(hosts[0])
	if said := ana.run("release"); !strings.Contains(said, "99.0.0 is available") || !strings.Contains(ana.run("status"), "99.0.0 is available") {
		t.Errorf("the device says: %s", said)
	}
	if o := ana.try("release", "install"); o.code == 0 {
		t.Errorf("it installed unasked: %v", o)
	}
}
