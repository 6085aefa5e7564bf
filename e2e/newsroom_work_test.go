//go:build unix

package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"harborline/client"
)

// briefly is how long a command waits for other peers while they fail.
const briefly = 3 * time.Second

// job is one thing that one person keeps doing, with a mean pause between steps.
type job struct {
	pace time.Duration
	step func(*rand.Rand)
}

func (n *newsroom) jobs() []job {
	const ms = time.Millisecond
	jobs := []job{{1000 * ms, n.inviting()}, {700 * ms, n.tipping}, {500 * ms, n.publishing()}, {300 * ms, n.following}, {100 * ms, n.browsing}}
	for _, p := range []*peer{n.editor, n.reporters[0], n.typists[1], n.leaver, n.laptop} {
		jobs = append(jobs, job{400 * ms, n.putting(p)})
	}
	for _, p := range []*peer{n.leaver, n.laptop, n.reporters[1], n.guests[0], n.stranger} {
		jobs = append(jobs, job{400 * ms, n.reading(p)})
	}
	for _, f := range n.folders {
		if slices.Contains(n.reporters, f.of) {
			jobs = append(jobs, job{250 * ms, n.filing(f)})
		}
	}
	for place, p := range n.typists {
		app := openApp(p)
		jobs = append(jobs, job{200 * ms, n.typing(app, paper, typedDoc, place)}, job{300 * ms, n.typing(app, paper, mixedDoc, place)})
		if place == 0 {
			jobs = append(jobs, job{300 * ms, n.typing(app, inquiry, mixedDoc, place)})
		}
	}
	return jobs
}

// command runs and records a command. What was sent is its stdin.
func (n *newsroom) command(e exchange, args ...string) *exchange {
	return n.note(e, func(e *exchange) {
		e.got = e.who.feed(e.sent, args...)
		if e.kind == kindPut || e.kind == kindPublish {
			_ = json.Unmarshal([]byte(e.got.stdout), &e.written) // a failure reports no state
		}
	})
}

func (n *newsroom) put(p *peer, doc, content string, state client.State, timeout time.Duration) *exchange {
	return n.command(exchange{kind: kindPut, who: p, target: doc, sent: content},
		"--json", "put", "-", doc, "--wait", string(state), "--timeout", timeout.String())
}

// putting makes new documents on the command line. What the editor writes after the removals is not for the removed.
func (n *newsroom) putting(p *peer) func(*rand.Rand) {
	return func(random *rand.Rand) {
		scope := pick(random, []string{paper, inquiry})
		if !slices.Contains(n.readers(scope), p) {
			scope = paper
		}
		audience := n.readers(scope)
		if p == n.editor && n.removed.Load() {
			audience = slices.DeleteFunc(audience, n.isRemoved)
		}
		word := n.word(audience)
		n.put(p, scope+":notes/"+word+".md", word+"\n"+prose(pick(random, []int{0, 0, 3000, 3000, 3000, 400_000})), client.Saved, briefly)
	}
}

func (n *newsroom) isRemoved(p *peer) bool { return p == n.leaver || p == n.laptop }

// reading asks for a recent document, whether or not p may see it, and then for its blobs if not.
func (n *newsroom) reading(p *peer) func(*rand.Rand) {
	return func(random *rand.Rand) {
		puts := slices.DeleteFunc(n.all(kindPut), func(e *exchange) bool { return !e.ok() })
		put := pick(random, puts[max(0, len(puts)-8):])
		n.command(exchange{kind: kindGet, who: p, target: put.target}, "get", put.target)
		if len(n.hiddenFrom(p, put.sent)) > 0 {
			from, blob := pick(random, append(n.staff()[:2:2], n.hosts...)), put.written.Blobs[0]
			n.command(exchange{kind: kindFetch, who: p, target: blob}, "fetch", blob, "--from", from.Card, "--resource", put.written.Resource)
		}
		n.command(exchange{kind: kindBlobs, who: p}, "blobs")
	}
}

// remove revokes the leaver and retires the editor's laptop, until every host has both cuts.
func (n *newsroom) remove() {
	n.within(func() error {
		do := func(args ...string) *exchange {
			return n.command(exchange{kind: kindOther, who: n.editor, target: args[0]}, args...)
		}
		// Each fails if an earlier try worked, so the answers below decide.
		do("revoke", n.leaver.Card, paper, "--yes")
		do("device", "retire", "laptop", "--keep", "all", "--yes")
		before := do("--json", "can", n.leaver.Card, "read", inquiry)
		devices := do("--json", "device", "list")
		word := n.word(n.readers(paper))
		put := n.put(n.editor, paper+":notes/"+word+".md", word, client.Replicated, briefly)
		after := do("--json", "can", n.leaver.Card, "read", inquiry)
		if !put.ok() || !devices.ok() || before.got.code != 1 || before.got.stdout == "" || after.got.code != 1 || after.got.stdout == "" ||
			!slices.ContainsFunc(decode[[]client.Device](n.t, devices.got.stdout), func(d client.Device) bool { return d.Retired }) {
			return fmt.Errorf("the removals have not been made:\n%v\n%v\n%v", after, devices, put)
		}
		n.removed.Store(true)
		return nil
	})
}

