// Package growth_test checks that work grows in proportion to its input. It builds itself again with a counter on every statement of some packages,
// and runs a job at two sizes. So it sees a loop that allocates nothing and calls nothing, and no machine's speed matters.
package growth_test

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/sync/item"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

var size = flag.Int("size", 0, "how many versions the counted build erases")

const counted = "harborline/internal/app/documents/erasing,harborline/internal/content/vault,harborline/internal/sync/history,harborline/internal/sync/digest"

// statementCounts runs a test of the counted build, and returns how often each block of statements ran.
func statementCounts(t *testing.T, binary, test string, size int) map[string]int {
	profile := filepath.Join(t.TempDir(), "counts")
	if out, err := exec.CommandContext(t.Context(), binary, "-test.run", test, "-test.coverprofile", profile, "-size", strconv.Itoa(size)).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	counts := map[string]int{}
	for line := range strings.Lines(string(must(os.ReadFile(profile))(t))) {
		if fields := strings.Fields(line); len(fields) == 3 {
			counts[fields[0]] += must(strconv.Atoi(fields[2]))(t)
		}
	}
	return counts
}

func TestErasingGrowsInProportionToTheHistory(t *testing.T) {
	slow.Test(t)
	binary := filepath.Join(t.TempDir(), "counted.exe")
	if out, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-race=false", "-covermode=count", "-coverpkg", counted, "-o", binary).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	for name, how := range erasures {
		small, large := how.versions/4, how.versions // A loop over all pairs then runs sixteen times as often.
		before, after := statementCounts(t, binary, "TestErasing$/"+name, small), statementCounts(t, binary, "TestErasing$/"+name, large)
		most := 0
		for block, count := range after {
			if most = max(most, count); count > how.mostForEach*large && count > 10*before[block] {
				t.Errorf("%s: %s ran %d times for %d versions, and %d times for %d", name, block, before[block], small, count, large)
			}
		}
		if most < large {
			t.Errorf("%s: nothing was counted", name)
		}
	}
}

// erasures are the ways of erasing. A statement that runs at most mostForEach times for each version may grow as it likes.
var erasures = map[string]struct {
	byWriter, named       bool
	versions, mostForEach int
}{
	"admin":    {versions: 2400, mostForEach: 300},
	"writer":   {versions: 2400, mostForEach: 300, byWriter: true},
	"versions": {versions: 2400, mostForEach: 300, named: true},
	"orders":   {versions: 3 * item.MaxTargets, mostForEach: 30, byWriter: true}, // A host recalls these from its archive.
}

func TestErasing(t *testing.T) {
	if *size == 0 {
		t.Skip("it is run by the test of its growth")
	}
	for name, how := range erasures {
		testnet.RunVirtual(t, name, func(t *testing.T) {
			host := testnet.Community(t, 1)[0]
			eraser := testnet.Device(t, "ana", host)
			space := must(eraser.CreateSpace(t.Context(), client.SpaceRequest{Name: "logs", Hosts: []string{host.Self.Card}}))(t).Space
			if how.byWriter {
				owner := eraser
				eraser = testnet.Device(t, "ben", host)
				must(eraser.AddContact(t.Context(), "ana", owner.Self.Card))(t)
				owner.Share(eraser, space, client.Write)
			}
			lines := func(yield func(client.File, error) bool) {
				for i := 0; i < *size && yield(client.File{Path: "log", Size: 8, Content: strings.NewReader(fmt.Sprintf("%08d", i))}, nil); i++ {
				}
			}
			must(eraser.Import(t.Context(), space, lines, client.WriteOptions{Wait: client.Replicated, BringBack: true}))(t)
			req := client.EraseRequest{Doc: client.Doc{Scope: space, Path: "log"}}
			if how.named {
				for _, v := range must(eraser.Log(t.Context(), req.Doc))(t)[1:] {
					req.Version, req.Also = v.Version, append(req.Also, v.Version)
				}
			}
			if erased := must(eraser.Erase(t.Context(), req))(t); erased.Versions < *size-1 {
				t.Fatalf("%d versions were erased", erased.Versions)
			}
		})
	}
}

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}
