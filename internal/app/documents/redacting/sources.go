package redacting

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/app/lookup/locate"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// A move to or from a source's space leaves a deleted document under another identity, and nothing may tie that to the story. No search finds it either.
// So each that this device has deleted there is read, and named if it has the words. It is not changed, since it may be another text.

// leftUnderOtherIdentities lists those documents, and counts the ones that it could not read in time.
func (s *survey) leftUnderOtherIdentities(preview bool) (list []schema.RedactionPlace, unread int) {
	ctx, cancel := context.WithTimeout(s.ctx, searchWait)
	defer cancel()
	for _, other := range s.Identities() {
		if other == s.Service {
			continue
		}
		there := &survey{Service: other, ctx: ctx, words: s.words}
		ends, failed := there.ownDeletions()
		unread += failed
		for _, end := range ends {
			at := locate.Document{Scope: end.Scope, Resource: end.Resource}
			if count, err := there.versionsWithWords(at); err != nil {
				unread++
			} else if count > 0 {
				left := place{at: at, path: end.Path, relation: schema.RelationNone, part: schema.PartVersions, count: count, fate: schema.FateStays, why: whyWithSource}
				list = append(list, there.describe([]place{left}, preview)...)
			}
		}
	}
	return list, unread
}

// ownDeletions returns the deletions by this device that are their documents' current versions, the latest first. It counts the documents that it cannot read in time.
func (s *survey) ownDeletions() (ends []vault.Entry, unread int) {
	for _, space := range s.Node.Spaces() {
		for _, id := range s.Catalog.ReadableScopes(space) {
			in := vault.Scope{Space: space, ID: id}
			for _, doc := range s.Node.Latest.Documents(space, id) {
				if s.ctx.Err() != nil {
					unread++
				} else if end, err := s.Vault.Stat(in, doc.Resource, item.ID{}); vault.Unknown(err) {
					unread++
				} else if err == nil && end.Deleted && end.Author == s.Catalog.Device.ID() {
					ends = append(ends, end)
				}
			}
		}
	}
	slices.SortFunc(ends, func(a, b vault.Entry) int { return b.Written.Compare(a.Written) })
	return ends, unread
}

func (s *survey) versionsWithWords(at locate.Document) (count int, _ error) {
	if err := s.ctx.Err(); err != nil {
		return 0, err
	}
	log, err := s.Vault.Log(at.Scope, at.Resource)
	if err != nil && !errors.Is(err, vault.ErrNotFound) {
		return 0, err
	}
	history, err := s.traces(member{Document: at, log: log}, nil)
	for _, t := range history {
		if t.has {
			count++
		}
	}
	return count, err
}
