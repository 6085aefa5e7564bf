package docs

import (
	"encoding/json"
	"os"
	"regexp"
	"testing"
)

func TestAPIPageListsEveryPathAndNoOther(t *testing.T) {
	description, err := os.ReadFile("../internal/ui/api/openapi.json")
	if err != nil {
		t.Fatal(err)
	}
	var api struct {
		Paths map[string]any `json:"paths"`
	}
	if err := json.Unmarshal(description, &api); err != nil {
		t.Fatal(err)
	}
	page, err := os.ReadFile("reference/api.md")
	if err != nil {
		t.Fatal(err)
	}
	listed := map[string]bool{}
	for _, match := range regexp.MustCompile("[` ](/[a-z0-9/.-]+)`").FindAllStringSubmatch(string(page), -1) {
		listed[match[1]] = true
		if api.Paths[match[1]] == nil {
			t.Errorf("the page lists %s, which the API does not have", match[1])
		}
	}
	for path := range api.Paths {
		if !listed[path] {
			t.Errorf("the page lacks %s", path)
		}
	}
}
