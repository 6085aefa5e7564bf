//go:build unix

package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"time"

	"harborline/client"
)

// webApp is a running "harborline open".
type webApp struct {
	*peer
	origin, token string
}

func openApp(p *peer) webApp {
	cmd := exec.Command(binary(p.t), "--home", p.Home, "--json", "open", "--no-browser")
	stdout, err := cmd.StdoutPipe()
	must(p.t, err)
	must(p.t, cmd.Start())
	p.t.Cleanup(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})
	var opened struct{ URL string }
	must(p.t, json.NewDecoder(stdout).Decode(&opened))
	address, err := url.Parse(opened.URL)
	must(p.t, err)
	_, token, _ := strings.Cut(address.Fragment, "=")
	return webApp{p, "http://" + address.Host, token}
}

// call posts an operation as the app's page does. If that works, it decodes the answer.
func (app webApp) call(operation string, in, out any) outcome {
	body, _ := json.Marshal(in) // the requests are plain structs
	got := request(http.MethodPost, app.origin+"/api/"+operation, app.token, string(body))
	if got.code == http.StatusOK {
		must(app.t, json.Unmarshal([]byte(got.stdout), out))
	}
	return got
}

// editorPage stands in for the editor, which needs a browser. It makes the same
// calls, but combines versions by their lines, so its edits are only placeholders.
type editorPage struct {
	app   webApp
	doc   client.Doc
	held  client.Typed
	text  string
	state client.State
}

// catchUp takes in what the peer has. The state is empty unless readers get the page's text.
func (p *editorPage) catchUp() {
	var typed client.Typed
	if p.state = ""; p.app.call("typing/updates", client.TypedRequest{Doc: p.doc, Base: p.held.Base, Origin: p.held.Origin}, &typed).code != http.StatusOK {
		return
	}
	var lines []string
	for _, version := range typed.Base {
		var read struct{ Text string }
		if p.app.call("read", map[string]string{"scope": p.doc.Scope, "resource": p.doc.Resource, "version": version}, &read).code != http.StatusOK {
			return
		}
		lines = combineLines(lines, read.Text)
	}
	p.held, p.text = typed, strings.Join(lines, "")
	if typed.Sum == fmt.Sprintf("%x", sha256.Sum256([]byte(p.text))) {
		p.state = typed.Document.State
	}
}

// combineLines adds a version's lines to those of others. Each typist's line only ever grows, and other lines are only added.
func combineLines(lines []string, text string) []string {
	if lines == nil {
		return slices.Collect(strings.Lines(text))
	}
	for line := range strings.Lines(text) {
		part, _, typed := strings.Cut(line, " part.")
		i := slices.IndexFunc(lines, func(other string) bool { return other == line || typed && strings.HasPrefix(other, part+" part.") })
		if i < 0 {
			lines = append(lines, line)
		} else if len(line) > len(lines[i]) {
			lines[i] = line
		}
	}
	return lines
}

// typing is a page in the editor, whose user adds words at a place of their own. Like the real one, it repeats a save that failed.
func (n *newsroom) typing(app webApp, scope, path string, place int) func(*rand.Rand) {
	doc, end := scope+":"+path, fmt.Sprint("end", place)
	page := editorPage{app: app, doc: client.Doc{Scope: scope, Resource: ask[[]client.Document](app.peer, "ls", doc)[0].Resource}}
	page.catchUp()
	var word string
	var save client.TypedSave
	return func(*rand.Rand) {
		if word == "" {
			word = n.word(n.readers(scope))
			save = client.TypedSave{
				Doc: page.doc, Base: page.held.Base, Origin: page.held.Origin, Whole: true, Update: []byte(word), Since: time.Now(),
				Text: strings.Replace(page.text, end, word+" "+end, 1),
			}
			if !strings.Contains(save.Text, word) {
				n.t.Errorf("%s's page of %s has lost %q: %q", app.Name, doc, end, page.text)
			}
		}
		n.note(exchange{kind: kindType, who: app.peer, target: doc, sent: word}, func(e *exchange) {
			var written client.Written
			if e.got = app.call("typing/save", save, &written); e.got.code != http.StatusOK {
				return
			}
			page.held.Base, page.text, word = []string{written.Version}, save.Text, ""
			page.catchUp()
			e.got, e.written.State = outcome{stdout: page.text}, page.state
		})
	}
}
