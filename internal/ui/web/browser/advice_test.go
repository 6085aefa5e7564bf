//go:build browser

package browser

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"harborline/tools/testnet"
)

// hints returns the text of every hint that the layers below the app can give.
func hints(t *testing.T) (all []string) {
	for _, layer := range []string{"../../../app", "../../../peer", "../../launcher"} {
		if err := filepath.WalkDir(layer, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
				return err
			}
			ast.Inspect(must(parser.ParseFile(token.NewFileSet(), path, nil, 0))(t), func(node ast.Node) bool {
				if call, ok := node.(*ast.CallExpr); ok && len(call.Args) > 0 {
					method, _ := call.Fun.(*ast.SelectorExpr)
					if text, ok := call.Args[0].(*ast.BasicLit); ok && method != nil && method.Sel.Name == "WithHint" {
						all = append(all, must(strconv.Unquote(text.Value))(t))
					}
				}
				return true
			})
			return nil
		}); err != nil {
			t.Fatal(err)
		}
	}
	return all
}

func TestNoHintReachesAPageAsCommandLineAdviceOrAFragment(t *testing.T) {
	t.Parallel()
	b, all := open(t, testnet.Device(t, "Reporter")), hints(t)
	unfit := regexp.MustCompile(`“harborline |(^|\s)--?(\s|[a-z])|\b(FILE|CARD|SCOPE|WHO|DIR|PORT)\b|(?i)\brun this|terminal|^(which|then|and|or)\b`)
	shown := must(evaluate[[]string](b, `async all => { const {explain} = await import('/words.js'); return all.map(hint => explain({hint})) }`, all))(t)
	if len(shown) < 100 {
		t.Errorf("only %d hints were found", len(shown))
	}
	for i, text := range shown {
		if unfit.MatchString(text) {
			t.Errorf("%q is shown as %q", all[i], text)
		}
	}
}
