package bench

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline/client"
	"harborline/internal/base/await"
	"harborline/internal/ui/cluster"
)

const (
	editSize = 11000
	// editPause lets the peers fall idle, as they are when a person saves.
	editPause = 5 * time.Millisecond
)

// pair is an author and a reader, with the hosts between them.
type pair struct {
	run
	author, reader *cluster.Peer
	space          client.Space
	documents      []stored
}

// stored is what a document of the cold sync must turn out to be.
type stored struct {
	client.Written
	size int64
	sum  [sha256.Size]byte
}

func (r run) pair(ctx context.Context) (*PairReport, error) {
	c, err := r.cluster(ctx, "pair", 2)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	p := &pair{run: r, author: c.Devices[0], reader: c.Devices[1]}
	report := &PairReport{Blobs: r.Blobs}

	r.step(fmt.Sprintf("pair: writing %d blobs", r.Blobs))
	if err := p.fill(ctx); err != nil {
		return nil, err
	}
	r.step("pair: cold sync")
	cold, err := p.coldSync(ctx)
	if err != nil {
		return nil, fmt.Errorf("cold sync: %w", err)
	}
	report.ColdSeconds, report.BlobsPerSecond = cold.Seconds(), float64(r.Blobs)/cold.Seconds()
	for _, doc := range p.documents {
		report.Bytes += doc.size
	}
	if report.IdleMB, err = p.restingMemory(ctx); err != nil {
		return nil, err
	}
	report.IdleOwnMB, _ = statusMB(p.reader.PID, "RssAnon") // only Linux tells
	if err := p.checkDurable(ctx, c); err != nil {
		return nil, fmt.Errorf("after the cold sync: %w", err)
	}
	r.step("pair: reconnect")
	if report.ReconnectBytes, err = restartTraffic(ctx, p.reader); err != nil {
		return nil, fmt.Errorf("reconnect: %w", err)
	}
	if report.RestartedMB, err = p.restingMemory(ctx); err != nil {
		return nil, err
	}
	r.step("pair: edits")
	if report.Edit, err = p.edits(ctx); err != nil {
		return nil, fmt.Errorf("edits: %w", err)
	}
	return report, nil
}

// fill makes the space, and returns when all its documents are on the hosts.
func (p *pair) fill(ctx context.Context) (err error) {
	if p.space, err = p.author.Client.CreateSpace(ctx, client.SpaceRequest{Name: "archive-" + p.reader.Name}); err != nil {
		return err
	}
	p.documents = make([]stored, (p.Blobs+p.PerDocument-1)/p.PerDocument)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(8, 240/p.PerDocument))
	for i := range p.documents {
		group.Go(func() (err error) {
			doc, data, sum := &p.documents[i], newSource(p.Seed, "archive", i), sha256.New()
			pieces := make([]client.Piece, min(p.PerDocument, p.Blobs-i*p.PerDocument))
			for j := range pieces {
				pieces[j] = client.NewChunk(data.blob())
				sum.Write(pieces[j].Data)
				doc.size += int64(pieces[j].Size)
			}
			sum.Sum(doc.sum[:0])
			doc.Written, err = p.author.Client.Commit(ctx, client.Doc{Scope: p.space.Space, Path: fmt.Sprintf("d%05d", i)}, pieces,
				client.WriteOptions{Wait: client.Replicated, Timeout: patience})
			return err
		})
	}
	return group.Wait()
}

// coldSync admits the reader, and times it until it has every document on its disk.
func (p *pair) coldSync(ctx context.Context) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	events, err := p.reader.Client.Watch(ctx, client.WatchOptions{Kinds: []client.EventKind{client.EventVersion}})
	if err != nil {
		return 0, err
	}
	defer events.Close()
	missing := map[string]bool{}
	for _, doc := range p.documents {
		missing[doc.Version] = true
	}

	start := time.Now()
	if _, err := p.author.Client.Grant(ctx, client.GrantRequest{Who: p.reader.Card, Scope: p.space.Space, Level: client.Read}); err != nil {
		return 0, err
	}
	for len(missing) > 0 {
		event, err := events.Next()
		if err != nil {
			return 0, fmt.Errorf("%d documents never arrived: %w", len(missing), err)
		}
		delete(missing, event.Version)
		if event.Kind == client.EventMissed {
			docs, err := p.reader.Client.List(ctx, p.space.Space, client.ListOptions{})
			if err != nil {
				return 0, err
			}
			for _, doc := range docs {
				delete(missing, doc.Version)
			}
		}
	}
	err = p.reader.Client.Sync(ctx)
	return time.Since(start), err
}

