package e2e

import (
	"crypto/rand"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/slow"
)

// secretSize is large enough that a peer's traffic shows whether a secret went to it.
const secretSize = 2 << 20

func TestHashGrantsNothing(t *testing.T) {
	slow.Test(t)
	hosts, people := network(t, 3, 4)
	editor, insider, member, stranger := people[0], people[1], people[2], people[3]
	editor.run("space", "create", "paper")
	editor.run("group", "create", "paper/probe")
	editor.grant(insider, "paper/probe", client.Read)
	editor.grant(member, "paper", client.Write)
	text := prose(secretSize)
	secret := editor.put("paper/probe:leads.md", text, client.Replicated)
	rota := editor.put("paper:rota.md", "the rota", client.Replicated)
	insider.reads("paper/probe:leads.md", text)
	member.reads("paper:rota.md", "the rota")
	own := member.put("paper:mine.md", "see blob "+secret.Blobs[0], client.Replicated)
	stranger.run("space", "create", "elsewhere")
	foreign := stranger.put("elsewhere:mine.md", "see blob "+secret.Blobs[0], client.Replicated)

	for _, host := range hosts {
		insider.isServed(host, secret)
		member.isServed(host, rota)
		stranger.isServed(host, foreign)
		member.isRefused(host, secret, own.Resource)
		stranger.isRefused(host, secret, foreign.Resource)
		insider.isRefused(host, rota, secret.Resource)
	}
	member.isRefused(editor, secret, own.Resource)

	member.holdsExactly(rota, own)
	insider.holdsExactly(secret)
	stranger.holdsExactly(foreign)
	member.receivedLessThan(secretSize / 4)
	stranger.receivedLessThan(secretSize / 4)
	if o := member.try("ls", "paper/probe"); o.code != 1 {
		t.Errorf("the member lists the group: %v", o)
	}
	if seen := member.run("--json", "group", "list") + member.run("--json", "status"); strings.Contains(seen, "probe") {
		t.Errorf("the member knows the group's name: %s", seen)
	}
	if o := editor.try("can", member.Card, "read", "paper/probe:leads.md"); o.code != 1 || !strings.HasPrefix(o.stdout, "no") {
		t.Errorf("can: %v", o)
	}
}

// The blobs of a write that is broken off have no version, and never get one.
func TestOrphanBlobsReachNobody(t *testing.T) {
	hosts, people := network(t, 1, 2)
	author, reader := people[0], people[1]
	author.run("space", "create", "desk")
	author.grant(reader, "desk", client.Read)
	before := author.put("desk:before.md", "before", client.Replicated)
	reader.reads("desk:before.md", "before")

	put := exec.Command(binary(t), "--home", author.Home, "put", "-", "desk:half.bin")
	stdin, err := put.StdinPipe()
	must(t, err)
	must(t, put.Start())
	_, err = io.WriteString(stdin, prose(4*secretSize))
	must(t, put.Process.Kill())
	_ = put.Wait()
	must(t, err)

	after := author.put("desk:after.md", "after", client.Replicated)
	reader.reads("desk:after.md", "after")
	for _, p := range people {
		if docs := ask[[]client.Document](p, "ls", "desk"); len(docs) != 2 {
			t.Errorf("%s lists %v", p.Name, docs)
		}
	}
	for _, p := range append(hosts, people...) {
		p.holdsExactly(before, after)
	}
}

func TestHostsHoldNoPlaintext(t *testing.T) {
	hosts, people := network(t, 3, 2)
	editor, reporter := people[0], people[1]
	editor.run("contact", "add", "Nickname", reporter.Card)
	editor.run("space", "create", "Spacename")
	editor.run("group", "create", "Spacename/Groupname")
	editor.run("grant", "Nickname", "Spacename/Groupname", "--level", "write")
	editor.run("grant", "Nickname", "Spacename", "--level", "read")
	noise := make([]byte, 460_000) // Compression alone would hide the word in a plain text.
	rand.Read(noise)
	text := strings.ReplaceAll(string(noise), "\x00", "Confidential")
	first := editor.put("Spacename/Groupname:Foldername/Filename.md", text, client.Replicated)
	reporter.reads("Spacename/Groupname:Foldername/Filename.md", text)
	second := reporter.put("Spacename/Groupname:Othername.md", "Confidential too", client.Replicated)
	editor.run("mv", "Spacename/Groupname:Othername.md", "Spacename/Groupname:Movedname.md", "--wait", "replicated")

	for _, host := range hosts {
		host.holdsExactly(first, second)
		answers := host.run("--json", "status") + host.run("--json", "ls") + host.run("--json", "group", "list")
		stop(host)
		files := readTree(t, host.Home)
		files["its answers"] = answers
		size := 0
		for name, content := range files {
			size += len(content)
			for _, word := range []string{"Confidential", "Spacename", "Groupname", "Foldername", "Filename", "Othername", "Movedname", "Nickname", editor.Name, reporter.Name} {
				if strings.Contains(name+content, word) || strings.Contains(content, fmt.Sprintf("%x", word)) {
					t.Errorf("%s has %q in %s", host.Name, word, name)
				}
			}
		}
		if size < 10000 {
			t.Errorf("only %d bytes of %s were searched", size, host.Name)
		}
	}
}
