package following

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"io/fs"
	"slices"
	"time"

	"harborline/internal/app/local/links"
	"harborline/internal/app/publishing/readpublic"
	"harborline/internal/base/await"
	"harborline/internal/content/document"
	"harborline/internal/identity"
	"harborline/internal/sync/connect"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// refresh brings the copy of a document up to date, or with add makes the first.
// If that fails, a copy that exists stays, and is marked stale.
func (s *Service) refresh(ctx context.Context, link links.Public, add bool) (followed, error) {
	unlock, err := s.lockFollowed(ctx, link.Resource)
	if err != nil {
		return followed{}, err
	}
	defer unlock()
	old, known := s.kept.table.Lookup(link.Resource)
	if _, wanted := s.wanted(link.Resource); !wanted && !add {
		return old, errNotFollowed()
	}
	stored := old
	old.Private = old.Private || !known && add && s.proxied()
	if len(old.Named) == 0 || add && !slices.Equal(link.Hosts, old.Link.Hosts) {
		old.Named = keysOf(link.Hosts)
	}
	link.Hosts = joinHosts(link.Hosts, old.Link.Hosts)
	now, err := s.fetchPublic(ctx, link, old)
	if err != nil && !isOwnFailure(err) && !errors.Is(err, readpublic.ErrChanged) && (add || s.searchIsDue(link.Resource)) {
		if found := s.findHosts(ctx, link.Resource); len(found) > 0 {
			link.Hosts = joinHosts(found, link.Hosts)
			now, err = s.fetchPublic(ctx, link, old)
		}
	}
	for tries := 1; errors.Is(err, readpublic.ErrChanged) && tries < maxFollowTries; tries++ {
		now, err = s.fetchPublic(ctx, link, old)
	}
	if err == nil {
		err = s.keep(now, stored)
	}
	if err == nil {
		s.kept.stale.Delete(link.Resource)
		return now, nil
	} else if !known && add {
		return old, explainFollow(err)
	}
	s.markStale(link.Resource)
	if isOwnFailure(err) {
		return old, explainFollow(err)
	}
	return old, nil
}

func (s *Service) markStale(resource item.ResourceID) {
	s.kept.stale.LoadOrStore(resource, &staleness{since: time.Now()})
}

// keep puts a version in the place of the one that was stored, if any.
func (s *Service) keep(now, old followed) error {
	if now.Digest == old.Digest && now.Sum == old.Sum && slices.Equal(now.Link.Hosts, old.Link.Hosts) && now.equal(old.trust) {
		return nil
	}
	err := s.kept.table.Put(now.Link.Resource, now)
	if old.Digest != "" && old.Digest != now.Digest && (err == nil || now.Withdrawn) { // A withdrawal needs no room.
		_ = s.copies().Remove(old.copyName()) // what stays is removed at the next start
	}
	return err
}

// isOwnFailure reports whether no other host could do better.
func isOwnFailure(err error) bool {
	return schema.CodeOf(err) == schema.CodeTooLarge || errors.As(err, new(*fs.PathError))
}

func explainFollow(err error) error {
	switch {
	case schema.CodeOf(err) != "", errors.As(err, new(*fs.PathError)):
		return err
	case errors.Is(err, readpublic.ErrAbsent):
		return schema.Errorf(schema.CodeNotFound, "no host serves that document").
			WithHint("it may have been withdrawn, or its hosts have just restarted, or this peer is not in their network; try again, or ask the publisher for a new link")
	case errors.Is(err, document.ErrInvalid):
		return schema.Errorf(schema.CodeDamaged, "what the hosts sent is not what was published: %v", err).WithHint("ask the publisher for a new link")
	}
	return schema.Errorf(schema.CodeUnavailable, "no host of that document could be read: %v", err).WithHint("check the network, and try again")
}

// offer is one host's answer.
type offer struct {
	host    identity.DeviceID
	conn    connect.Visit
	edition *readpublic.Edition
	err     error
}

