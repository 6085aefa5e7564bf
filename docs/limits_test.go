// Package docs holds the manual, and the tests that keep it in step with the code.
package docs

import (
	"errors"
	"go/ast"
	"go/constant"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"
)

var (
	constantName = regexp.MustCompile("`(\\w+)\\.(\\w+)`")
	units        = map[string]int64{
		"": 1, "bytes": 1, "digits": 1, "KiB": 1 << 10, "MiB": 1 << 20, "GiB": 1 << 30, "TiB": 1 << 40,
		"s": int64(time.Second), "minutes": int64(time.Minute), "days": int64(24 * time.Hour),
	}
)

func TestLimitsPageMatchesTheConstants(t *testing.T) {
	page, err := os.ReadFile("reference/limits.md")
	if err != nil {
		t.Fatal(err)
	}
	imports, checked := importer.ForCompiler(token.NewFileSet(), "gc", exportData), 0
	for line := range strings.Lines(string(page)) {
		cells := strings.Split(line, " | ")
		if len(cells) != 3 || cells[1] == "Value" {
			continue
		}
		values, names := strings.Split(cells[1], "; "), constantName.FindAllStringSubmatch(cells[2], -1)
		if len(values) != len(names) {
			t.Errorf("each value needs one constant: %s", line)
			continue
		}
		for i, name := range names {
			number, unit, _ := strings.Cut(strings.ReplaceAll(values[i], ",", ""), " ")
			stated, err := strconv.ParseInt(number, 10, 64)
			if actual := limit(t, imports, name[1], name[2]); err != nil || stated*units[unit] != actual {
				t.Errorf("docs/reference/limits.md says %s for %s, which is %d", values[i], name[0], actual)
			}
			checked++
		}
	}
	if checked == 0 {
		t.Error("found no limits on the page")
	}
}

// exportData asks the go command for a compiled package, since a test that is built with -trimpath cannot find one itself.
func exportData(path string) (io.ReadCloser, error) {
	if strings.HasPrefix(path, "harborline/") {
		return nil, errors.ErrUnsupported // a limit is stated in its own file
	}
	file, err := exec.Command("go", "list", "-export", "-f", "{{.Export}}", path).Output()
	if err != nil {
		return nil, err
	}
	return os.Open(strings.TrimSpace(string(file)))
}

// limit evaluates a constant of a package's limits.go, exported or not.
func limit(t *testing.T, imports types.Importer, pkg, name string) int64 {
	t.Helper()
	if pkg == "client" { // whose constants are those of package schema
		pkg = "schema"
	}
	var dirs []string
	for _, pattern := range []string{"../", "../internal/", "../internal/*/", "../internal/*/*/"} {
		found, _ := filepath.Glob(pattern + pkg + "/limits.go")
		dirs = append(dirs, found...)
	}
	if len(dirs) != 1 {
		t.Fatalf("%d packages called %s have a limits.go", len(dirs), pkg)
	}
	dir := filepath.Dir(dirs[0])
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, filepath.Join(dir, "limits.go"), nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	// The file is checked alone, so whatever refers to the rest of its package is an error to pass over.
	config := types.Config{Importer: imports, Error: func(error) {}}
	checked, _ := config.Check(pkg, files, []*ast.File{file}, nil)
	if c, ok := checked.Scope().Lookup(name).(*types.Const); ok {
		if value, exact := constant.Int64Val(c.Val()); exact {
			return value
		}
	}
	t.Fatalf("%s/limits.go has no integer constant %s", pkg, name)
	return 0
}
