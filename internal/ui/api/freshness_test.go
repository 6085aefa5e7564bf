package api_test

import (
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/ui/api"
	"harborline/tools/testnet"
)

// question is a request that reads something of a space.
type question struct{ method, target, body string }

// questionsAbout has one for each GET that takes a scope or lists all spaces, and for each POST that only reads.
func questionsAbout(t *testing.T, version string) []question {
	t.Helper()
	var described struct {
		Paths map[string]map[string]struct{ Parameters []struct{ Name string } }
	}
	if text, err := os.ReadFile("openapi.json"); err != nil || json.Unmarshal(text, &described) != nil {
		t.Fatal("the description cannot be read:", err)
	}
	all := []question{
		{"GET", "/v1/spaces", ""},
		{"GET", "/v1/inbox", ""},
		{"GET", "/v1/publications", ""},
		{"POST", "/v1/search", `{"query":"port"}`},
		{"POST", "/v1/typing/updates", `{"scope":"desk","path":"story"}`},
		{"POST", "/v1/past-readers", `{"scope":"desk:story","from":"2020-01-01T00:00:00Z","until":"2100-01-01T00:00:00Z"}`},
	}
	values := map[string]string{"scope": "desk", "space": "desk", "target": "desk:story", "path": "story", "version": version, "who": "me", "level": "read"}
	for path, methods := range described.Paths {
		query := url.Values{}
		for _, p := range methods["get"].Parameters {
			if value := values[p.Name]; value != "" {
				query.Set(p.Name, value)
			}
		}
		if strings.Contains(query.Encode(), "=desk") && !slices.Contains([]string{"/v1/events", "/v1/state", "/v1/blob"}, path) { // Those wait for other peers.
			all = append(all, question{"GET", path + "?" + query.Encode(), ""})
		}
	}
	return all
}

func TestEveryAnswerAboutASpaceSaysIfItMayBeOld(t *testing.T) {
	host := testnet.Community(t, 1)[0]
	ana := testnet.Device(t, "Ana", host)
	if _, err := ana.CreateSpace(t.Context(), client.SpaceRequest{Name: "desk", Hosts: []string{host.Self.Card}}); err != nil {
		t.Fatal(err)
	}
	questions := questionsAbout(t, ana.Write("desk:story", "The port paid.", client.Replicated).Version)
	public, err := ana.Publish(t.Context(), client.PublishRequest{Doc: testnet.Doc("desk:story")})
	if err != nil {
		t.Fatal(err)
	}
	follow := func() error {
		_, err := ana.Follow(t.Context(), public.Link)
		return err
	}
	testnet.Eventually(t, "the public copy", follow)
	questions = append(questions, question{"GET", "/v1/following/content?resource=" + public.Resource, ""})
	isMarked := func(q question) bool {
		answer := httptest.NewRecorder()
		api.Handler(ana.Running).ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), q.method, q.target, strings.NewReader(q.body)))
		return answer.Result().Header.Get(client.HeaderFreshness) != ""
	}
	ana.AwaitStatus("to mark no answer", func(client.Status) bool { return !slices.ContainsFunc(questions, isMarked) })
	if isMarked(question{"GET", "/v1/publications?space=misspelt", ""}) {
		t.Error("the refusal of a misspelt name is marked")
	}
	host.Stop()
	testnet.Eventually(t, "the kept copy", follow)
	testnet.Eventually(t, "every answer to be marked", func() error {
		if unmarked := slices.DeleteFunc(slices.Clone(questions), isMarked); len(unmarked) > 0 {
			return fmt.Errorf("these are not: %v", unmarked)
		}
		return nil
	})
}
