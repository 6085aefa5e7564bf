package peer_test

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

// must returns a function that passes a result on, and fails the test if it came with an error:
//
//	space := must(ana.CreateSpace(ctx, req))(t)
func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func wantCode(t *testing.T, err error, want client.Code) {
	t.Helper()
	if got := client.CodeOf(err); got != want {
		t.Fatalf("got the code %q (%v), want %q", got, err, want)
	}
}

// newSpace makes a space on the given hosts, or on hosts of the owner's choosing.
func newSpace(t *testing.T, owner *testnet.Peer, name string, hosts ...*testnet.Peer) client.Space {
	t.Helper()
	req := client.SpaceRequest{Name: name}
	for _, host := range hosts {
		req.Hosts = append(req.Hosts, host.Self.Card)
	}
	return must(owner.CreateSpace(t.Context(), req))(t)
}

func befriend(t *testing.T, p *testnet.Peer, others ...*testnet.Peer) {
	t.Helper()
	for _, other := range others {
		must(p.AddContact(t.Context(), other.Self.Name, other.Self.Card))(t)
	}
}

func holds(t *testing.T, p *testnet.Peer, blob string) bool {
	t.Helper()
	return slices.Contains(must(p.Blobs(t.Context()))(t), blob)
}

// until waits for a condition that has no more to say than yes or no.
func until(t *testing.T, what string, ok func() bool) {
	t.Helper()
	testnet.Eventually(t, what, func() error {
		if !ok() {
			return errors.New("it is not so")
		}
		return nil
	})
}

// wantNotOnDisk fails if any file under dir holds one of the secrets.
func wantNotOnDisk(t *testing.T, dir string, secrets ...string) {
	t.Helper()
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) { // A running peer has renamed it since it was listed.
			return nil
		}
		for _, secret := range secrets {
			if bytes.Contains(data, []byte(secret)) {
				t.Errorf("%s holds %q", path, secret)
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

var local = client.WriteOptions{Wait: client.Local}
