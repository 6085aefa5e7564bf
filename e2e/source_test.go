package e2e

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"harborline/client"
	"harborline/internal/content/metadata"
	"harborline/internal/ui/cluster"
	"harborline/tools/slow"
)

// socksProxy is a SOCKS5 server on loopback that connects only to the peers of its test.
type socksProxy struct {
	net.Listener
	// routes maps what a client may ask for to where that is.
	routes map[string]string

	mu    sync.Mutex
	asked []string
}

func startProxy(t *testing.T, routes map[string]string) *socksProxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	s := &socksProxy{Listener: listener, routes: routes}
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go s.serve(conn)
		}
	}()
	return s
}

func (s *socksProxy) serve(conn net.Conn) {
	defer conn.Close()
	in := bufio.NewReader(conn)
	var broken error
	read := func(n int) []byte {
		b := make([]byte, n)
		if broken == nil {
			_, broken = io.ReadFull(in, b)
		}
		return b
	}
	hello := read(2)
	if hello[0] != 5 { // Another test's peer may still be calling whoever had this port before.
		return
	}
	read(int(hello[1]))
	_, _ = conn.Write([]byte{5, 0})
	var host string
	if read(4)[3] == 3 {
		host = string(read(int(read(1)[0])))
	} else {
		host = net.IP(read(4)).String()
	}
	port := read(2)
	if broken != nil { // the client left before it asked for anything
		return
	}
	target := net.JoinHostPort(host, strconv.Itoa(int(port[0])<<8|int(port[1])))
	s.mu.Lock()
	s.asked = append(s.asked, target)
	s.mu.Unlock()
	if s.routes[target] == "" {
		return
	}
	out, err := net.Dial("tcp", s.routes[target])
	if err != nil {
		return
	}
	defer out.Close()
	_, _ = conn.Write([]byte{5, 0, 0, 1, 0, 0, 0, 0, 0, 0})
	go func() {
		_, _ = io.Copy(out, in)
		out.Close()
	}()
	_, _ = io.Copy(conn, out)
}

func (s *socksProxy) targets() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Compact(slices.Sorted(slices.Values(s.asked)))
}

// sockets returns the remote ports of a process's Internet sockets: 0 for one
// that listens, and -1 for UDP, which a DNS look-up would use. Only Linux can say.
func sockets(t *testing.T, pid int) (ports []int) {
	dir := fmt.Sprintf("/proc/%d", pid)
	descriptors, _ := filepath.Glob(dir + "/fd/*")
	var own []string
	for _, fd := range descriptors {
		target, _ := os.Readlink(fd)
		own = append(own, target)
	}
	for _, table := range []string{"tcp", "tcp6", "udp", "udp6"} {
		text, _ := os.ReadFile(dir + "/net/" + table)
		for line := range strings.Lines(string(text)) {
			if f := strings.Fields(line); len(f) > 9 && slices.Contains(own, "socket:["+f[9]+"]") {
				port, err := strconv.ParseInt(f[2][strings.LastIndex(f[2], ":")+1:], 16, 32)
				must(t, err)
				if strings.HasPrefix(table, "udp") {
					port = -1
				}
				ports = append(ports, int(port))
			}
		}
	}
	return ports
}