// filing works in a synced folder: it adds lines to shared files, and makes, changes, renames and deletes its own.
func (n *newsroom) filing(f folder) func(*rand.Rand) {
	var own []string
	return func(random *rand.Rand) {
		word := n.word(n.readers(f.scope))
		fresh := filepath.Join(f.dir, "Filedwork", word+".txt")
		save := func(path string, flag int) {
			n.note(exchange{kind: kindSave, who: f.of, target: f.scope + ":" + filepath.Base(path), sent: word}, func(e *exchange) {
				if err := addLine(path, word, flag); err != nil {
					e.got = outcome{code: 1, stderr: err.Error()}
				}
			})
		}
		switch choice := random.IntN(10); {
		case choice < 2 || len(own) == 0:
			_ = os.MkdirAll(filepath.Dir(fresh), 0o700) // the save reports a failure
			save(fresh, os.O_CREATE)
			own = append(own, fresh)
		case choice < 4:
			save(pick(random, own), 0)
		case choice == 4:
			n.note(exchange{kind: kindOther, who: f.of, target: "rename " + filepath.Base(own[0]) + " " + word}, func(*exchange) {
				if os.Rename(own[0], fresh) == nil {
					own = append(own, fresh)
				}
				own = own[1:]
			})
		case choice == 5:
			n.note(exchange{kind: kindDelete, who: f.of, target: filepath.Base(own[0])}, func(e *exchange) {
				if text, err := os.ReadFile(own[0]); err == nil && os.Remove(own[0]) == nil {
					e.sent = string(text)
				}
				own = own[1:]
			})
		case choice < 8 && f.of == n.reporters[0]:
			save(filepath.Join(f.dir, mixedDoc), 0)
		default:
			save(filepath.Join(f.dir, logFile), 0)
		}
	}
}

// addLine appends in place, so that it saves over nobody's change. It fails if the file was replaced while it was open.
func addLine(path, line string, flag int) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|flag, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.WriteString(line + "\n"); err != nil {
		return err
	}
	opened, _ := file.Stat()
	if named, err := os.Stat(path); err != nil || !os.SameFile(opened, named) {
		return errors.New("the file was replaced")
	}
	return nil
}

// inviting gives one link to all the guests at once, for each desk in turn.
func (n *newsroom) inviting() func(*rand.Rand) {
	next := 0
	return func(*rand.Rand) {
		if next == desks {
			return
		}
		scope := desk(next)
		made := n.command(exchange{kind: kindOther, who: n.editor, target: "invite"}, "--json", "invite", scope, "--level", "read")
		if !made.ok() {
			return
		}
		next++
		link := decode[client.Invitation](n.t, made.got.stdout).Link
		var race sync.WaitGroup
		for _, guest := range n.guests {
			race.Go(func() {
				n.command(exchange{kind: kindJoin, who: guest, target: scope}, "--json", "join", link, "--timeout", briefly.String())
			})
		}
		race.Wait()
	}
}

// tipping sends a file as a source, through the proxy.
func (n *newsroom) tipping(*rand.Rand) {
	word := n.word(n.readers(tips))
	file, content := filepath.Join(n.t.TempDir(), word+".txt"), word+"\n"+prose(20_000)
	must(n.t, os.WriteFile(file, []byte(content), 0o600))
	timeout := briefly
	if n.healed.Load() {
		timeout = patience
	}
	n.command(exchange{kind: kindTip, who: n.source, target: tips + ":" + word + ".txt", sent: content},
		"source", "join", n.sourceLink, "--proxy", n.proxy.Addr().String(), "--keep", "--send", file, "--timeout", timeout.String())
}

// publish makes text public. The versions of the original before and after it stay private.
func (n *newsroom) publish(text string, timeout time.Duration) *exchange {
	write := func(text string) string {
		o := n.editor.feed(text, "--json", "put", "-", publicDoc, "--wait", "local")
		var written client.Written
		_ = json.Unmarshal([]byte(o.stdout), &written) // no version, and publish fails
		return written.Version
	}
	version := write(text)
	if version == "" || write(n.word(n.readers(paper))) == "" {
		return nil
	}
	return n.command(exchange{kind: kindPublish, who: n.editor, sent: text},
		"--json", "publish", publicDoc, "--version", version, "--wait", "replicated", "--timeout", timeout.String())
}

func (n *newsroom) publishing() func(*rand.Rand) {
	edition := 0
	return func(random *rand.Rand) {
		if edition++; random.IntN(5) == 0 && !n.healed.Load() {
			n.command(exchange{kind: kindPublish, who: n.editor},
				"--json", "publish", "withdraw", publicDoc, "--wait", "replicated", "--timeout", briefly.String())
			return
		}
		n.publish(fmt.Sprintf("Edition %d\n%s", edition, prose(pick(random, []int{100, 100, 700_000}))), briefly)
	}
}

func (n *newsroom) following(*rand.Rand) {
	n.command(exchange{kind: kindFollow, who: n.stranger}, "follow", n.publication.Link)
}

// browsing asks a gateway for the public document, or for a private one.
func (n *newsroom) browsing(random *rand.Rand) {
	resource := n.publication.Resource
	if private := pick(random, n.all(kindPut)).written.Resource; random.IntN(3) == 0 && private != "" {
		resource = private
	}
	n.browse(pick(random, n.gateways), resource)
}

func (n *newsroom) browse(gateway, resource string) *exchange {
	return n.note(exchange{kind: kindGateway, who: n.stranger, target: resource}, func(e *exchange) {
		e.got = request(http.MethodGet, "http://"+gateway+"/"+resource, "", "")
	})
}

// request returns the body and status of an HTTP exchange. The status is -1 if it broke off.
func request(method, url, token, body string) outcome {
	req, err := http.NewRequest(method, url, strings.NewReader(body))
	if err != nil {
		return outcome{code: -1, stderr: err.Error()}
	}
	req.Header.Set("Authorization", "Bearer "+token)
	resp, err := (&http.Client{Timeout: patience}).Do(req)
	if err != nil {
		return outcome{code: -1, stderr: err.Error()}
	}
	defer resp.Body.Close()
	got, err := io.ReadAll(resp.Body)
	if err != nil {
		return outcome{string(got), err.Error(), -1}
	}
	return outcome{stdout: string(got), code: resp.StatusCode}
}
