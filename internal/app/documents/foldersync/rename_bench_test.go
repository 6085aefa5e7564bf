package foldersync_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

// BenchmarkRenamingManyFiles times the rename of a directory of 5,000 files, until every document has its new path.
func BenchmarkRenamingManyFiles(b *testing.B) {
	const count = 5000
	dir, ann := must(filepath.EvalSymlinks(b.TempDir())), testnet.Device(b, "Ann", testnet.Community(b, 1)...)
	for i := range count {
		name := filepath.Join(dir, "top0", fmt.Sprint(i/100), fmt.Sprint(i))
		if err := errors.Join(os.MkdirAll(filepath.Dir(name), 0o700), os.WriteFile(name, fmt.Append(nil, i%10), 0o600)); err != nil {
			b.Fatal(err)
		}
	}
	must(ann.CreateSpace(b.Context(), client.SpaceRequest{Name: "news"}))
	testnet.Eventually(b, "the folder to be added", func() error {
		_, err := ann.AddFolder(b.Context(), dir, "news")
		return err
	})
	awaitAllUnder := func(top string) {
		elsewhere := func(doc client.Document) bool { return !strings.HasPrefix(doc.Path, top+"/") }
		for deadline := time.Now().Add(10 * testnet.Patience); time.Now().Before(deadline); time.Sleep(250 * time.Millisecond) {
			if docs := must(ann.List(b.Context(), "news", client.ListOptions{})); len(docs) == count && !slices.ContainsFunc(docs, elsewhere) {
				return
			}
		}
		b.Fatalf("the documents are not all under %s", top)
	}
	awaitAllUnder("top0")
	for i := 0; b.Loop(); i++ {
		from, to := fmt.Sprint("top", i), fmt.Sprint("top", i+1)
		if err := os.Rename(filepath.Join(dir, from), filepath.Join(dir, to)); err != nil {
			b.Fatal(err)
		}
		awaitAllUnder(to)
	}
}
