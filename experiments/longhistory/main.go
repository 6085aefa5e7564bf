// Command longhistory gives a space a long history, by writing straight into the store of a device that is stopped.
// Moving that store into the home of one of the space's hosts or readers then shows how they start with it.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"harborline/internal/app/home"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/internal/sync/replicate"
	"harborline/internal/sync/store"
)

var (
	dir       = flag.String("home", "", "the home of a device that may write to the space, with no passphrase")
	space     = flag.String("space", "", "the space's ID")
	versions  = flag.Int("versions", 1_000_000, "how many versions to write")
	documents = flag.Int("documents", 1000, "how many documents take turns to get one")
	writers   = flag.Int("writers", 4, "how many are signed at once")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() (err error) {
	id, err := authority.ParseSpaceID(*space)
	if err != nil {
		return err
	}
	key, err := os.ReadFile(filepath.Join(*dir, home.DeviceFile))
	if err != nil {
		return err
	}
	device, err := identity.ParseDevice(key)
	if err != nil {
		return err
	}
	disk, err := store.Open(store.OS, peer.StoreDir(*dir))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, disk.Close()) }()
	node, err := replicate.Open(replicate.Config{Device: device, Store: disk})
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(context.Background())
	var running, writing errgroup.Group
	running.Go(func() error { node.Run(ctx); return nil })
	defer func() { stop(); _ = running.Wait() }()

	v, root := vault.New(vault.Config{Device: device, Node: node}), vault.Scope{Space: id, ID: id.Root()}
	for w := range *writers {
		writing.Go(func() error {
			next := make([]vault.Write, *documents / *writers)
			for i := range next {
				next[i] = vault.Write{Path: fmt.Sprintf("d/%d-%d", w, i), New: true, Bulk: true}
			}
			for i := range *versions / *writers {
				write := &next[i%len(next)]
				entry, err := v.Put(ctx, root, *write, strings.NewReader(fmt.Sprintf("%08d", i)))
				if err = errors.Join(err, node.Throttle(ctx)); err != nil {
					return err
				}
				*write = vault.Write{Resource: entry.Resource, Bulk: true}
			}
			return nil
		})
	}
	return writing.Wait()
}
