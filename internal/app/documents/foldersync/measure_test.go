package foldersync_test

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"harborline/client"
)

var renameFiles = flag.Int("rename-files", 0, "how many files TestMeasureARename renames")

// It measures, and runs only when asked: go test ./internal/app/documents/foldersync -run MeasureARename -v -rename-files 200000
func TestMeasureARename(t *testing.T) {
	if *renameFiles == 0 {
		t.Skip("no -rename-files")
	}
	_, ann, bob := pair(t, files{})
	rest := func(d *desk, top string) {
		for ; ; time.Sleep(100 * time.Millisecond) {
			entries := must(os.ReadDir(d.dir))
			if f := d.status(); f.State == client.FolderInSync && f.Files == *renameFiles && len(entries) == 2 && entries[1].Name() == top {
				return
			}
		}
	}
	for i := range *renameFiles {
		ann.save(files{fmt.Sprintf("top/%d/%d/%d.txt", i/5000, i/50, i): strings.Repeat(fmt.Sprintf("%09d\n", i), 100)})
	}
	rest(ann, "top")
	rest(bob, "top")
	before, start := ann.resources(), time.Now()
	ann.rename("top", "renamed")
	ann.awaitState(client.FolderSyncing)
	rest(ann, "renamed")
	t.Logf("sent after %v", time.Since(start))
	rest(bob, "renamed")
	t.Logf("in place on another device after %v", time.Since(start))
	for name, resource := range ann.resources() {
		if before["top"+strings.TrimPrefix(name, "renamed")] != resource {
			t.Fatalf("%s lost its history", name)
		}
	}
}
