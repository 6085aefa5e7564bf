//go:build browser

package browser

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"

	"harborline/client"
	"harborline/internal/ui/cluster"
)

func TestATabTellsNothingToTheNextProgramOnItsPort(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	n.editor.Write("Courier:draft.md", "One.\n", client.Saved)
	address := netip.MustParseAddrPort(must(cluster.FreeAddress())(t)) // which no other test takes while it is closed
	b := openOnPort(t, n.reporter, address.Port())
	b.click("draft.md")
	b.caretAfter("One.")
	b.check(b.server.Close())

	var challenges atomic.Int32
	next := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); len(body) > 0 || r.Header.Get("Authorization") != "" || !strings.HasPrefix(r.URL.Path, "/proof/") {
			t.Errorf("the tab sent %s %q", r.URL, body)
		}
		challenges.Add(1)
		_, _ = io.WriteString(w, "{}")
	}))
	b.check(next.Listener.Close())
	b.see("stopped")
	next.Listener = must(net.Listen("tcp", address.String()))(t)
	next.Start()
	defer next.Close()

	b.press(" The clerk is Ines.")
	b.editorReads("One. The clerk is Ines.\n")
	b.until(`async () => {
		const draft = (await import('/draft.js')).draftOf(location.hash.split('/')[3]);
		await draft.sync();
		draft.keep();
		return draft.unsent && !JSON.stringify(sessionStorage).includes('Ines');
	}`)
	if challenges.Load() == 0 {
		t.Error("the tab never tried the port")
	}
}
