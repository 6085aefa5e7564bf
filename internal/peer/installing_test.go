package peer_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/local/home"
	"harborline/tools/testnet"
)

func TestOnlyASoundCopyOfAReleaseIsCalledChecked(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		hosts, coop := testnet.Community(t, 2), newPublisher(t)
		hosts[0].Stop()
		hosts[0].Config.Program = filepath.Join(t.TempDir(), "out of reach")
		coop.trustedBy(hosts[0].Start(), hosts[1])
		for _, host := range hosts {
			must(0, coop.offer(host, "99.0.0"))(t)
		}
		time.Sleep(time.Minute)
		kept := filepath.Join(hosts[0].Config.Home, home.ReleasesDir, fmt.Sprintf("%x", sha256.Sum256([]byte("program 99.0.0"))))
		must(0, os.WriteFile(kept, []byte("program 66.6.6"), 0o600))(t)
		wantCode(t, second(hosts[0].InstallRelease(t.Context(), client.InstallRequest{Version: "99.0.0"})), client.CodeForbidden)
		if got := must(os.ReadFile(kept))(t); string(got) != "program 99.0.0" {
			t.Errorf("the administrator is told to install %q", got)
		}
	})
}

func TestOnlyAReleaseThatIsKnownToBeLaterIsAvailable(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		host, coop := testnet.Community(t, 1)[0], newPublisher(t)
		coop.trustedBy(host)
		must(0, coop.offer(host, "99.1.0"))(t)
		for running, want := range map[string]bool{
			"99.0.0": true, "99.0.0+git1.a": true, "99.1.0~rc1": true, "99.1.0-rc1": true,
			"99.1.0": false, "99.2.0~rc1": false, "99.2.0~rc1+git1": false, "99.2.0.1": false, "2100.01.05": false,
		} {
			host.Stop()
			host.Config.Version = running
			if got := must(host.Start().KnownRelease(t.Context()))(t); got.Available != want {
				t.Errorf("a peer says %+v", got)
			}
		}
	})
}