// checkDurable kills the reader and reads everything back from its disk, with
// all other peers down so that nothing can be fetched again. Then all return.
func (p *pair) checkDurable(ctx context.Context, c *cluster.Cluster) error {
	c.Close()
	if err := p.reader.Start(ctx); err != nil {
		return err
	}
	var want []string
	for _, doc := range p.documents {
		content, err := p.reader.Client.Get(ctx, client.Doc{Scope: p.space.Space, Path: doc.Path}, "")
		if err != nil {
			return fmt.Errorf("%s: %w", doc.Path, err)
		}
		sum := sha256.New()
		_, err = io.Copy(sum, content)
		if err := errors.Join(err, content.Close()); err != nil {
			return fmt.Errorf("%s: %w", doc.Path, err)
		}
		if !bytes.Equal(sum.Sum(nil), doc.sum[:]) {
			return fmt.Errorf("%s has the wrong content", doc.Path)
		}
		want = append(want, doc.Blobs...)
	}
	held, err := p.reader.Client.Blobs(ctx)
	if err != nil {
		return err
	}
	slices.Sort(held)
	slices.Sort(want)
	if len(want) != p.Blobs || !slices.Equal(held, want) {
		return fmt.Errorf("of %d blobs, the author reported %d, and the reader holds %d or others", p.Blobs, len(want), len(held))
	}
	if err := p.reader.Stop(ctx); err != nil {
		return err
	}
	for _, peer := range c.Peers() {
		if err := peer.Start(ctx); err != nil {
			return err
		}
	}
	for _, peer := range c.Peers() {
		if err := inSync(ctx, peer); err != nil {
			return err
		}
	}
	return nil
}

// restingMemory lets the reader idle, and returns its resident memory in MB.
func (p *pair) restingMemory(ctx context.Context) (float64, error) {
	if err := await.Sleep(ctx, p.Idle); err != nil {
		return 0, err
	}
	return residentMB(ctx, p.reader.PID)
}

// edits replaces one small document again and again, and times each until the reader has read it.
func (p *pair) edits(ctx context.Context) (Latency, error) {
	ctx, cancel := context.WithTimeout(ctx, patience+time.Duration(p.Edits)*100*time.Millisecond)
	defer cancel()
	events, err := p.reader.Client.Watch(ctx, client.WatchOptions{Kinds: []client.EventKind{client.EventVersion}})
	if err != nil {
		return Latency{}, err
	}
	defer events.Close()
	doc, data := client.Doc{Scope: p.space.Space, Path: "draft"}, newSource(p.Seed, "edits", 0)
	times := make([]time.Duration, p.Edits)
	for i := range times {
		content := data.bytes(editSize)
		saved := make(chan error, 1)
		start := time.Now()
		go func() {
			_, err := p.author.Client.Put(ctx, doc, bytes.NewReader(content), client.WriteOptions{})
			if saved <- err; err != nil {
				cancel()
			}
		}()
		var got []byte
		if _, err = events.Next(); err == nil {
			got, err = p.reader.Client.ReadAll(ctx, doc, "")
		}
		times[i] = time.Since(start)
		if err := errors.Join(<-saved, err); err != nil {
			return Latency{}, err
		}
		if !bytes.Equal(got, content) {
			return Latency{}, fmt.Errorf("edit %d arrived with the wrong content", i)
		}
		if err := await.Sleep(ctx, editPause); err != nil {
			return Latency{}, err
		}
	}
	return summarise(times), nil
}