func TestSourceSendsThroughAProxyAndLearnsNothing(t *testing.T) {
	slow.Test(t)
	hosts, people := network(t, 2, 2)
	reporter, editor := people[0], people[1]
	newsroom := ask[client.Space](editor, "space", "create", "newsroom-name")
	reporter.run("join", editor.grant(reporter, "newsroom-name", client.Write).Link, patiently)
	story := editor.put("newsroom-name:story.md", "the newsroom's own", client.Saved)
	invited := ask[client.Invitation](reporter, "source", "invite", "--yes", "tips")
	editor.refuses("for a source", "join", invited.Link)
	editor.refuses("usual identity", "source", "join", invited.Link, "--direct")

	proxy := startProxy(t, map[string]string{hosts[0].Address: hosts[0].Address, hosts[1].Address: hosts[1].Address})
	source := emptyHome(t, "source")
	source.refuses("say how to connect", "source", "join", invited.Link)
	source.refuses("DNS look-up", "source", "join", invited.Link, "--proxy", "proxy.invalid:9050")
	ledger, content := filepath.Join(t.TempDir(), "ledger.csv"), prose(100_000)
	must(t, os.WriteFile(ledger, []byte(content), 0o600))
	send := []string{"source", "join", "@" + asMailed(t, invited.Link), "--proxy", proxy.Addr().String(), "--keep", "--send", ledger}

	stop(reporter)
	if o := source.try(append(send, "--timeout", "300ms")...); o.code != 3 || !strings.Contains(o.stderr, "nothing was sent") {
		t.Fatalf("with the reporter offline: %v", o)
	}
	start(reporter)
	source.run(append(send, patiently)...)
	reporter.reads("tips:ledger.csv", content)
	reporter.put("tips:questions.md", "who signed it?", client.Saved)

	source.serve() // its --listen must have no effect
	source.reads("tips:questions.md", "who signed it?")
	source.isRefused(hosts[0], story)
	if _, err := os.Stat("/proc/self/net/tcp"); err == nil {
		if ports := slices.Compact(sockets(t, source.PID)); !slices.Equal(ports, []int{proxy.Addr().(*net.TCPAddr).Port}) {
			t.Errorf("the source has sockets to the ports %v, and the proxy is at %v", ports, proxy.Addr())
		}
	}
	if spaces := source.status().Spaces; len(spaces) != 1 || spaces[0].Space != invited.Space {
		t.Errorf("the source knows of %+v", spaces)
	}
	source.refuses("one reporter only", "join", editor.run("invite", "newsroom-name"))

	// With the hosts gone, members would dial each other at the addresses that they had announced.
	stop(hosts...)
	if o := source.feed("more", "put", "-", "tips:more.txt", "--timeout", "1s"); o.code != 3 {
		t.Errorf("a source reached another device: %v", o)
	}
	for _, target := range proxy.targets() {
		if proxy.routes[target] == "" {
			t.Errorf("the source asked for %s, which is not a community peer", target)
		}
	}
	stop(source, editor)
	source.neverSaw(newsroom.Space, "newsroom-name", editor.Person, editor.Name, reporter.Address)
	editor.neverSaw(invited.Space, source.Person, ask[client.Identity](source, "id").Device)
}

// neverSaw fails if a file in p's home holds one of the texts, or the bytes of one that is an ID.
func (p *peer) neverSaw(texts ...string) {
	p.t.Helper()
	must(p.t, filepath.WalkDir(p.Home, func(path string, entry os.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(path)
		if errors.Is(err, os.ErrNotExist) { // A running peer has renamed it since it was listed.
			return nil
		}
		for _, text := range texts {
			raw, notID := hex.DecodeString(text)
			if bytes.Contains(data, []byte(text)) || notID == nil && bytes.Contains(data, raw) {
				p.t.Errorf("%s holds %s", path, text)
			}
		}
		return err
	}))
}

func TestSourceNeverFallsBackFromItsProxy(t *testing.T) {
	_, people := network(t, 1, 1)
	reporter, source := people[0], emptyHome(t, "source")
	invited := ask[client.Invitation](reporter, "source", "invite", "--yes")
	proxy := startProxy(t, nil)
	file := savedOnWindows(t, "a tip")
	o := source.try("source", "join", invited.Link, "--proxy", proxy.Addr().String(), "--send", file, "--timeout", "1s")
	if o.code != 3 || !strings.Contains(o.stderr, "through the proxy") || len(proxy.targets()) == 0 {
		t.Fatalf("with a proxy that connects to nothing: %v", o)
	}
	if listed := ask[[]client.Invitation](reporter, "source", "list"); len(listed) != 1 || listed[0].State != client.InvitationOpen {
		t.Fatalf("the reporter heard from the source: %+v", listed)
	}
}

