//go:build unix

package e2e

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os/exec"
	"slices"
	"strings"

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

// typing is a page in the editor, whose user adds words at a place of their own. Like the real one, it repeats a round that failed.
func (n *newsroom) typing(app webApp, scope, path string, place int) func(*rand.Rand) {
	doc := scope + ":" + path
	docs := ask[[]client.Document](app.peer, "ls", doc)
	base := app.run("get", doc)
	text, end := base, fmt.Sprint("end", place)
	word := ""
	return func(*rand.Rand) {
		if word == "" {
			word = n.word(n.readers(scope))
			text = strings.Replace(text, end, word+" "+end, 1)
			if !strings.Contains(text, word) {
				n.t.Errorf("%s's page of %s has lost %q: %q", app.Name, doc, end, text)
			}
		}
		n.note(exchange{kind: kindType, who: app.peer, target: doc, sent: word}, func(e *exchange) {
			body, _ := json.Marshal(map[string]string{"scope": scope, "resource": docs[0].Resource, "base": base, "text": text})
			if e.got = request(http.MethodPost, app.origin+"/api/edit", app.token, string(body)); e.got.code != http.StatusOK {
				return
			}
			result := decode[struct {
				Edits []struct {
					Start, End int
					Text       string
				}
				Document client.Document
			}](n.t, e.got.stdout)
			for _, edit := range slices.Backward(result.Edits) { // the text is ASCII, so units are bytes
				text = text[:edit.Start] + edit.Text + text[edit.End:]
			}
			base, word, e.got = text, "", outcome{stdout: text}
			if len(result.Document.Concurrent) == 0 { // else the state is that of one of the versions
				e.written.State = result.Document.State
			}
		})
	}
}
