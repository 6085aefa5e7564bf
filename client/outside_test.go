package client_test

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"harborline/internal/peer"
	"harborline/internal/ui/api"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// The module has no go.sum, no proxy and an empty module cache, so the build fails if the client needs any other module.
func TestAModuleOutsideTheCheckoutUsesTheClientWithOnlyTheStandardLibrary(t *testing.T) {
	module, home := t.TempDir(), t.TempDir()
	if err := os.CopyFS(module, os.DirFS("testdata/outside")); err != nil {
		t.Fatal(err)
	}
	run := func(args ...string) string {
		cmd := exec.CommandContext(t.Context(), "go", args...)
		cmd.Dir, cmd.Env = module, append(os.Environ(), "GOPROXY=off", "GOFLAGS=", "GOWORK=off", "GOMODCACHE="+t.TempDir())
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("go %s: %v\n%s", strings.Join(args, " "), err, out)
		}
		return string(out)
	}
	run("mod", "init", "example.invalid/outside")
	run("mod", "edit", "-require=harborline@v0.0.0", fmt.Sprint("-replace=harborline=", must(filepath.Abs(".."))))

	must(peer.Init(home, peer.InitOptions{NoSync: true}))
	p := must(peer.Start(t.Context(), peer.Config{Home: home, Listen: peer.Off}))
	defer p.Close()
	defer must(api.Serve(p)).Close()
	if got := run("run", ".", home); got != "first words, true" {
		t.Errorf("the program printed %q", got)
	}
}

func TestTheClientHasEveryNameOfPackageSchema(t *testing.T) {
	exported := func(dir string) map[string]bool {
		names := map[string]bool{}
		for _, path := range must(filepath.Glob(filepath.Join(dir, "*.go"))) {
			if strings.HasSuffix(path, "_test.go") {
				continue
			}
			ast.Inspect(must(parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)), func(n ast.Node) bool {
				switch n := n.(type) {
				case *ast.FuncDecl:
					names[n.Name.Name] = names[n.Name.Name] || n.Recv == nil
					return false
				case *ast.TypeSpec:
					names[n.Name.Name] = true
				case *ast.ValueSpec:
					for _, name := range n.Names {
						names[name.Name] = true
					}
				}
				return true
			})
		}
		return names
	}
	has := exported(".")
	for name, top := range exported("../schema") {
		if top && ast.IsExported(name) && !has[name] {
			t.Errorf("package client has no alias of schema.%s", name)
		}
	}
}