// fetchPublic reads the version that the hosts agree on, from the first that delivers it.
func (s *Service) fetchPublic(ctx context.Context, link links.Public, old followed) (followed, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel() // closes every connection
	offers, failure := s.agreedOffers(ctx, link, old)
	for _, o := range offers {
		e := o.edition
		next, ok := old.after(offers)
		if !ok {
			return followed{}, readpublic.ErrAbsent
		}
		f := followed{
			Link: link, Version: e.ID, Digest: hex.EncodeToString(e.Digest[:]), trust: next,
			Path: e.Path, Size: e.Size(), Time: e.Time, Withdrawn: e.Deleted, Private: old.Private,
		}
		if f.Sum, failure = s.saveCopy(f, old, o); failure == nil {
			return f, nil
		}
	}
	return followed{}, failure
}

// agreedOffers returns those of the version to take, and why there may be none. Their connections last until ctx ends.
func (s *Service) agreedOffers(ctx context.Context, link links.Public, old followed) ([]offer, error) {
	all, failure := s.askHosts(ctx, link, old)
	offers := old.agreed(all)
	for tries := 1; len(all) > 0 && (len(offers) == 0 || offers[0].edition != all[0].edition) && tries < maxFollowTries && await.Sleep(ctx, spreadWait) == nil; tries++ {
		all, failure = s.askHosts(ctx, link, old)
		offers = old.agreed(all)
	}
	if len(all) > 0 {
		failure = errDisputed
	}
	return offers, failure
}

var errDisputed = errors.New("they do not agree on its text")

// askHosts asks all the hosts at once, and returns their offers, the newest first.
func (s *Service) askHosts(ctx context.Context, link links.Public, old followed) (offers []offer, failure error) {
	answers := make(chan offer, len(link.Hosts))
	for _, host := range link.Hosts {
		go func() { answers <- s.askHost(ctx, host, link.Resource, old.Version) }()
	}
	var enough <-chan time.Time
	for waiting := len(link.Hosts); waiting > 0; waiting-- {
		select {
		case <-enough:
			waiting = 0
		case o := <-answers:
			if o.err == nil {
				// A link can have one host at two addresses.
				offers = append(slices.DeleteFunc(offers, func(other offer) bool { return other.host == o.host }), o)
				if hex.EncodeToString(o.edition.Digest[:]) == old.Digest || len(offers) > 1 { // One host does not decide by being quick.
					enough = cmp.Or(enough, time.After(slowHostGrace))
				}
			} else if !errors.Is(failure, readpublic.ErrAbsent) {
				failure = o.err
			}
		}
	}
	slices.SortStableFunc(offers, func(a, b offer) int { return cmp.Compare(b.edition.Serial, a.edition.Serial) })
	return offers, failure
}

// askHost connects under a key that is used for nothing else, so the host does not learn who reads.
func (s *Service) askHost(ctx context.Context, host links.Host, resource item.ResourceID, have item.ID) (o offer) {
	o.host, o.err = host.Key, errors.New("its address is not known")
	listed, _ := s.Mesh.Address(host.Key)
	for _, address := range slices.Compact([]string{listed, host.Address}) {
		if o.err != nil && address != "" {
			o.conn, o.err = s.Dialer.AsOutsider(ctx, address, host.Key)
		}
	}
	if o.err != nil {
		return o
	}
	conn := o.conn
	context.AfterFunc(ctx, conn.Port.Close)
	if o.err = conn.SetDeadline(time.Now().Add(publicProofWait)); o.err == nil {
		o.edition, o.err = readpublic.Ask(conn.Port, resource, have)
	}
	return o
}

// Read gives the host a new deadline for each piece.
func (o offer) Read(b []byte) (int, error) {
	if err := o.conn.SetDeadline(time.Now().Add(publicPieceWait)); err != nil {
		return 0, err
	}
	return o.edition.Read(b)
}

func (o offer) Seek(offset int64, whence int) (int64, error) { return o.edition.Seek(offset, whence) }
