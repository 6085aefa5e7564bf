package e2e

import (
	"archive/zip"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/ui/cluster"
	"harborline/tools/slow"
)

func (p *peer) publish(doc string, flags ...string) client.Published {
	p.t.Helper()
	return ask[client.Published](p, append([]string{"publish", doc, "--wait", "replicated"}, flags...)...)
}

// follows waits until a link gives p this content.
func (p *peer) follows(link, content string) {
	p.t.Helper()
	eventually(p.t, func() error {
		if o := p.try("follow", link); o.code != 0 || o.stdout != content || o.stderr != "" {
			return fmt.Errorf("%s does not get what was published: %v", p.Name, o)
		}
		return nil
	})
}

// learnsByItself waits, without asking for news, until p's one followed document is as wanted.
func (p *peer) learnsByItself(wanted func(client.Followed) bool) {
	p.t.Helper()
	eventually(p.t, func() error {
		if all := ask[[]client.Followed](p, "follow", "list"); len(all) != 1 || !wanted(all[0]) {
			return fmt.Errorf("%s follows %+v", p.Name, all)
		}
		return nil
	})
}

func TestAStrangerFollowsAPublicDocumentUntilItIsWithdrawn(t *testing.T) {
	slow.Test(t)
	_, people := network(t, 3, 3)
	editor, stranger, latecomer := people[0], people[1], people[2]
	space := ask[struct{ Space string }](editor, "space", "create", "paper").Space
	editor.run("group", "create", "paper/probe")
	const draft = "paper/probe:whistleblower/story.md"
	editor.put(draft, "The clerk, Mr. Quill, told us.\n", client.Saved)
	first := prose(3 << 20) // several answers, and a page of references
	editor.put(draft, first, client.Saved)

	published := editor.publish(draft)
	if published.Path != "story.md" || published.Update || len(ask[[]client.Version](editor, "log", "paper/@public:story.md")) != 1 {
		t.Fatalf("the copy is %+v, and should have no folder and no history", published)
	}
	stranger.follows(published.Link, first)
	if spaces, blobs := stranger.status().Spaces, stranger.blobs(); len(spaces) > 0 || len(blobs) > 0 {
		t.Fatalf("following brought %d spaces and %d blobs", len(spaces), len(blobs))
	}
	identity := ask[client.Identity](editor, "id")
	told := stranger.run("--json", "follow", published.Link)
	for _, private := range []string{space, identity.Person, identity.Device, "whistleblower", "probe"} {
		if strings.Contains(told, private) {
			t.Errorf("the stranger is told %q in %s", private, told)
		}
	}

	editor.run("mv", draft, "paper/probe:final.md")
	editor.put("paper/probe:final.md", "Corrected.\n", client.Saved)
	stranger.follows(published.Link, first)
	updated := editor.publish("paper/probe:final.md")
	if !updated.Update || updated.Link != published.Link || updated.Path != "story.md" {
		t.Fatalf("publishing again gave %+v", updated)
	}
	stranger.learnsByItself(func(f client.Followed) bool { return f.Version == updated.Version })
	file := filepath.Join(t.TempDir(), "copy.md")
	stranger.run("follow", published.Resource[:12], "-o", file)
	if got, _ := os.ReadFile(file); string(got) != "Corrected.\n" {
		t.Fatalf("the saved copy is %.40q", got)
	}

	editor.run("publish", "withdraw", "paper/probe:final.md", "--wait", "replicated")
	stranger.learnsByItself(func(f client.Followed) bool { return f.Withdrawn })
	stranger.refuses("withdrawn", "follow", published.Link)
	latecomer.refuses("no host serves", "follow", published.Link)
	if left, _ := filepath.Glob(filepath.Join(stranger.Home, "store", "following", "*", "*")); len(left) > 0 {
		t.Errorf("the follower keeps %v", left)
	}
	stranger.run("follow", "stop", published.Link)
	stranger.refuses("does not follow", "follow", "stop", published.Link)
}

func TestAHostThatMissedAWithdrawalDoesNotAnswer(t *testing.T) {
	slow.Test(t)
	hosts, people := network(t, 3, 2)
	editor, stranger := people[0], people[1]
	editor.run("space", "create", "paper")
	editor.put("paper:story.md", "Wrong.\n", client.Saved)
	link := editor.publish("paper:story.md").Link

	stop(hosts[0])
	editor.run("publish", "withdraw", "paper/@public:story.md")
	stop(editor, hosts[1], hosts[2])
	start(hosts[0])
	stranger.refuses("no host serves", "follow", link)

	start(editor, hosts[1], hosts[2])
	editor.put("paper:story.md", "Right.\n", client.Saved)
	editor.publish("paper:story.md")
	stranger.follows(link, "Right.\n")
	stop(hosts...)
	if o := stranger.try("follow", link); o.stdout != "Right.\n" || !strings.Contains(o.stderr, "No host confirmed") {
		t.Fatalf("offline, the follower gets %v", o)
	}
}

