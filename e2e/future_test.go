package e2e

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	endian "encoding/binary"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/internal/ui/cluster"
)

// contents returns every file under dir.
func contents(t *testing.T, dir string) map[string]string {
	t.Helper()
	files := map[string]string{}
	must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(path)
		files[path] = string(data)
		return err
	}))
	return files
}

func TestHomeOrStoreFromTheFutureIsRefusedUnchanged(t *testing.T) {
	_, people := network(t, 1, 1)
	p := people[0]
	p.run("space", "create", "paper")
	p.put("paper:story.md", "kept", client.Saved)
	stop(p)

	for _, c := range []struct {
		file    string
		advance func([]byte) []byte
		says    []string
	}{
		{"settings.json", func([]byte) []byte { return []byte(`{"format": 99, "peers": "of another type"}`) }, []string{"format 99", "upgrade"}},
		{"settings.json", func([]byte) []byte { return []byte(`{"format": 3, "rules": 99, "a_later_setting": true}`) }, []string{"a later release", "upgrade"}},
		{"store/log/control", func(control []byte) []byte {
			for _, header := range [][]byte{control, control[512:]} {
				endian.LittleEndian.PutUint32(header[16:], 99)
				endian.LittleEndian.PutUint32(header[68:], crc32.Checksum(header[:68], crc32.MakeTable(crc32.Castagnoli)))
			}
			return control
		}, []string{"format 99", "newer release"}},
	} {
		path := filepath.Join(p.Home, c.file)
		original, err := os.ReadFile(path)
		must(t, err)
		must(t, os.WriteFile(path, c.advance(bytes.Clone(original)), 0o600))
		before := contents(t, p.Home)
		o := p.try("serve")
		for _, words := range c.says {
			if o.code != 1 || !strings.Contains(o.stderr, words) {
				t.Errorf("a later %s: want exit 1 and %q, got %v", c.file, words, o)
			}
		}
		if !maps.Equal(before, contents(t, p.Home)) {
			t.Errorf("refusing a later %s changed the home", c.file)
		}
		must(t, os.WriteFile(path, original, 0o600))
	}
	start(p)
	p.reads("paper:story.md", "kept")
}

// futureTLS returns a home's device, and how it would shake hands if it had only later protocols.
func futureTLS(t *testing.T, home string) (*identity.Device, *tls.Config) {
	t.Helper()
	secret, err := os.ReadFile(filepath.Join(home, "device.key"))
	must(t, err)
	device, err := identity.ParseDevice(secret)
	must(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, device.Signer().Public().(ed25519.PublicKey), device.Signer())
	must(t, err)
	return device, &tls.Config{
		MinVersion:         tls.VersionTLS13,
		Certificates:       []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: device.Signer()}},
		NextProtos:         []string{"harborline-sync/99", "harborline-mesh/99", "harborline"},
		InsecureSkipVerify: true,
	}
}

// futurePeer listens as a community peer that has only later protocols, and returns its card.
func futurePeer(t *testing.T) identity.Card {
	t.Helper()
	home := t.TempDir()
	if o := harborline(t, "", "--home", home, "init", "--name", "future", "--community"); o.code != 0 {
		t.Fatal(o)
	}
	device, config := futureTLS(t, home)
	listener, err := tls.Listen("tcp", "127.0.0.1:0", config)
	must(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			_ = conn.(*tls.Conn).HandshakeContext(t.Context()) // the dialler's report is what is tested
			_ = conn.Close()
		}
	}()
	return identity.Card{Person: device.Person(), Devices: []identity.Chain{device.Chain()}, Address: listener.Addr().String()}
}

func TestProtocolFromTheFutureIsReported(t *testing.T) {
	_, people := network(t, 0, 2)
	owner, invitee := people[0], people[1]
	future := futurePeer(t)
	says := "the peer at " + future.Address + " speaks another version of the protocol"

	space := ask[client.Space](owner, "space", "create", "paper", "--host", future.String())
	eventually(t, func() error {
		if status := owner.run("status"); !strings.Contains(status, says) || !strings.Contains(status, "upgrade") {
			return fmt.Errorf("status does not say why the host is of no use: %s", status)
		}
		return nil
	})
	stop(owner)
	if log := contents(t, owner.Home)[filepath.Join(owner.Home, cluster.LogName)]; !strings.Contains(log, "another version") {
		t.Errorf("the log does not say so: %s", log)
	}
	eventually(t, func() error {
		if o := invitee.try("join", space.Link, "--timeout", "1s"); o.code != 1 || !strings.Contains(o.stderr, says) {
			return fmt.Errorf("join does not say why it failed: %v", o)
		}
		return nil
	})
}

func TestAHostCountsTheDevicesThatAreOnAnotherVersion(t *testing.T) {
	hosts, people := network(t, 1, 3)
	host, owner, member, stranger := hosts[0], people[0], people[1], people[2]
	owner.run("space", "create", "paper", "--host", host.Card)
	member.run("join", owner.grant(member, "paper", client.Read).Link)
	owner.put("paper:story.md", "text", client.Replicated)
	member.reads("paper:story.md", "text")
	stop(member, stranger)

	for _, p := range []*peer{stranger, member, member} {
		_, config := futureTLS(t, p.Home)
		conn, err := tls.Dial("tcp", host.Address, config)
		must(t, err)
		_, _ = conn.Read(make([]byte, 1)) // The host hangs up.
		_ = conn.Close()
	}
	says := func(want bool, text string) {
		t.Helper()
		eventually(t, func() error {
			if status := host.run("status"); strings.Contains(status, text) != want {
				return fmt.Errorf("wanted %q to be there: %t, in %s", text, want, status)
			}
			return nil
		})
	}
	says(true, "not in sync with it: 1;")
	start(member)
	says(false, "another version")
}
