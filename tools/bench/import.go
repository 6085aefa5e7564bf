package bench

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline/client"
	"harborline/internal/base/await"
	"harborline/internal/ui/cluster"
)

// editsPerSecond is the pace of the edits that go on beside an import.
const editsPerSecond = 100

// largeImport has one member of a space import a file while another is frozen
// and the rest edit. Edits are timed until the file is on every other peer.
func (r run) largeImport(ctx context.Context, part *Part) error {
	c, err := r.cluster(ctx, "import", 5)
	if err != nil {
		return err
	}
	defer c.Close()
	s := &space{members: c.Devices}
	if err := s.create(ctx, "desk"); err != nil {
		return err
	}
	importer, frozen := c.Devices[0], c.Devices[4]
	s.members = c.Devices[:4]
	inboxes := map[*cluster.Peer]*inbox{}
	for _, device := range s.members {
		if inboxes[device], err = openInbox(ctx, device); err != nil {
			return err
		}
		defer inboxes[device].close()
	}
	if err := command(ctx, "kill", "-STOP", strconv.Itoa(frozen.PID)); err != nil {
		return err
	}

	r.step(fmt.Sprintf("import: %d MB", r.ImportMB))
	size, sum, doc := int64(r.ImportMB)*1e6, crc32.NewIEEE(), client.Doc{Scope: s.id, Path: "footage"}
	start := time.Now()
	group, running := errgroup.WithContext(ctx)
	importing, imported := context.WithCancel(running)
	defer imported()
	group.Go(func() error {
		defer imported()
		content := io.TeeReader(newSource(r.Seed, "import", 0).reader(size), sum)
		if _, err := importer.Client.Put(running, doc, content, client.WriteOptions{Wait: client.Replicated, Timeout: patience}); err != nil {
			return err
		}
		part.add("import, until on every host", time.Since(start).Seconds(), "s")
		err := awaitDocument(running, doc, s.members...)
		part.add("import, until on every reader", time.Since(start).Seconds(), "s")
		return err
	})
	var writes []*write
	draw := newSource(r.Seed, "edits", 0)
	for at := time.Duration(0); await.Sleep(importing, time.Until(start.Add(at))) == nil; at += gap(draw, editsPerSecond) {
		blob := draw.bytes(editSize)
		w := &write{at: at, space: s, author: s.members[draw.IntN(len(s.members))], resource: s.documents[draw.zipf(len(s.documents))], sum: sha256.Sum256(blob)}
		writes = append(writes, w)
		group.Go(func() error { return w.commit(running, blob) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	edits, err := judge(ctx, start, nil, writes, nil, inboxes)
	if err != nil {
		return err
	}
	part.add("edits", float64(len(writes)), "")
	part.addLatency("edit to saved", edits.Saved)
	part.addLatency("edit to delivered", edits.Delivered)

	if err := command(ctx, "kill", "-CONT", strconv.Itoa(frozen.PID)); err != nil {
		return err
	}
	if err := awaitDocument(ctx, doc, frozen); err != nil {
		return err
	}
	for _, reader := range []*cluster.Peer{s.members[1], frozen} {
		content, err := reader.Client.Get(ctx, doc, "")
		if err != nil {
			return err
		}
		if err := errors.Join(checkContent(content, size, sum.Sum32()), content.Close()); err != nil {
			return fmt.Errorf("%s: %w", reader.Name, err)
		}
	}
	return errors.Join(part.addPeak("the importer", importer), part.addPeak("a host", c.Community...),
		part.addPeak("a reader", s.members[1:]...), part.addPeak("the frozen reader", frozen))
}

func awaitDocument(ctx context.Context, doc client.Doc, devices ...*cluster.Peer) error {
	return poll(ctx, func() error {
		for _, device := range devices {
			if _, err := device.Client.Stat(ctx, doc); err != nil {
				return fmt.Errorf("%s: %w", device.Name, err)
			}
		}
		return nil
	})
}

// checkContent uses a CRC, so that checking does not set the pace.
func checkContent(content io.Reader, size int64, crc uint32) error {
	sum := crc32.NewIEEE()
	n, err := io.CopyBuffer(sum, content, make([]byte, min(size+1, 256<<10)))
	if err == nil && (n != size || sum.Sum32() != crc) {
		err = errors.New("a document has the wrong content")
	}
	return err
}

// addPeak adds the highest peak of memory among peers.
func (p *Part) addPeak(role string, peers ...*cluster.Peer) error {
	var most float64
	for _, peer := range peers {
		mb, err := peakMB(peer.PID)
		if err != nil {
			return err
		}
		most = max(most, mb)
	}
	p.add("peak memory of "+role, most, "MB")
	return nil
}