func TestPublishingNeedsAnAdminAFreeNameAndConsentToMetadata(t *testing.T) {
	_, people := network(t, 1, 2)
	editor, reporter := people[0], people[1]
	editor.run("space", "create", "paper")
	editor.grant(reporter, "paper", client.Write)
	editor.put("paper:a/story.md", "One.\n", client.Saved)
	editor.put("paper:b/story.md", "Two.\n", client.Saved)
	reporter.reads("paper:a/story.md", "One.\n")
	reporter.refuses("admin", "publish", "paper:a/story.md")

	one := editor.publish("paper:a/story.md")
	editor.refuses("--replace", "publish", "paper:b/story.md")
	if two := editor.publish("paper:b/story.md", "--replace"); two.Link != one.Link {
		t.Errorf("the replacement has another link")
	}
	reporter.follows(one.Link, "Two.\n")
	reporter.refuses("admin", "publish", "withdraw", "paper/@public:story.md")
	reporter.refuses("not a link", "follow", one.Link[:len(one.Link)-9])

	editor.put("paper:memo.docx", wordFile(t, "Ada Quill"), client.Saved)
	if o := editor.try("publish", "paper:memo.docx", "--keep-metadata"); o.code == 0 || !strings.Contains(o.stderr, "author: Ada Quill") {
		t.Fatalf("publishing a file that names its author: %v", o)
	}
	if all := ask[[]client.Publication](editor, "publish", "list"); len(all) != 1 {
		t.Fatalf("before consent, %+v is public", all)
	}
	if memo := editor.publish("paper:memo.docx", "--keep-metadata", "--yes"); memo.Link == "" || len(memo.Warnings) != 1 {
		t.Fatalf("with consent: %+v", memo)
	}
}

func wordFile(t *testing.T, author string) string {
	var file strings.Builder
	archive := zip.NewWriter(&file)
	for name, text := range map[string]string{"[Content_Types].xml": "<Types/>", "docProps/core.xml": "<core><dc:creator>" + author + "</dc:creator></core>"} {
		w, err := archive.Create(name)
		must(t, err)
		_, err = io.WriteString(w, text)
		must(t, err)
	}
	must(t, archive.Close())
	return file.String()
}

func TestTheGatewayServesPublicDocumentsAndNothingElse(t *testing.T) {
	hosts, people := network(t, 1, 1)
	host, editor := hosts[0], people[0]
	address, err := cluster.FreeAddress()
	must(t, err)
	stop(host)
	must(t, host.Start(t.Context(), "--gateway", address))
	get := func(path string) (*http.Response, string) {
		resp, err := http.Get("http://" + address + path)
		must(t, err)
		defer resp.Body.Close()
		body, err := io.ReadAll(resp.Body)
		must(t, err)
		return resp, string(body)
	}

	editor.run("space", "create", "paper")
	page := "<html><script>alert(1)</script>" + prose(1<<20)
	private := editor.put("paper:page.html", page, client.Replicated)
	public := editor.publish("paper:page.html")
	resp, body := get("/" + public.Resource) //nolint:bodyclose // get closes it
	if body != page || !strings.HasPrefix(resp.Header.Get("Content-Type"), "text/plain") {
		t.Fatalf("%s, %v, %.60q", resp.Status, resp.Header, body)
	}

	editor.run("publish", "withdraw", "paper:page.html", "--wait", "replicated")
	_, absent := get("/" + strings.Repeat("5a", 32)) //nolint:bodyclose // get closes it
	for _, path := range []string{"/" + public.Resource, "/" + private.Resource, "/", "/v1/status", "/metrics"} {
		if resp, body := get(path); resp.StatusCode != http.StatusNotFound || body != absent { //nolint:bodyclose // get closes it
			t.Errorf("%s: %s, %.60q", path, resp.Status, body)
		}
	}
}

func TestAWithdrawalIsPendingUntilMostHostsHaveIt(t *testing.T) {
	slow.Test(t)
	hosts, people := network(t, 3, 2)
	editor, stranger := people[0], people[1]
	editor.run("space", "create", "paper")
	withdrawals := map[string][]string{
		"withdrawn.md": {"publish", "withdraw", "paper:withdrawn.md"},
		"deleted.md":   {"rm", "paper:deleted.md"},
		"public.md":    {"rm", "paper/@public:public.md"},
		"moved.md":     {"mv", "paper/@public:moved.md", "paper:back.md"},
	}
	var links []string
	for name := range withdrawals {
		editor.put("paper:"+name, "Wrong.\n", client.Saved)
		links = append(links, editor.publish("paper:"+name).Link)
	}

	stop(hosts[1], hosts[2]) // one host is enough for "saved", and is no majority
	for _, command := range withdrawals {
		if o := editor.try(append(command, "--timeout", "1s")...); o.code != 3 || !strings.Contains(o.stderr, "may still serve") {
			t.Errorf("%v with one host of three: %v", command, o)
		}
	}
	if o := editor.try("publish", "withdraw", "paper:withdrawn.md", "--timeout", "1s"); o.code != 3 {
		t.Errorf("asking again: %v", o)
	}
	if pending := editor.status().Spaces[0].Pending; len(pending) != len(withdrawals) {
		t.Errorf("the status has %+v as pending", pending)
	}

	start(hosts[1], hosts[2])
	eventually(t, func() error {
		if pending := editor.status().Spaces[0].Pending; len(pending) > 0 {
			return fmt.Errorf("%+v are pending", pending)
		}
		return nil
	})
	for _, link := range links {
		stranger.refuses("no host serves", "follow", link)
	}
}