// visitor is a source whose home and temporary directory are both in one folder, to be searched afterwards.
type visitor struct {
	t       *testing.T
	machine string
}

func (v visitor) command(stdin string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(v.t.Context(), binary(v.t), append([]string{"--home", filepath.Join(v.machine, "home"), "--json"}, args...)...)
	cmd.Env, cmd.Stdin = append(os.Environ(), "TMPDIR="+v.machine, "HOME="+v.machine), strings.NewReader(stdin)
	return cmd
}

func (v visitor) run(stdin string, args ...string) string {
	v.t.Helper()
	var stderr strings.Builder
	cmd := v.command(stdin, args...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		v.t.Fatalf("%.40q: %v: %s", args, err, &stderr)
	}
	return string(out)
}

// begin starts a command, and returns the function that ends it with a signal.
func (v visitor) begin(stdin string, args ...string) (end func(os.Signal)) {
	cmd := v.command(stdin, args...)
	must(v.t, cmd.Start())
	return func(signal os.Signal) {
		must(v.t, cmd.Process.Signal(signal))
		_ = cmd.Wait() // it was told to end
	}
}

func (v visitor) leftNothing() {
	v.t.Helper()
	if left, _ := os.ReadDir(v.machine); len(left) > 0 {
		v.t.Fatalf("the source's machine has %v", left)
	}
}

func TestASourceLeavesNothingAndComesBackWithACode(t *testing.T) {
	slow.Test(t)
	hosts, people := network(t, 2, 1)
	reporter, source := people[0], visitor{t, t.TempDir()}
	link, ledger := ask[client.Invitation](reporter, "source", "invite", "--yes", "tips").Link, filepath.Join(t.TempDir(), "ledger.txt")
	must(t, os.WriteFile(ledger, []byte("January"), 0o600))

	t.Log("Runs that end while the reporter is away leave nothing, and do not use up the link.")
	stop(reporter)
	for _, signal := range []os.Signal{os.Interrupt, os.Kill} {
		proxy := startProxy(t, map[string]string{hosts[0].Address: hosts[0].Address, hosts[1].Address: hosts[1].Address})
		end := source.begin("", "source", "join", link, "--proxy", proxy.Addr().String(), "--send", ledger)
		eventually(t, func() error {
			if len(proxy.targets()) < len(hosts) {
				return errors.New("the source has not written to the reporter")
			}
			return nil
		})
		end(signal)
		source.leftNothing()
	}
	start(reporter)
	code := decode[struct{ Code string }](t, source.run("", "source", "join", link, "--direct", "--send", ledger, patiently)).Code
	source.leftNothing()
	reporter.reads("tips:ledger.txt", "January")
	emptyHome(t, "other").refuses("already been used", "source", "join", link, "--direct", "--send", ledger, patiently)
	reporter.put("tips:question", "and February?", client.Replicated)

	t.Log("With the code and any community peer, the source reads the reply and sends more. The reporter is away.")
	stop(reporter)
	back := []string{"source", "return", "--code-file", "-", "--direct", patiently}
	end := source.begin(code, append(back, "--peer", hosts[1].Address)...)
	adopt(t, []*cluster.Peer{cluster.PeerAt(binary(t), filepath.Join(source.machine, "home"))})[0].reads("tips:question", "and February?")
	end(os.Interrupt)
	must(t, os.WriteFile(ledger, []byte("February"), 0o600))
	source.run(strings.ToUpper(code), append(back, link, "--send", ledger)...)
	source.leftNothing()
	start(reporter)
	reporter.reads("tips:ledger.txt", "January")
	reporter.reads("tips:ledger (2).txt", "February")

	words := strings.Fields(code)
	slices.Reverse(words)
	if o := emptyHome(t, "guesser").feed(strings.Join(words, " "), append(back, "--peer", hosts[0].Address)...); !strings.Contains(o.stderr, "no trace") {
		t.Errorf("with the words in the wrong order: %v", o)
	}
}

