package e2e

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"harborline/internal/ui/cluster"
	"harborline/tools/slow"
)

// TestScripts runs the sessions in testdata, which pin what users and their scripts see.
func TestScripts(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	harborline := binary(t)
	testscript.Run(t, testscript.Params{
		Dir: "testdata",
		Setup: func(env *testscript.Env) error {
			env.Setenv("PATH", filepath.Dir(harborline)+string(os.PathListSeparator)+env.Getenv("PATH"))
			env.Setenv("HARBORLINE_HOME", filepath.Join(env.WorkDir, "home"))
			env.Setenv("ESC", "\x1b")
			env.Setenv("RLO", "\u202e")
			env.Defer(func() {
				_ = exec.Command(harborline, "cluster", "down", "--dir", filepath.Join(env.WorkDir, "net")).Run()
			})
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			// exit CODE ARGS... runs harborline and expects that exit code.
			"exit": func(ts *testscript.TestScript, _ bool, args []string) {
				if err := ts.Exec(harborline, args[1:]...); err == nil || err.Error() != "exit status "+args[0] {
					ts.Fatalf("got %v, want exit status %s", err, args[0])
				}
			},
			// until ARGS... runs harborline until it succeeds.
			"until": func(ts *testscript.TestScript, _ bool, args []string) {
				ctx, cancel := context.WithTimeout(context.Background(), patience)
				defer cancel()
				ts.Check(cluster.Poll(ctx, func() error { return ts.Exec(harborline, args...) }))
			},
			// fields NAME... expects stdout to be a JSON object, or a list that starts with one, and copies its fields to $json_NAME.
			"fields": func(ts *testscript.TestScript, _ bool, args []string) {
				var value any
				ts.Check(json.Unmarshal([]byte(ts.ReadFile("stdout")), &value))
				if list, ok := value.([]any); ok && len(list) > 0 {
					value = list[0]
				}
				object, _ := value.(map[string]any)
				for _, name := range args {
					if object[name] == nil {
						ts.Fatalf("no field %q", name)
					}
					if text, ok := object[name].(string); ok {
						ts.Setenv("json_"+name, text)
					}
				}
			},
		},
	})
}
