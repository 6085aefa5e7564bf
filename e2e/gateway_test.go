package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/ui/cluster"
)

func TestAPreviewIsWhatThePublicThenGets(t *testing.T) {
	_, people := network(t, 1, 2)
	editor, reader := people[0], people[1]
	editor.run("space", "create", "paper")
	editor.put("paper:memo.docx", wordFile(t, "Ada Quill"), client.Saved)
	file := filepath.Join(t.TempDir(), "memo.docx")
	editor.run("publish", "paper:memo.docx", "--preview", file)
	if all := ask[[]client.Publication](editor, "publish", "list"); len(all) != 0 {
		t.Fatalf("after a preview, %+v is public", all)
	}
	previewed, err := os.ReadFile(file)
	must(t, err)
	if string(previewed) == editor.run("get", "paper:memo.docx") {
		t.Error("the preview is the original")
	}
	o := editor.try("publish", "paper:memo.docx", "--wait", "replicated")
	if !strings.Contains(o.stderr, "no web address") {
		t.Errorf("with no gateway: %v", o)
	}
	reader.follows(strings.TrimSpace(o.stdout), string(previewed))
}

func TestTheCooperativesGatewayKeepsAnAddressThroughAChangeOfHosts(t *testing.T) {
	hosts, people := network(t, 4, 1)
	gateway, own, first, second, editor := hosts[0], hosts[1], hosts[2], hosts[3], people[0]
	forAll, err := cluster.FreeAddress()
	must(t, err)
	forOwn, err := cluster.FreeAddress()
	must(t, err)
	stop(gateway, own)
	must(t, gateway.Start(t.Context(), "--gateway", forAll, "--gateway-for", "all"))
	must(t, own.Start(t.Context(), "--gateway", forOwn))
	gateway.run("members", "serve", editor.run("members", "start", "Harbor"))
	editor.refuses("https://", "members", "gateway", "http://news.example.org")
	editor.run("members", "gateway", "https://news.example.org/p/")
	editor.run("members", "keepers", "me")

	editor.run("space", "create", "paper", "--host", first.Card)
	story := "The port paid twice.\n" + prose(1<<20)
	editor.put("paper:story.md", story, client.Replicated)
	public := editor.publish("paper:story.md")
	if public.Address != "https://news.example.org/p/"+public.Resource {
		t.Fatalf("the address is %q", public.Address)
	}
	answers := func(at string, status int, text string) {
		t.Helper()
		eventually(t, func() error {
			resp, err := http.Get("http://" + at + "/" + public.Resource)
			if err != nil {
				return err
			}
			defer resp.Body.Close()
			if body, err := io.ReadAll(resp.Body); err != nil || resp.StatusCode != status || !strings.HasPrefix(string(body), text) {
				return fmt.Errorf("%s, %.60q: %w", resp.Status, body, err)
			}
			return nil
		})
	}
	answers(forAll, http.StatusOK, story)
	answers(forOwn, http.StatusNotFound, "")
	gateway.run("hosted", "drop", public.Address, "--yes")
	answers(forAll, http.StatusNotFound, "")
	gateway.run("hosted", "drop", public.Address, "--undo")

	editor.run("host", "add", "paper", second.Card)
	editor.run("host", "remove", "paper", first.Card, patiently)
	stop(first)
	editor.put("paper:story.md", "It paid three times.\n", client.Replicated)
	editor.publish("paper:story.md")
	answers(forAll, http.StatusOK, "It paid three times.\n")

	editor.run("publish", "withdraw", "paper:story.md", "--wait", "replicated")
	answers(forAll, http.StatusNotFound, "There is no public document")
}
