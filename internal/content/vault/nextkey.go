package vault

import (
	"context"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/await"
)

// Whoever makes a cut makes the next key too, which reaches the others a moment after the cut. A writer
// waits for that, since a key of its own would cost an envelope for every reader. See journal/wide-spaces.md.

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
	if cutAt == nil {
		return false
	}
	waited := s.v.config.Now().Sub(*cutAt).Abs()
	if waited >= longestFanOut || s.cleanTip(nil, false) != nil {
		return false
	}
	readers := s.countReaders(int(longestFanOut/envelopeTakes) + 1)
	fanOut := time.Duration(readers) * envelopeTakes
	return readers > maxPromptReaders && (waited < nextKeyPatience || waited < fanOut && fanOut <= longestFanOut && s.lockedWithin(fanOut))
}

// lockedWithin reports whether an epoch has lately come without its key.
func (s *scope) lockedWithin(d time.Duration) (came bool) {
	s.withKeys(func(k *keyring) {
		came = slices.ContainsFunc(k.locked, func(e *epoch) bool { return s.v.config.Now().Sub(e.lockedAt) < d })
	})
	return came
}

func (s *scope) awaitNextKey(ctx context.Context) error {
	for range longestFanOut / nextKeyPoll {
		if s.v.config.NeverWait || !s.keyIsComing() {
			break
		}
		if err := await.Sleep(ctx, nextKeyPoll); err != nil {
			return err
		}
	}
	return nil
}
