// Package e2e tests Harborline as its users meet it: the real binary, with
// real processes, sockets and disks, on loopback.
package e2e

import (
	"context"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"

	"harborline/internal/ui/cluster"
)

var buildDir string

func TestMain(m *testing.M) {
	flag.Parse()
	// These tests mostly wait, so more of them than there are cores can run at once.
	if parallel := flag.Lookup("test.parallel").Value; parallel.(flag.Getter).Get().(int) < 4 {
		_ = parallel.Set(strconv.Itoa(4))
	}
	var err error
	if buildDir, err = os.MkdirTemp("", "harborline-e2e"); err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(buildDir) }()
	m.Run()
}

var build = sync.OnceValues(func() (string, error) {
	// Looking at the sources tells go test that a cached result ends when they change.
	for _, dir := range []string{"../cmd/harborline", "../client", "../internal", "../go.mod"} {
		if err := filepath.Walk(dir, func(_ string, _ fs.FileInfo, err error) error { return err }); err != nil {
			return "", err
		}
	}
	return cluster.Build(context.Background(), buildDir)
})

// binary returns the path of harborline, built from this tree.
func binary(t *testing.T) string {
	t.Helper()
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}
