package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"harborline/client"
)

func TestALongNameDoesNotStopAnExportOfHistory(t *testing.T) {
	_, people := network(t, 1, 1)
	p := people[0]
	p.run("space", "create", "tips")
	p.put("tips:1. "+strings.Repeat("minutes ", 28)+"of May", "minutes", client.Local)
	if done := ask[struct{ Versions int }](p, "export", "tips", filepath.Join(t.TempDir(), "out"), "--history"); done.Versions != 1 {
		t.Errorf("the export has %+v", done)
	}
}

func TestInitMakesNoIdentityWhoseSecretCannotBeShown(t *testing.T) {
	p := emptyHome(t, "new")
	unwritable, err := os.Open(os.DevNull)
	must(t, err)
	defer unwritable.Close()
	cmd := exec.CommandContext(t.Context(), binary(t), "--home", p.Home, "init", "--name", "Rita")
	if cmd.Stdout = unwritable; cmd.Run() == nil {
		t.Fatal("it succeeded")
	}
	p.refuses("no identity", "id")
}

func TestADayWithNoEndInJSONIsRefusedPlainly(t *testing.T) {
	if o := emptyHome(t, "new").try("grant", "me", "tips", "--level", "read", "--until", "9999-12-31"); o.code != 2 || !strings.Contains(o.stderr, "too far off") {
		t.Errorf("got %v", o)
	}
}
