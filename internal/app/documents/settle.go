package documents

import (
	"cmp"
	"context"

	"harborline/internal/app/lookup/locate"
	"harborline/internal/app/merging/resolve"
	"harborline/internal/app/merging/typing"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// Settler returns what merges concurrent versions as this device.
func (s *Service) Settler() resolve.Settler {
	return typing.Combining(resolve.Settler{Vault: s.Vault, Node: s.Node, Device: s.Device.ID()}, s.TypingSlack)
}

// Settle joins a document's concurrent versions in one. A text that does not merge becomes a conflict copy.
func (s *Service) Settle(ctx context.Context, doc schema.Doc, opts schema.WriteOptions) (schema.Written, error) {
	return s.decide(ctx, doc, opts, func(at locate.Document) (out resolve.Outcome, err error) {
		if heads := s.Settler().Heads(at.Scope, at.Resource); len(heads) > 1 {
			if err := s.Settler().Join(ctx, at.Scope, at.Resource, heads); err != nil {
				return out, err
			}
		}
		if out.Entry, err = s.Vault.Stat(at.Scope, at.Resource, item.ID{}); err == nil && out.Action == document.Conflicted {
			for _, made := range s.Settler().Copies(ctx, out.Entry) {
				out.Copy = &made.Document
			}
		}
		return out, err
	})
}

// Accept takes the changes of a set-aside version into the current text.
func (s *Service) Accept(ctx context.Context, doc schema.Doc, version string, opts schema.WriteOptions) (schema.Written, error) {
	return s.decide(ctx, doc, opts, func(at locate.Document) (resolve.Outcome, error) {
		if decision, is, err := s.reviewRemark(at, version, true); is {
			return resolve.Outcome{Entry: decision}, err
		}
		old, err := s.Finder.VersionOf(at, version)
		if err == nil {
			err = cmp.Or(s.Disclosure.PassAgain(ctx, old, opts.Consent), s.Disclosure.PassOnward(ctx, old, opts.Consent))
		}
		if err != nil {
			return resolve.Outcome{}, err
		}
		return s.Settler().Accept(ctx, at.Scope, at.Resource, old.Version)
	})
}

// Decline ends the review of a set-aside version, and leaves the document as it is.
func (s *Service) Decline(ctx context.Context, doc schema.Doc, version string, opts schema.WriteOptions) (schema.Written, error) {
	return s.alter(ctx, doc, opts, func(ctx context.Context, at locate.Document) (vault.Entry, error) {
		if decision, is, err := s.reviewRemark(at, version, false); is {
			return decision, err
		}
		id, err := s.Finder.Version(at, version)
		if err != nil {
			return vault.Entry{}, err
		}
		return s.Settler().Decline(ctx, at.Scope, at.Resource, id)
	})
}

// decide is alter for an operation that may make a conflict copy.
func (s *Service) decide(ctx context.Context, doc schema.Doc, opts schema.WriteOptions, op func(locate.Document) (resolve.Outcome, error)) (schema.Written, error) {
	var out resolve.Outcome
	written, err := s.alter(ctx, doc, opts, func(_ context.Context, at locate.Document) (_ vault.Entry, err error) {
		out, err = op(at)
		return out.Entry, err
	})
	if out.Copy != nil {
		written.ConflictCopy = out.Copy.Path
	}
	return written, err
}
