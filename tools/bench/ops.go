package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"time"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/internal/ui/cluster"
)

// repeats is how often a quick operation is timed. The median is reported.
const repeats = 9

// opsRun times operations on one device, whose writes are saved on three hosts.
type opsRun struct {
	run
	part   *Part
	device *cluster.Peer
	ways   []way
}

func (r run) ops(ctx context.Context, part *Part) error {
	c, err := r.cluster(ctx, "ops", 1)
	if err != nil {
		return err
	}
	defer c.Close()
	device := c.Devices[0]
	x := opsRun{r, part, device, waysInto(r.Binary, device.Home, device.Client)}
	for _, name := range []string{"small", "many", "long", "large"} {
		if _, err := device.Client.CreateSpace(ctx, client.SpaceRequest{Name: name}); err != nil {
			return err
		}
	}
	for _, step := range []func(context.Context) error{x.small, x.manyDocuments, x.longHistory, x.large} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

// time runs n operations through each way in turn, and numbers them all from 0.
func (x opsRun) time(ctx context.Context, name string, n int, op func(i int) operation) error {
	x.step("ops: " + name)
	for w, way := range x.ways {
		times := make([]time.Duration, n)
		for i := range times {
			next, start := op(w*n+i), time.Now()
			check, err := way.do(ctx, next)
			if times[i] = time.Since(start); err == nil && check != nil {
				err = check()
			}
			if err != nil {
				return fmt.Errorf("%s, %s: %w", name, way.name, err)
			}
		}
		x.part.add(name+", "+way.name, summarise(times).P50, "ms")
	}
	return nil
}

func always(op operation) func(int) operation { return func(int) operation { return op } }

// transfer puts a file as new documents, and gets each back.
func (x opsRun) transfer(ctx context.Context, name, scope string, size int64, n int) error {
	f, err := os.Create(filepath.Join(x.Dir, "ops", "file"))
	if err != nil {
		return err
	}
	sum := crc32.NewIEEE()
	_, err = io.Copy(io.MultiWriter(f, sum), newSource(x.Seed, name, 0).reader(size))
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	doc := func(i int) client.Doc { return client.Doc{Scope: scope, Path: fmt.Sprintf("new/%d-%d", size, i)} }
	if err := x.time(ctx, "put "+name, n, func(i int) operation { return putOp(doc(i), f.Name()) }); err != nil {
		return err
	}
	return x.time(ctx, "get "+name, n, func(i int) operation { return getOp(doc(i), size, sum.Sum32()) })
}

// sharing lets new people in, asks about each, and removes them again.
func (x opsRun) sharing(ctx context.Context, suffix, scope string) error {
	people := make([]identity.Card, repeats*len(x.ways))
	for i := range people {
		people[i] = identity.NewDevice(identity.NewRecovery()).Card()
	}
	return errors.Join(
		x.time(ctx, "grant"+suffix, repeats, func(i int) operation { return grantOp(people[i].String(), scope) }),
		x.time(ctx, "can"+suffix, repeats, func(i int) operation { return canOp(people[i].Person.String(), scope) }),
		x.time(ctx, "revoke"+suffix, repeats, func(i int) operation { return revokeOp(people[i].Person.String(), scope) }))
}

func (x opsRun) small(ctx context.Context) error {
	documents := repeats * len(x.ways)
	return errors.Join(
		x.transfer(ctx, "1 KB", "small", 1000, repeats),
		x.time(ctx, fmt.Sprintf("ls of %d", documents), repeats, always(listOp("small", "", documents))),
		x.time(ctx, "log of 1", repeats, always(logOp(client.Doc{Scope: "small", Path: "new/1000-0"}, 1))),
		x.sharing(ctx, "", "small"))
}

func (x opsRun) large(ctx context.Context) error {
	return errors.Join(x.transfer(ctx, "10 MB", "large", 10e6, 3), x.transfer(ctx, fmt.Sprintf("%d MB", x.LargeMB), "large", int64(x.LargeMB)*1e6, 1))
}

func (x opsRun) manyDocuments(ctx context.Context) error {
	data, start := newSource(x.Seed, "many", 0), time.Now()
	if _, err := x.device.Client.Import(ctx, "many", func(yield func(client.File, error) bool) {
		for i := 0; i < x.Documents && yield(client.File{Path: fmt.Sprintf("d%d/%d", i/30, i), Size: 1000, Content: bytes.NewReader(data.bytes(1000))}, nil); i++ {
		}
	}, client.WriteOptions{Wait: client.Replicated, Timeout: patience}); err != nil {
		return err
	}
	x.part.add(fmt.Sprintf("import of %d, Go client", x.Documents), float64(time.Since(start).Milliseconds()), "ms")
	among := fmt.Sprintf(" among %d", x.Documents)
	return errors.Join(
		x.time(ctx, fmt.Sprintf("ls of %d", x.Documents), 3, always(listOp("many", "", x.Documents))),
		x.time(ctx, "ls of a folder"+among, repeats, always(listOp("many", "d0/", min(30, x.Documents)))),
		x.transfer(ctx, "1 KB"+among, "many", 1000, repeats),
		x.sharing(ctx, among, "many"))
}

func (x opsRun) longHistory(ctx context.Context) error {
	doc, data := client.Doc{Scope: "long", Path: "draft"}, newSource(x.Seed, "long", 0)
	var content []byte
	for i := range x.Versions {
		opts := client.WriteOptions{Wait: client.Pending}
		if content = data.bytes(1000); i == x.Versions-1 {
			opts.Wait = client.Replicated
		}
		if _, err := x.device.Client.Put(ctx, doc, bytes.NewReader(content), opts); err != nil {
			return err
		}
	}
	file, of := filepath.Join(x.Dir, "ops", "edit"), fmt.Sprintf(" of %d versions", x.Versions)
	return errors.Join(
		x.time(ctx, "log"+of, 3, always(logOp(doc, x.Versions))),
		x.time(ctx, "get the last"+of, repeats, always(getOp(doc, 1000, crc32.ChecksumIEEE(content)))),
		writeFile(file, data.bytes(1000)),
		x.time(ctx, "put on top"+of, repeats, always(putOp(doc, file))))
}
