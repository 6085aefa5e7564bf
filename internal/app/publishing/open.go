package publishing

import (
	"cmp"
	"context"
	"maps"

	"harborline/internal/app/local/input"
	"harborline/internal/app/lookup/awaitsave"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// A deferred publication is open while its request waits. It is stored only once that is answered,
// so nothing is left of one that is cancelled, or whose peer stops.

// expected returns what is stored, with each open publication in the place of its story's earlier one.
func (s *Service) expected() map[item.ResourceID]Unreleased {
	all := map[item.ResourceID]Unreleased{}
	maps.Copy(all, s.Unreleased.Get())
	for resource, value := range s.open.Range {
		open := *value.(*Unreleased)
		maps.DeleteFunc(all, func(_ item.ResourceID, u Unreleased) bool { return s.isOf(u, open.Original) })
		all[resource.(item.ResourceID)] = open
	}
	return all
}

// awaitDeferred makes an open publication if the hosts are heard from in time, and otherwise stores it.
func (s *Service) awaitDeferred(ctx context.Context, resource item.ResourceID, u *Unreleased, opts schema.WriteOptions, out *schema.Published) error {
	defer s.Review(u.Public.Space)
	defer s.open.CompareAndDelete(resource, u)
	isOpen := func() bool { return s.expected()[resource].Deferred == u.Deferred }
	if opts.Wait != schema.Pending && opts.Wait != schema.Local {
		var made schema.Published
		var err error
		batch := awaitsave.NewBatch(opts)
		s.Life.Poll(ctx, cmp.Or(opts.Timeout, schema.DefaultTimeout), func() bool {
			made, err = s.resume(ctx, *u, batch.Options())
			return err == nil || isRefusal(err) || schema.CodeOf(err) == schema.CodeInDoubt || !isOpen()
		})
		if err == nil || isRefusal(err) || schema.CodeOf(err) == schema.CodeInDoubt {
			*out = made
			return err
		}
	}
	unlock, err := s.LockPublic(ctx, u.Public)
	if err != nil {
		return err
	}
	defer unlock()
	if err := cmp.Or(ctx.Err(), s.Life.Ctx.Err()); err != nil {
		return err
	} else if !isOpen() {
		return schema.Errorf(schema.CodeNotFound, "%q was not published: it was withdrawn or published anew while this waited", input.Clip(out.Path)).
			WithHint("`harborline publish list` shows what is public, and what waits")
	} else if err := s.expectNoMore(s.storyOf(*u)); err != nil {
		return err
	}
	return s.Unreleased.Put(resource, *u)
}
