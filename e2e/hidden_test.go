package e2e

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/slow"
)

// randomPart matches what differs between the names of any two homes' files.
var randomPart = regexp.MustCompile(`[0-9a-f]{8,}|[A-Z2-7]{26}`)

// listing is what someone without the passphrase sees of a stopped peer's home: each file's size, and whether it changed after a time.
func (p *peer) listing(since time.Time) map[string]string {
	seen := map[string]string{}
	must(p.t, fs.WalkDir(os.DirFS(p.Home), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || strings.HasPrefix(name, "serve.") { // those are the test's own
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		size := info.Size()
		if entry.IsDir() {
			size = 0
		}
		name = randomPart.ReplaceAllString(name, "*")
		// The list of community peers is written when they change, whatever this peer does.
		changed := info.ModTime().After(since) && name != "store/mesh/directory"
		seen[name] += fmt.Sprintf("%d bytes, changed: %t;", size, changed)
		return nil
	}))
	return seen
}

func TestSealedHomesDoNotShowHowManySourcesTheyHave(t *testing.T) {
	slow.Test(t)
	hosts, _ := network(t, 1, 0)
	words := passphraseFile(t)
	// tick returns a time that is before all later changes to files and after all earlier ones, however coarse the clock.
	tick := func() time.Time {
		stamp := func() time.Time {
			file := filepath.Join(t.TempDir(), "clock")
			must(t, os.WriteFile(file, nil, 0o600))
			info, err := os.Stat(file)
			must(t, err)
			return info.ModTime()
		}
		now := stamp()
		for !stamp().After(now) {
			time.Sleep(time.Millisecond)
		}
		return now
	}
	type look struct{ sinceStart, sinceSources map[string]string }
	var looks []look
	for _, sources := range []int{0, 3} {
		reporter := emptyHome(t, "reporter")
		reporter.run("init", "--name", "rita", "--passphrase-file", words)
		reporter.serve("--passphrase-file", words, "--peer", hosts[0].Card, "--listen", "off")
		eventually(t, func() error {
			if !reporter.status().Attached {
				return fs.ErrNotExist
			}
			return nil
		})
		stop(reporter)
		start := tick()
		reporter.serve("--passphrase-file", words)
		for i := range sources {
			space, source := fmt.Sprint("tips", i), emptyHome(t, "source")
			link := ask[client.Invitation](reporter, "source", "invite", "--yes", space).Link
			tip, text := filepath.Join(t.TempDir(), "tip"), prose(100_000*(i+1))
			must(t, os.WriteFile(tip, []byte(text), 0o600))
			source.run("source", "join", link, "--direct", "--keep", "--send", tip, patiently)
			reporter.reads(space+":tip", text)
			reporter.run("contact", "add", "source of "+space, source.serve().Card)
			stop(source)
		}
		lastTip := tick()
		stop(reporter)
		looks = append(looks, look{reporter.listing(start), reporter.listing(lastTip)})
	}
	// No file shows the sources by its size, by having changed while they wrote, or by not having changed since.
	for _, pair := range [][2]map[string]string{{looks[0].sinceStart, looks[1].sinceStart}, {looks[0].sinceSources, looks[1].sinceSources}} {
		both := maps.Clone(pair[0])
		maps.Copy(both, pair[1])
		for _, name := range slices.Sorted(maps.Keys(both)) {
			if pair[0][name] != pair[1][name] {
				t.Errorf("%s has %q with no source, and %q with three", name, pair[0][name], pair[1][name])
			}
		}
	}
}

func TestAliasesSurviveEveryChangeOfPassphrase(t *testing.T) {
	slow.Test(t)
	hosts, reporter, source, _ := withSource(t)
	stop(append(hosts, source)...) // so that nothing can be fetched again
	first, second := passphraseFile(t), savedOnWindows(t, "other plain words")
	reporter.run("device", "passphrase", "--new-file", first)
	reporter.reads("tips:tip", "a tip")
	reporter.put("tips:note", "under the first", client.Local)
	reporter.run("device", "passphrase", "--passphrase-file", first, "--new-file", second)
	kill(reporter)
	reporter.serve("--passphrase-file", second).reads("tips:note", "under the first")
	reporter.put("tips:note", "under the second", client.Local)
	kill(reporter)
	reporter.run("device", "passphrase", "--remove", "--passphrase-file", second)
	start(reporter)
	reporter.reads("tips:note", "under the second")
	reporter.reads("tips:tip", "a tip")
}
