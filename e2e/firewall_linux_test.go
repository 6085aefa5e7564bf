package e2e

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/ui/cluster"
	"harborline/tools/slow"
)

// inOwnNetwork runs the test again in a network namespace of its own, and reports whether this is that run.
func inOwnNetwork(t *testing.T) bool {
	const marker = "HARBORLINE_TEST_NAMESPACE"
	if program := os.Getenv(marker); program != "" {
		build = func() (string, error) { return program, nil }
		return true
	}
	t.Parallel()
	if out, err := exec.Command("unshare", "-rn", "sh", "-ec", "ip link add type veth; nft add table inet probe").CombinedOutput(); err != nil {
		t.Skipf("this needs network namespaces, ip and nft: %v: %s", err, out)
	}
	again := exec.CommandContext(t.Context(), "unshare", "-rn", os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$")
	again.Env = append(os.Environ(), marker+"="+binary(t), "HTTPS_PROXY=", "https_proxy=")
	out, err := again.CombinedOutput()
	t.Logf("%s", out)
	must(t, err)
	return false
}

func shell(t *testing.T, script string) {
	t.Helper()
	if out, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", script, err, out)
	}
}

// certify writes a certificate for an IP address, which is its own authority, and its key.
func certify(t *testing.T, ip string, lasts time.Duration) (certFile, keyFile string) {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{IPAddresses: []net.IP{net.ParseIP(ip)}, NotAfter: time.Now().Add(lasts)}
	cert, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	key, other := x509.MarshalPKCS8PrivateKey(private)
	certFile, keyFile = filepath.Join(t.TempDir(), "cert.pem"), filepath.Join(t.TempDir(), "key.pem")
	must(t, errors.Join(err, other,
		os.WriteFile(certFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), 0o600),
		os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600)))
	return certFile, keyFile
}

func TestALaptopBehindAFirewallThatPassesOnly443SavesAndReceives(t *testing.T) {
	slow.Test(t)
	if !inOwnNetwork(t) {
		return
	}
	const outside = "10.44.0.1"
	hotel := exec.CommandContext(t.Context(), "sleep", "infinity")
	hotel.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	must(t, hotel.Start())
	inHotel := fmt.Sprintf("nsenter -n -t %d ", hotel.Process.Pid)
	shell(t, fmt.Sprintf(`ip link set lo up; ip link add out type veth peer name room netns %d; ip addr add %s/24 dev out; ip link set out up
		%s sh -ec 'ip link set lo up; ip addr add 10.44.0.2/24 dev room; ip link set room up'`, hotel.Process.Pid, outside, inHotel))
	const closePorts = `nft 'add table inet hotel; add chain inet hotel in { type filter hook input priority 0; }
		add rule inet hotel in iifname out tcp dport 443 accept; add rule inet hotel in iifname out drop'`
	shell(t, closePorts)

	hosts, people := network(t, 3, 1)
	editor := people[0]
	cert, key := certify(t, outside, time.Hour)
	stop(hosts[0])
	hosts[0].refuses("needs a certificate", "serve", "--bridge", outside)
	hosts[0].refuses("cannot use the bridge's certificate", "serve", "--bridge", outside, "--bridge-cert", key, "--bridge-key", key)
	for i, host := range hosts {
		flags := []string{"--listen", fmt.Sprint(outside, ":", 7411+i), "--peer", outside + ":7411"}
		if i == 0 {
			flags = append(flags[:2], "--bridge", outside, "--bridge-cert", cert, "--bridge-key", key)
		} else {
			stop(host)
		}
		must(t, host.Start(t.Context(), flags...))
	}
	stop(editor)
	editor.refuses("only a community peer", "serve", "--bridge", outside)
	editor.serve("--peer", outside+":7411")
	editor.flushes()
	editor.run("space", "create", "paper")
	editor.put("paper:brief.md", "go to the port", client.Saved)

	program := filepath.Join(t.TempDir(), "harborline")
	must(t, os.WriteFile(program, []byte("#!/bin/sh\nexec "+inHotel+binary(t)+` "$@"`), 0o700))
	laptop := adopt(t, []*cluster.Peer{cluster.PeerAt(program, filepath.Join(t.TempDir(), "laptop"))})[0]
	t.Cleanup(laptop.Kill)
	laptop.Env = []string{"SSL_CERT_FILE=" + cert}
	laptop.run("init", "--name", "reporter")
	laptop.serve()
	timed := func(what string, do func()) {
		began := time.Now()
		do()
		t.Logf("%s: %v", what, time.Since(began).Round(time.Millisecond))
	}
	invitation := strings.TrimSpace(editor.run("invite", "paper", "--level", "write"))
	timed("joining", func() { laptop.run("join", invitation, patiently) })
	laptop.reads("paper:brief.md", "go to the port")
	exchange := func(what string) {
		timed("a save "+what, func() { laptop.put("paper:story.md", what, client.Saved) })
		editor.reads("paper:story.md", what)
		editor.put("paper:reply.md", what, client.Saved)
		laptop.reads("paper:reply.md", what)
	}
	exchange("through the bridge")
	if !laptop.status().Bridged || !strings.Contains(laptop.run("status"), "through a bridge") {
		t.Error("the status does not tell of the bridge")
	}
	stop(laptop)
	start(laptop)
	exchange("after a start")

	stop(laptop)
	shell(t, "nft delete table inet hotel")
	start(laptop)
	exchange("in an open network")
	shell(t, closePorts)
	exchange("as the ports close")
}
