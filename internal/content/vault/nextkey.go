package vault

import (
	"context"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/await"
)

// Whoever makes a cut makes the next key too, which reaches the others a moment after the cut. A writer
// waits for that, since a key of its own would cost an envelope for every reader. See journal/records-once.md.

// expectKey follows new records.
func (s *scope) expectKey(records []*authority.Record) {
	if slices.ContainsFunc(records, func(r *authority.Record) bool {
		return r.IsCut() && r.Signer() != s.v.me && s.v.level(s.Scope, r.Signer()) >= authority.Read
	}) {
		s.cutAt.Store(new(s.v.config.Now()))
	}
}

// KeyIsComing reports whether a write to a scope would wait for another device's new key. It does so briefly, and only in a large scope.
func (v *Vault) KeyIsComing(in Scope) bool {
	s, err := v.scope(in)
	return err == nil && s.keyIsComing()
}

func (s *scope) keyIsComing() bool {
	cutAt := s.cutAt.Load()
	return cutAt != nil && s.v.config.Now().Sub(*cutAt).Abs() < nextKeyPatience && s.cleanTip(nil, false) == nil && len(s.readers()) > maxPromptReaders
}

func (s *scope) awaitNextKey(ctx context.Context) error {
	for range nextKeyPatience / nextKeyPoll {
		if s.v.config.NeverWait || !s.keyIsComing() {
			break
		}
		if err := await.Sleep(ctx, nextKeyPoll); err != nil {
			return err
		}
	}
	return nil
}