func TestASourceWhoClosesTheTerminalLeavesNothing(t *testing.T) {
	_, people := network(t, 1, 1)
	reporter, source := people[0], visitor{t, t.TempDir()}
	link := ask[client.Invitation](reporter, "source", "invite", "--yes", "tips").Link
	reporter.put("tips:question", "what do you have?", client.Replicated)
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP) // Under nohup, the source would ignore it too.
	end := source.begin("", "source", "join", link, "--direct")
	terminal := adopt(t, []*cluster.Peer{cluster.PeerAt(binary(t), filepath.Join(source.machine, "home"))})[0]
	terminal.reads("tips:question", "what do you have?")
	terminal.run("folder", "add", filepath.Join(t.TempDir(), "stick"), "tips")
	end(syscall.SIGHUP)
	source.leftNothing()
}

func TestASourceIsShownACodeOnlyOnceItLeadsBack(t *testing.T) {
	slow.Test(t)
	hosts, people := network(t, 1, 1)
	reporter, source, file := people[0], emptyHome(t, "source"), savedOnWindows(t, "a tip")
	link := ask[client.Invitation](reporter, "source", "invite", "--yes", "tips").Link
	visit := func(proxy *socksProxy) (code string) {
		o := source.try("source", "join", link, "--proxy", proxy.Addr().String(), "--send", file, "--timeout", "3s")
		_, code, _ = strings.Cut(o.stderr, "Your code is:")
		code, _, _ = strings.Cut(code, "\n")
		return code
	}
	stop(reporter)
	if code := visit(startProxy(t, nil)); code != "" {
		t.Fatal("a visit that reached no peer showed a code")
	}
	code := visit(startProxy(t, map[string]string{hosts[0].Address: hosts[0].Address}))
	start(reporter)
	if o := source.feed(code, "source", "return", link, "--code-file", "-", "--direct", "--send", file, patiently); o.code != 0 {
		t.Errorf("with the code %q: %v", code, o)
	}
}

func TestAReportersSourcesGoThroughTheirProxy(t *testing.T) {
	slow.Test(t)
	hosts, _ := network(t, 1, 0)
	proxy, reporter := startProxy(t, nil), emptyHome(t, "reporter")
	reporter.run("init", "--name", "rita", "--recovery-file", filepath.Join(t.TempDir(), "recovery"))
	reporter.serve("--peer", hosts[0].Card, "--source-proxy", proxy.Addr().String())
	reporter.run("space", "create", "paper")
	reporter.put("paper:a", "direct", client.Saved)
	if len(proxy.targets()) > 0 {
		t.Error("the everyday identity used the proxy")
	}
	reporter.refuses("no community peer", "source", "invite")
	if !slices.Equal(proxy.targets(), []string{hosts[0].Address}) {
		t.Errorf("the proxy, which connects to nothing, was asked for %v", proxy.targets())
	}
}

func TestASourceSendsACleanedCopyUnasked(t *testing.T) {
	_, people := network(t, 1, 1)
	reporter, source := people[0], visitor{t, t.TempDir()}
	invoice, original := filepath.Join(t.TempDir(), "invoice.docx"), wordFile(t, "Clerk Quill")
	must(t, os.WriteFile(invoice, []byte(original), 0o600))
	source.run("", "source", "join", ask[client.Invitation](reporter, "source", "invite", "--yes", "tips").Link, "--direct", "--send", invoice, patiently)
	source.leftNothing()
	reporter.answers(0, "invoice.docx", "ls", "tips")
	received := reporter.run("get", "tips:invoice.docx")
	found, err := metadata.Inspect(t.Context(), strings.NewReader(received), int64(len(received)))
	if err != nil || len(found) > 0 {
		t.Errorf("the reporter's copy has %+v (%v)", found, err)
	}
}
