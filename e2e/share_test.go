package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/ui/cluster"
)

func TestDemo(t *testing.T) {
	t.Parallel()
	scratch := t.TempDir()
	cmd := exec.Command(binary(t), "demo")
	cmd.Env = append(os.Environ(), "TMPDIR="+scratch)
	out, err := cmd.CombinedOutput()
	if err != nil || !bytes.Contains(out, []byte("Every check passed")) {
		t.Fatalf("%v:\n%s", err, out)
	}
	if left, _ := os.ReadDir(scratch); len(left) > 0 {
		t.Errorf("the demo left %v behind", left)
	}
}

// clusterUp is network, by way of the cluster command.
func clusterUp(t *testing.T, dir string, community, devices int) (hosts, people []*peer) {
	t.Helper()
	t.Cleanup(func() { harborline(t, "", "cluster", "down", "--dir", dir) })
	o := harborline(t, "", "--json", "cluster", "up", "--dir", dir, "--community", fmt.Sprint(community), "--devices", fmt.Sprint(devices))
	if o.code != 0 {
		t.Fatal(o)
	}
	all := adopt(t, decode[struct{ Peers []*cluster.Peer }](t, o.stdout).Peers)
	if len(all) != community+devices {
		t.Fatal(o)
	}
	for _, p := range all {
		claimBlockOf(t, p.Address)
	}
	return all[:community:community], all[community:]
}

// claimBlockOf keeps other tests off a stopped peer's port. The claim of `cluster up` ended with its process.
func claimBlockOf(t *testing.T, address string) {
	t.Helper()
	at, err := net.ResolveTCPAddr("tcp", address)
	must(t, err)
	at.Port -= at.Port % cluster.PortBlock
	if claim, err := net.ListenTCP("tcp", at); err == nil { // It fails if the block is claimed already.
		t.Cleanup(func() { _ = claim.Close() })
	}
}

func TestFolderIsReadBackByAnotherPerson(t *testing.T) {
	t.Parallel()
	_, people := clusterUp(t, t.TempDir(), 3, 4)
	author, reader := people[0], people[1]
	goroot, err := exec.Command("go", "env", "GOROOT").Output()
	must(t, err)
	source := filepath.Join(strings.TrimSpace(string(goroot)), "src", "net")
	want := readTree(t, source)

	author.run("space", "create", "code")
	author.run("put", source, "code:net")
	author.grant(reader, "code", client.Read)
	eventually(t, func() error {
		if o := reader.try("--json", "ls", "code"); o.code != 0 || len(decode[[]client.Document](t, o.stdout)) != len(want) {
			return fmt.Errorf("the reader does not list %d documents: %v", len(want), o)
		}
		return nil
	})
	copied := t.TempDir()
	reader.run("get", "code:net", "-o", copied)
	if got := readTree(t, copied); !maps.Equal(got, want) || len(got) < 100 {
		t.Errorf("the %d files read back differ from the %d that were put", len(got), len(want))
	}
}

func TestSmallEditOfLargeFileSendsLittle(t *testing.T) {
	hosts, people := network(t, 3, 2)
	author, reader := people[0], people[1]
	author.run("space", "create", "data")
	author.grant(reader, "data", client.Read)
	text := prose(10 << 20)
	author.put("data:big.txt", text, client.Replicated)
	reader.reads("data:big.txt", text)

	sent, received := author.status().BytesSent, map[*peer]uint64{}
	for _, p := range append(hosts, reader) {
		received[p] = p.status().BytesReceived
	}
	text = text[:5<<20] + "one line has changed\n" + text[5<<20+54:]
	author.put("data:big.txt", text, client.Replicated)
	reader.reads("data:big.txt", text)
	if sent = author.status().BytesSent - sent; sent >= 100_000 {
		t.Errorf("the author sent %d bytes", sent)
	}
	for p, before := range received {
		p.receivedLessThan(int(before) + 100_000)
	}
}

