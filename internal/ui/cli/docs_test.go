package cli

import (
	"os"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

func TestReferenceListsEveryCommand(t *testing.T) {
	page, err := os.ReadFile("../../../docs/reference/cli.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, command := range kong.Must(new(commands)).Model.Leaves(true) {
		if !strings.Contains(string(page), "`"+command.Path()) {
			t.Errorf("docs/reference/cli.md lacks `%s`", command.Path())
		}
	}
}
