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

	"harborline/internal/app/local/home"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/internal/sync/store"
)

var (
	dir       = flag.String("home", "", "the home of a device that may write to the space, with no passphrase")
	space     = flag.String("space", "", "the space's ID")
	versions  = flag.Int("versions", 1_000_000, "how many versions to write")
	documents = flag.Int("documents", 1000, "how many documents take turns to get one")
	spell     = flag.Int("spell", 1, "a document gets so many at a time, of which all but the last are thinned. The space must then have no host yet")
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
			var saves []item.ID
			for i := range *versions / *writers {
				write := &next[i / *spell % len(next)]
				entry, err := v.Put(ctx, root, *write, strings.NewReader(fmt.Sprintf("%08d", i)))
				if err = errors.Join(err, node.Throttle(ctx)); err != nil {
					return err
				}
				*write = vault.Write{Resource: entry.Resource, Bulk: true}
				if (i+1)%*spell > 0 {
					saves = append(saves, entry.Version)
				} else if len(saves) > 0 {
					if err := thin(node, device, entry, saves); err != nil {
						return err
					}
					saves = nil
				}
			}
			return nil
		})
	}
	return writing.Wait()
}

// thin signs the order that retention would, once another peer had the last save. No two saves share a blob, so nothing is salvaged.
func thin(node *replicate.Node, device *identity.Device, last vault.Entry, saves []item.ID) error {
	in := last.Scope
	order, err := node.Eraser.Outline(in.Space, last.Resource, saves)
	if err != nil {
		return err
	}
	head, err := node.Reader.Item(in.Space, last.Version)
	if err != nil {
		return err
	}
	stamp, err := node.Stamp(in.Space, in.ID, authority.Admin)
	if err != nil {
		return err
	}
	order.Extent, order.Nonce = item.Thinned, head.Nonce
	it, err := item.Sign(device, item.Body{Stamp: stamp, Kind: item.Erasure, Sealed: order.Encode()})
	if err != nil {
		return err
	}
	return node.Publish(it, nil, false)
}
