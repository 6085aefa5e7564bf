package search_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

func must[T any](value T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

var local = client.WriteOptions{Wait: client.Local}

// alone is a person with a space called desk, and no network.
func alone(t testing.TB) *testnet.Peer {
	p := testnet.Device(t, "Editor")
	must(p.CreateSpace(t.Context(), client.SpaceRequest{Name: "desk", NoHosts: true}))(t)
	return p
}

func ask(t testing.TB, p *testnet.Peer, req client.SearchRequest) client.SearchResult {
	t.Helper()
	req.Wait = client.Duration(time.Minute)
	return must(p.Search(t.Context(), req))(t)
}

// finds checks the hits of a query, written as PATH=SNIPPET with bars between them.
func finds(t *testing.T, p *testnet.Peer, query, want string) error {
	t.Helper()
	var hits []string
	found := ask(t, p, client.SearchRequest{Query: query})
	for _, hit := range found.Hits {
		text := hit.Path + "="
		for _, span := range hit.Snippet {
			if span.Match {
				span.Text = "[" + span.Text + "]"
			}
			text += span.Text
		}
		hits = append(hits, text)
	}
	if got := strings.Join(hits, "|"); got != want || found.Total != len(hits) {
		return fmt.Errorf("%q found %d: %q, want %q", query, found.Total, got, want)
	}
	return nil
}

func expect(t *testing.T, p *testnet.Peer, query, want string) {
	t.Helper()
	if err := finds(t, p, query, want); err != nil {
		t.Error(err)
	}
}

func TestSearchFollowsEveryChangeAndSaysWhatItSkipped(t *testing.T) {
	t.Parallel()
	p, ctx := alone(t), t.Context()
	p.Write("desk:a.md", "The CAFÉ by the\n**harbor** didn’t open.", client.Local)
	p.Write("desk:Harbor.jpg", "\xff\xd8\xff\xe0", client.Local)
	p.Write("desk:wide.txt", "\xff\xfeA\x01\xf3\x00d\x00z\x01", client.Local)
	p.Write("desk:cut.zip", "PK\x03\x04", client.Local)
	p.Write("desk:gone.md", "harbor", client.Local)
	must(p.Remove(ctx, testnet.Doc("desk:gone.md"), local))(t)

	expect(t, p, "harbor", "Harbor.jpg=|a.md=The CAFÉ by the [harbor] didn’t open.")
	expect(t, p, `cafe “the harbor didn't”`, "a.md=The [CAFÉ] by [the harbor didn’t] open.")
	expect(t, p, "lodz wide", "wide.txt=[Łódź]")
	expect(t, p, ` "" `, "")
	skipped := ask(t, p, client.SearchRequest{Skipped: true})
	if !maps.Equal(skipped.Skipped, map[client.SkipReason]int{client.SkippedNoText: 1, client.SkippedDamaged: 1}) || skipped.Total != 2 || skipped.Documents != 4 {
		t.Errorf("it skipped %+v", skipped)
	}

	p.Write("desk:a.md", "Rewritten.", client.Local)
	expect(t, p, "cafe", "")
	must(p.Move(ctx, testnet.Doc("desk:a.md"), testnet.Doc("desk:b.md"), local))(t)
	expect(t, p, "rewritten", "b.md=[Rewritten].")
	must(p.Remove(ctx, testnet.Doc("desk:b.md"), local))(t)
	expect(t, p, "rewritten", "")
	must(p.Erase(ctx, client.EraseRequest{Doc: testnet.Doc("desk:wide.txt")}))(t)
	expect(t, p, "lodz", "")
}

func TestPagesHaveEachMatchOnceThoughWritesComeBetweenThem(t *testing.T) {
	t.Parallel()
	p, seen := alone(t), map[string]int{}
	must(p.CreateSpace(t.Context(), client.SpaceRequest{Name: "other", NoHosts: true}))(t)
	p.Write("other:elsewhere", "tide", client.Local)
	for i := range 7 {
		p.Write(fmt.Sprint("desk:", i), "tide", client.Local)
	}
	for req := (client.SearchRequest{Query: "tide", Scope: "desk", Limit: 3}); ; {
		page := ask(t, p, req)
		for _, hit := range page.Hits {
			seen[hit.Path]++
		}
		if req.After = page.Next; page.Next == "" {
			break
		}
		p.Write("desk:new"+page.Next, "tide", client.Local)
	}
	if !maps.Equal(seen, map[string]int{"0": 1, "1": 1, "2": 1, "3": 1, "4": 1, "5": 1, "6": 1}) {
		t.Errorf("the pages had %v", seen)
	}
	for _, bad := range []client.SearchRequest{{Query: "a", After: "x"}, {Query: "a", Limit: -1}, {Query: strings.Repeat("a ", 100)}, {Query: "a", Scope: "nowhere"}} {
		if _, err := p.Search(t.Context(), bad); err == nil {
			t.Errorf("%+v was answered", bad)
		}
	}
}

func TestAReaderFindsNothingOnceRemovedAndNoWordReachesTheDisk(t *testing.T) {
	t.Parallel()
	host := testnet.Community(t, 1)[0]
	owner, reader := testnet.Device(t, "Editor", host), testnet.Device(t, "Reporter", host)
	must(owner.CreateSpace(t.Context(), client.SpaceRequest{Name: "desk"}))(t)
	owner.Write("desk:a.md", "whistleblower", client.Saved)
	granted := owner.Share(reader, "desk", client.Read)
	reader.AwaitText("desk:a.md", "whistleblower")
	testnet.Eventually(t, "the first text", func() error { return finds(t, reader, "whistle", "a.md=[whistleblower]") })
	owner.Write("desk:a.md", "A whistleblower", client.Saved)
	testnet.Eventually(t, "the second", func() error { return finds(t, reader, "whistle", "a.md=A [whistleblower]") })

	awaitStored(t, reader, "whistle", true)
	_ = filepath.WalkDir(reader.Config.Home, func(path string, _ fs.DirEntry, _ error) error { // Files may come and go.
		if content, _ := os.ReadFile(path); bytes.Contains(content, []byte("whistle")) {
			t.Errorf("%s has the word", path)
		}
		return nil
	})

	must(owner.Revoke(t.Context(), client.RevokeRequest{Grant: granted.Grant}))(t)
	testnet.Eventually(t, "the removal", func() error {
		if _, err := reader.Stat(t.Context(), testnet.Doc("desk:a.md")); err == nil {
			return fmt.Errorf("it can still be read")
		}
		return nil
	})
	awaitStored(t, reader, "whistle", false)
	expect(t, reader, "whistle", "")

	host.Stop()
	reader.Stop()
	testnet.Eventually(t, "an answer with its date", func() error {
		if found := ask(t, owner, client.SearchRequest{Query: "whistle"}); found.Total != 1 || found.Freshness == nil {
			return fmt.Errorf("it found %+v", found)
		}
		return nil
	})
}

func TestALightDeviceFetchesNothingToSearchAndSaysSo(t *testing.T) {
	t.Parallel()
	host := testnet.Community(t, 1)[0]
	owner, reader := testnet.Device(t, "Editor", host), testnet.Device(t, "Reporter", host)
	must(owner.CreateSpace(t.Context(), client.SpaceRequest{Name: "desk"}))(t)
	for i := range 12 {
		owner.Write(fmt.Sprint("desk:", i), fmt.Sprint("file", i, "x ")+incompressible(600_000), client.Replicated)
	}
	must(reader.SetSettings(t.Context(), client.Settings{FollowStrangers: true, Budget: 2_000_000}))(t)
	owner.Share(reader, "desk", client.Read)
	testnet.Eventually(t, "the first file to be online only", func() error {
		found := ask(t, reader, client.SearchRequest{Query: "file0x"})
		if doc, _ := reader.Stat(t.Context(), testnet.Doc("desk:0")); found.Documents != 12 || found.Total != 0 || found.Skipped[client.SkippedOnlineOnly] < 8 || !doc.OnlineOnly {
			return fmt.Errorf("it found %+v", found)
		}
		return nil
	})
	must(reader.Pin(t.Context(), testnet.Doc("desk:0"), true))(t)
	testnet.Eventually(t, "the pinned file to be searched", func() error {
		if found := ask(t, reader, client.SearchRequest{Query: "file0x"}); found.Total != 1 {
			return fmt.Errorf("it found %+v", found)
		}
		return nil
	})
}

// incompressible makes up a text of signs, which has no words.
func incompressible(size int) string {
	const signs = "!#$%&()+,-./:;=?@^{|}"
	text := make([]byte, size)
	for i := range text {
		text[i] = signs[rand.N(len(signs))]
	}
	return string(text)
}

func TestAHitNamesTheVersionThatWasSearched(t *testing.T) {
	slow.Test(t)
	p, without, done := alone(t), map[string]bool{}, make(chan error, 1)
	go func() {
		var err error
		for i := 0; i < 600 && err == nil; i++ {
			var written client.Written
			written, err = p.Put(t.Context(), testnet.Doc("desk:story.md"), strings.NewReader([]string{"From a clerk.", "From Petrov."}[i%2]), local)
			without[written.Version] = i%2 == 0
		}
		done <- err
	}()
	var hits []client.Hit
	for isLast := false; !isLast; {
		isLast = len(done) > 0
		hits = append(hits, ask(t, p, client.SearchRequest{Query: "Petrov"}).Hits...)
	}
	if err := <-done; err != nil || len(hits) == 0 {
		t.Fatalf("%d hits: %v", len(hits), err)
	}
	for _, hit := range hits {
		if without[hit.Version] {
			t.Fatalf("a hit names a version that lacks the word: %+v", hit)
		}
	}
}
