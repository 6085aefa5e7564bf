package documents

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"strings"
	"time"

	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/lookup/awaitsync"
	"harborline/internal/base/memshare"
	"harborline/internal/content/vault"
	"harborline/internal/sync/freshness"
	"harborline/schema"
)

// List returns the documents of a scope, by path.
func (s *Service) List(scope string, opts schema.ListOptions) ([]schema.Document, error) {
	docs, err := s.ListPage(s.Life.Ctx, scope, opts, "", 0)
	if err != nil {
		return nil, err
	}
	return slices.AppendSeq([]schema.Document{}, docs), nil
}

// ListPage yields the part of List after a path, if that is named, and at most limit documents, unless that is zero.
// A request first waits for memory in proportion to their number.
func (s *Service) ListPage(ctx context.Context, scope string, opts schema.ListOptions, after string, limit int) (iter.Seq[schema.Document], error) {
	in, err := s.Names.ReadableScope(scope)
	if err != nil {
		return nil, err
	}
	room := int64(pageMemory)
	if limit == 0 && memshare.InRequest(ctx) {
		room += rowMemory * int64(s.Vault.CountUnder(in, opts.Prefix))
	}
	if err := memshare.Take(ctx, memshare.Lists, room); err != nil {
		return nil, err
	}
	if !opts.Partial {
		if err := cmp.Or(s.Finder.AwaitKeys(in), s.Finder.CheckNamed(in)); err != nil {
			return nil, err
		}
	}
	var entries iter.Seq[vault.Entry]
	if limit == 0 {
		entries, err = s.listWhole(in, opts)
	} else {
		var page []vault.Entry
		page, err = s.Vault.ListPage(in, vault.Page{Prefix: opts.Prefix, After: after, Limit: limit, Deleted: opts.Deleted, SetAside: opts.SetAside})
		entries = slices.Values(page)
	}
	if err != nil {
		return nil, err
	}
	return func(yield func(schema.Document) bool) {
		authorOf := s.Catalog.AuthorsIn(in.Space)
		for entry := range entries {
			if after != "" && entry.Path <= after || !strings.HasPrefix(entry.Path, opts.Prefix) || s.Catalog.IsHeldBack(entry) {
				continue
			}
			doc := s.Finder.DescribeDocument(s.listed(entry), authorOf)
			doc.OnlySetAside = entry.OnlySetAside()
			if doc.Undecided = opts.Undecided && s.isUndecided(entry); !yield(doc) {
				return
			}
		}
	}, nil
}

// isUndecided reads the version of a listing, which leaves out its asks. In doubt it is.
func (s *Service) isUndecided(listed vault.Entry) bool {
	whole, err := s.Vault.Stat(listed.Scope, listed.Resource, listed.Version)
	listed.Asks = whole.Asks
	return err != nil || s.Settler().Undecided(s.Life.Ctx, listed)
}

// listUnlocked lists the live documents. One may have become locked since the wait for keys, and would then be missing or old.
func (s *Service) listUnlocked(in vault.Scope, opts schema.ListOptions) (vault.Rows, error) {
	ctx, cancel := context.WithTimeout(s.Life.Ctx, awaitsync.JoinWait)
	defer cancel()
	for {
		looked := time.Now()
		listing, err := s.Vault.RowsUnder(in, opts.Prefix)
		if err != nil || listing.Locked == 0 || opts.Partial {
			return listing, err
		} else if err := s.Finder.AwaitKeys(in); err != nil {
			return vault.Rows{}, err
		} else if lifetime.Pause(ctx, looked) != nil {
			return vault.Rows{}, s.Names.Arrival.ErrBehind(in.Space, freshness.Fetching)
		}
	}
}

func (s *Service) listWhole(in vault.Scope, opts schema.ListOptions) (iter.Seq[vault.Entry], error) {
	live, err := s.listUnlocked(in, opts)
	var deleted, setAside []vault.Entry
	if err == nil && opts.Deleted {
		deleted, err = s.Vault.ListDeleted(in)
	}
	if err == nil && opts.SetAside {
		setAside, err = s.Vault.ListSetAside(in)
	}
	others := slices.Concat(deleted, setAside)
	slices.SortStableFunc(others, func(a, b vault.Entry) int { return cmp.Compare(a.Path, b.Path) })
	return func(yield func(vault.Entry) bool) {
		rest := others
		for entry := range live.All() {
			for ; len(rest) > 0 && rest[0].Path < entry.Path; rest = rest[1:] {
				if !yield(rest[0]) {
					return
				}
			}
			if !yield(entry) {
				return
			}
		}
		slices.Values(rest)(yield)
	}, err
}