func TestClusterRestartsAndStops(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	hosts, people := clusterUp(t, dir, 1, 1)
	host, device := hosts[0], people[0]
	for _, p := range []*peer{host, device} {
		if status := p.status(); !strings.HasPrefix(status.Address, "127.0.0.1:") || status.PID != p.PID {
			t.Errorf("%s is process %d at %q", p.Name, status.PID, status.Address)
		}
	}
	device.run("space", "create", "notes")

	process, err := os.FindProcess(host.PID)
	must(t, err)
	must(t, process.Kill())
	eventually(t, func() error {
		if host.try("status").code == 0 {
			return fmt.Errorf("%s survives", host.Name)
		}
		return nil
	})
	byHand := exec.Command(binary(t), "--home", host.Home, "serve")
	must(t, byHand.Start())
	defer func() { _ = byHand.Process.Kill() }()
	device.put("notes:a.txt", "after the restart", client.Replicated)
	if got := host.status().Address; got != host.Address {
		t.Errorf("the host moved from %s to %s", host.Address, got)
	}

	if o := harborline(t, "", "cluster", "down", "--dir", dir); o.code != 0 || !strings.Contains(o.stdout, "2 peers") {
		t.Fatal(o)
	}
	must(t, byHand.Wait())
	if o := device.try("status"); o.code != 1 {
		t.Errorf("the device still answers: %v", o)
	}
	_, people = clusterUp(t, dir, 1, 1)
	people[0].reads("notes:a.txt", "after the restart")
}

func TestGrantFindsDeviceThatWasOffline(t *testing.T) {
	_, people := network(t, 3, 2)
	editor, reporter := people[0], people[1]
	stop(reporter)
	editor.run("space", "create", "desk")
	editor.put("desk:plan.md", "the plan", client.Replicated)
	editor.grant(reporter, "desk", client.Write)
	eventually(t, func() error {
		if n := editor.status().Outbox; n > 0 {
			return fmt.Errorf("%d notices are unsent", n)
		}
		return nil
	})
	editor.put("desk:more.md", "more", client.Replicated)
	stop(editor)

	start(reporter)
	reporter.reads("desk:plan.md", "the plan")
	reporter.put("desk:plan.md", "a better plan", client.Saved)
}

func TestStrangersGrantWaitsForConsent(t *testing.T) {
	_, people := network(t, 1, 3)
	stranger, colleague, reporter := people[0], people[1], people[2]
	reporter.run("settings", "--no-follow-strangers")
	reporter.run("contact", "add", "colleague", colleague.Card)
	stranger.run("space", "create", "offer")
	stranger.put("offer:a.txt", "unasked", client.Saved)
	stranger.grant(reporter, "offer", client.Read)
	colleague.run("space", "create", "desk")
	known := colleague.put("desk:a.txt", "expected", client.Saved)
	colleague.grant(reporter, "desk", client.Read)

	reporter.reads("desk:a.txt", "expected")
	var notices []client.Notice
	eventually(t, func() error {
		if notices = ask[[]client.Notice](reporter, "notice", "list"); len(notices) != 1 {
			return fmt.Errorf("the notices are %v", notices)
		}
		return nil
	})
	reporter.holdsExactly(known)
	reporter.run("notice", "accept", notices[0].ID)
	reporter.reads("offer:a.txt", "unasked")
}

func TestDevicesSyncWithNoCommunityPeer(t *testing.T) {
	_, people := network(t, 0, 2)
	a, b := people[0], people[1]
	a.run("space", "create", "field", "--no-hosts")
	a.put("field:notes.md", "first", client.Local)
	link := a.grant(b, "field", client.Write).Link
	b.run("join", link)
	b.run("join", link)
	b.reads("field:notes.md", "first")
	b.put("field:notes.md", "second", client.Saved)
	a.reads("field:notes.md", "second")
}

func TestDevicesSyncWhenAllHostsAreDown(t *testing.T) {
	hosts, people := network(t, 3, 2)
	a, b := people[0], people[1]
	a.run("space", "create", "desk")
	a.grant(b, "desk", client.Write)
	a.put("desk:a.md", "through a host", client.Replicated)
	b.reads("desk:a.md", "through a host")
	b.put("desk:b.md", "and back", client.Replicated)
	a.reads("desk:b.md", "and back")

	kill(hosts...)
	a.put("desk:a.md", "direct", client.Saved)
	b.reads("desk:a.md", "direct")
	b.put("desk:b.md", "direct too", client.Saved)
	a.reads("desk:b.md", "direct too")
}

// readTree returns the content of every regular file under dir.
func readTree(t *testing.T, dir string) map[string]string {
	t.Helper()
	files, tree := map[string]string{}, os.DirFS(dir)
	must(t, fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := fs.ReadFile(tree, name)
		if errors.Is(err, fs.ErrNotExist) { // A running peer has renamed it since it was listed.
			return nil
		}
		files[name] = string(data)
		return err
	}))
	return files
}
