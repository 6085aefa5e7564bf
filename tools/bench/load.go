package bench

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline/client"
	"harborline/internal/base/await"
	"harborline/internal/ui/cluster"
)

const (
	documentsPerSpace = 20
	// guests are the devices that are granted and revoked over and over.
	guests = 4
)

// space is one space of the load. The one of rank r has a 1/r share of the members, and of the writes.
type space struct {
	id        string
	members   []*cluster.Peer // the first is the owner
	documents []string        // resource IDs
	visits    [guests][]visit
}

// visit is a guest's time in a space: from before the grant until the revocation has returned.
type visit struct{ from, until time.Time }

// write is one scheduled write and what became of it.
type write struct {
	at       time.Duration
	space    *space
	author   *cluster.Peer
	resource string

	version        string
	sum            [sha256.Size]byte
	started, saved time.Time
}

func (r run) load(ctx context.Context) (*LoadReport, error) {
	c, err := r.cluster(ctx, "load", r.Devices+guests)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	r.step(fmt.Sprintf("load: setting up %d spaces on %d devices and %d hosts", r.Spaces, len(c.Devices), hosts))
	members, visitors := c.Devices[:r.Devices], c.Devices[r.Devices:]
	spaces, err := r.populate(ctx, members)
	if err != nil {
		return nil, err
	}
	inboxes := map[*cluster.Peer]*inbox{}
	for _, device := range c.Devices {
		in, err := openInbox(ctx, device)
		if err != nil {
			return nil, err
		}
		defer in.close()
		inboxes[device] = in
	}
	writes := r.schedule(spaces)
	if len(writes) == 0 {
		return nil, fmt.Errorf("no write falls within %v at this rate", r.Duration)
	}

	r.step(fmt.Sprintf("load: %d writes over %v", len(writes), r.Duration))
	start := time.Now()
	group, running := errgroup.WithContext(ctx)
	for i, guest := range visitors {
		group.Go(func() error { return r.comeAndGo(running, start, spaces, i, guest) })
	}
	for i, w := range writes {
		blob := newSource(r.Seed, "write", i).blob()
		w.sum = sha256.Sum256(blob)
		if await.Sleep(running, time.Until(start.Add(w.at))) != nil {
			break
		}
		group.Go(func() error { return w.commit(running, blob) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return judge(ctx, start, spaces, writes, visitors, inboxes)
}

// populate makes the spaces, and returns when every member has their documents.
func (r run) populate(ctx context.Context, devices []*cluster.Peer) ([]*space, error) {
	spaces := make([]*space, r.Spaces)
	group, ctx := errgroup.WithContext(ctx)
	for rank := range spaces {
		s := new(space)
		spaces[rank] = s
		for _, i := range newSource(r.Seed, "members", rank).Perm(len(devices))[:max(2, len(devices)/(rank+1))] {
			s.members = append(s.members, devices[i])
		}
		group.Go(func() error { return s.create(ctx, fmt.Sprintf("desk-%d", rank)) })
	}
	return spaces, group.Wait()
}

func (s *space) create(ctx context.Context, name string) error {
	owner := s.members[0].Client
	made, err := owner.CreateSpace(ctx, client.SpaceRequest{Name: name})
	if err != nil {
		return err
	}
	s.id = made.Space
	for i := range documentsPerSpace {
		w, err := owner.Put(ctx, client.Doc{Scope: s.id, Path: fmt.Sprintf("d%d", i)}, strings.NewReader("draft"), client.WriteOptions{Wait: client.Replicated})
		if err != nil {
			return err
		}
		s.documents = append(s.documents, w.Resource)
	}
	for _, member := range s.members[1:] {
		if _, err := owner.Grant(ctx, client.GrantRequest{Who: member.Card, Scope: s.id, Level: client.Write}); err != nil {
			return err
		}
	}
	return poll(ctx, func() error {
		for _, member := range s.members {
			docs, err := member.Client.List(ctx, s.id, client.ListOptions{})
			if err != nil {
				return fmt.Errorf("%s: %w", member.Name, err)
			}
			if len(docs) != documentsPerSpace {
				return fmt.Errorf("%s has %d documents of %s", member.Name, len(docs), name)
			}
		}
		return nil
	})
}

// schedule draws open-loop Poisson writes, with Zipf's law for the space and the document.
func (r run) schedule(spaces []*space) []*write {
	draw := newSource(r.Seed, "schedule", 0)
	var writes []*write
	for at := gap(draw, r.Rate); at < r.Duration; at += gap(draw, r.Rate) {
		s := spaces[draw.zipf(len(spaces))]
		writes = append(writes, &write{at: at, space: s, author: s.members[draw.IntN(len(s.members))], resource: s.documents[draw.zipf(len(s.documents))]})
	}
	return writes
}

func gap(draw source, rate float64) time.Duration {
	return time.Duration(min(draw.ExpFloat64()/rate, 1e6) * float64(time.Second))
}

func (w *write) commit(ctx context.Context, blob []byte) error {
	w.started = time.Now()
	done, err := w.author.Client.Commit(ctx, client.Doc{Scope: w.space.id, Resource: w.resource}, []client.Piece{client.NewChunk(blob)}, client.WriteOptions{})
	w.saved, w.version = time.Now(), done.Version
	if err != nil {
		return fmt.Errorf("a write by %s: %w", w.author.Name, err)
	}
	return nil
}

// comeAndGo has owners let one guest into their spaces, and revoke them again a little later.
func (r run) comeAndGo(ctx context.Context, start time.Time, spaces []*space, index int, guest *cluster.Peer) error {
	draw, rate := newSource(r.Seed, "guest", index), r.Authority/guests
	for at := gap(draw, rate); at < r.Duration; at += gap(draw, rate) {
		s := spaces[draw.IntN(len(spaces))]
		owner := s.members[0].Client
		if err := await.Sleep(ctx, time.Until(start.Add(at))); err != nil {
			return err
		}
		from := time.Now()
		if _, err := owner.Grant(ctx, client.GrantRequest{Who: guest.Card, Scope: s.id, Level: client.Read}); err != nil {
			return fmt.Errorf("a grant: %w", err)
		}
		at = min(at+gap(draw, rate), r.Duration)
		if err := await.Sleep(ctx, time.Until(start.Add(at))); err != nil {
			return err
		}
		done, err := owner.Revoke(ctx, client.RevokeRequest{Who: guest.Person, Scope: s.id})
		if err != nil {
			return fmt.Errorf("a revocation: %w", err)
		}
		if !slices.Equal(done.Lost, []string{guest.Person}) {
			return fmt.Errorf("revoking %s cut off %v", guest.Name, done.Lost)
		}
		s.visits[index] = append(s.visits[index], visit{from, time.Now()})
	}
	return nil
}
