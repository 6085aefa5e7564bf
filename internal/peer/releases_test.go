package peer_test

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/note"

	"harborline/client"
	"harborline/internal/app/local/home"
	"harborline/internal/net/release"
	"harborline/tools/testnet"
)

// publisher signs releases whose programs are "program VERSION".
type publisher struct {
	t           *testing.T
	secret, key string
}

func newPublisher(t *testing.T) publisher {
	secret, key, _ := note.GenerateKey(rand.Reader, "coop")
	return publisher{t, secret, key}
}

func (c publisher) trustedBy(peers ...*testnet.Peer) {
	for _, p := range peers {
		must(p.TrustReleases(c.t.Context(), client.TrustRequest{Key: c.key}))(c.t)
	}
}

func (c publisher) offer(to *testnet.Peer, version string) error {
	program := "program " + version
	m := release.Manifest{Version: version, Programs: []release.Program{{Platform: release.Platform, Size: int64(len(program)), Sum: sha256.Sum256([]byte(program))}}}
	if _, err := to.OfferRelease(c.t.Context(), client.OfferRequest{Signed: must(m.Sign(c.secret))(c.t)}); err != nil {
		return err
	}
	wantCode(c.t, second(to.OfferProgram(c.t.Context(), release.Platform, strings.NewReader(strings.ToUpper(program)))), client.CodeInvalid)
	return second(to.OfferProgram(c.t.Context(), release.Platform, strings.NewReader(program)))
}

// withProgram restarts a peer as if it ran from a file, and returns how to read that.
func withProgram(t *testing.T, p *testnet.Peer) func() string {
	p.Stop()
	p.Config.Program = filepath.Join(t.TempDir(), "harborline")
	if err := os.WriteFile(p.Config.Program, []byte("old"), 0o755); err != nil {
		t.Fatal(err)
	}
	p.Start()
	return func() string { return string(must(os.ReadFile(p.Config.Program))(t)) }
}

func TestAReleaseIsPassedOnAndInstalledOnlyOnTheUsersWord(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, hosts, coop, impostor := t.Context(), testnet.Community(t, 5), newPublisher(t), newPublisher(t)
		ana, ben := testnet.Device(t, "Ana", hosts[1]), testnet.Device(t, "Ben", hosts[1])
		program := withProgram(t, ana)
		coop.trustedBy(hosts[0], hosts[1], hosts[2], hosts[3], ana)
		impostor.trustedBy(hosts[4])
		wantCode(t, second(ana.TrustReleases(ctx, client.TrustRequest{Key: coop.secret})), client.CodeInvalid)
		wantCode(t, impostor.offer(hosts[0], "99.9.0"), client.CodeForbidden)
		for _, err := range []error{impostor.offer(hosts[4], "99.9.0"), coop.offer(hosts[0], "99.1.0")} {
			if err != nil {
				t.Fatal(err)
			}
		}
		wantCode(t, coop.offer(hosts[0], "99.0.0"), client.CodeConflict)
		time.Sleep(20 * time.Minute)
		hosts[0].Stop()
		if got := must(ana.CheckForRelease(ctx))(t); !got.Available || got.Latest != "99.1.0" || must(ana.Status(ctx))(t).Available != "99.1.0" || program() != "old" {
			t.Fatalf("the device says %+v, and its program is %q", got, program())
		}
		wantCode(t, second(ben.CheckForRelease(ctx)), client.CodeInvalid)

		if err := coop.offer(hosts[1], "99.2.0"); err != nil {
			t.Fatal(err)
		}
		wantCode(t, second(ana.InstallRelease(ctx, client.InstallRequest{Version: "99.1.0"})), client.CodeConflict)
		kept := filepath.Join(hosts[1].Config.Home, home.ReleasesDir, fmt.Sprintf("%x", sha256.Sum256([]byte("program 99.2.0"))))
		if err := os.WriteFile(kept, []byte("program 66.6.6"), 0o600); err != nil {
			t.Fatal(err)
		}
		wantCode(t, second(ana.InstallRelease(ctx, client.InstallRequest{Version: "99.2.0"})), client.CodeUnavailable)
		if got := must(ana.CheckForRelease(ctx))(t); program() != "old" || got.Latest != "99.2.0" { // Others still offer the earlier one.
			t.Fatalf("the device says %+v, and its program is %q", got, program())
		}

		if err := coop.offer(hosts[2], "99.2.0"); err != nil {
			t.Fatal(err)
		}
		if got := must(ana.InstallRelease(ctx, client.InstallRequest{Version: "99.2.0"}))(t); got.Installed != "99.2.0" || got.Available || program() != "program 99.2.0" {
			t.Errorf("the device says %+v, and its program is %q", got, program())
		}
		time.Sleep(20 * time.Minute)
		if got := must(hosts[1].KnownRelease(ctx))(t); len(got.Lacking) > 0 || string(must(os.ReadFile(kept))(t)) != "program 99.2.0" {
			t.Errorf("the peer with the damaged copy says %+v", got)
		}

		ana.Stop()
		ana.Config.Version = "99.3.0"
		wantCode(t, second(ana.Start().InstallRelease(ctx, client.InstallRequest{Version: "99.2.0"})), client.CodeNotFound)
	})
}

func TestADeviceThatIsTooOldToConnectIsToldSoAndCanUpgrade(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, host, coop := t.Context(), testnet.Community(t, 1)[0], newPublisher(t)
		ana := testnet.Device(t, "Ana", host)
		program := withProgram(t, ana)
		coop.trustedBy(host, ana)
		host.Stop()
		host.Config.LevelsAhead = 2
		if err := coop.offer(host.Start(), "99.0.0"); err != nil {
			t.Fatal(err)
		}
		time.Sleep(10 * time.Hour)
		if status := must(ana.Status(ctx))(t); status.Attached || len(status.Outdated) != 1 || status.Available != "99.0.0" {
			t.Errorf("the device says %+v", status)
		}
		if must(ana.InstallRelease(ctx, client.InstallRequest{Version: "99.0.0"}))(t); program() != "program 99.0.0" {
			t.Errorf("its program is %q", program())
		}
	})
}

func TestALargeProgramComesFromSeveralPeersAtOnce(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, hosts, coop := t.Context(), testnet.Community(t, 4), newPublisher(t)
		ana, large := testnet.Device(t, "Ana", hosts[0]), strings.Repeat(rand.Text(), 1<<20)
		program := withProgram(t, ana)
		coop.trustedBy(append(hosts, ana)...)
		m := release.Manifest{Version: "99.0.0", Programs: []release.Program{{Platform: release.Platform, Size: int64(len(large)), Sum: sha256.Sum256([]byte(large))}}}
		for _, host := range hosts {
			must(host.OfferRelease(ctx, client.OfferRequest{Signed: must(m.Sign(coop.secret))(t)}))(t)
			must(host.OfferProgram(ctx, release.Platform, strings.NewReader(large)))(t)
		}
		time.Sleep(time.Minute)
		must(ana.CheckForRelease(ctx))(t)
		began := time.Now()
		must(ana.InstallRelease(ctx, client.InstallRequest{Version: "99.0.0"}))(t)
		if took := time.Since(began); program() != large || took > 3*time.Second { // One peer takes over six.
			t.Errorf("it took %v", took)
		}
	})
}
