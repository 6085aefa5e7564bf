package vault

import (
	"context"
	"math"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/await"
)

// Whoever revokes access makes the next key too. In a wide scope a writer waits for that, since a key of its own would cost
// an envelope for every reader. It waits briefly for the epoch, and then for as long as the envelopes may take.
// Each device waits a little more or less, so that if the maker has gone, one makes the key and the others wait for that one.
// Every further epoch doubles the wait, so a key that is only late does not make many more.
// A device that is catching up cannot tell that there is no key, so it waits for that too. But keys pass a backlog,
// so once it has waited its time, the next version that comes shows that the key is not on its way. See journal/overload.md.

// expectKey follows new records.
func (s *scope) expectKey(records []*authority.Record) {
	if slices.ContainsFunc(records, func(r *authority.Record) bool { return r.IsCut() && r.Signer() != s.v.me }) {
		s.cutAt.Store(new(s.v.config.Now()))
	}
}

// noteOvertaking follows a version from another device.
func (s *scope) noteOvertaking() {
	if revokedAt := s.cutAt.Load(); revokedAt != nil {
		if now := s.v.config.Now(); now.Sub(*revokedAt) < longestKeyWait {
			s.overtakenAt.Store(new(now))
		}
	}
}

// KeyIsComing reports whether a write to a scope would wait for another device's new key. It does so briefly, and only in a wide scope.
func (v *Vault) KeyIsComing(in Scope) bool {
	s, err := v.scope(in)
	return err == nil && s.keyIsComing()
}

func (s *scope) keyIsComing() bool {
	revokedAt := s.cutAt.Load()
	if revokedAt == nil {
		return false
	}
	now := s.v.config.Now()
	if now.Sub(*revokedAt).Abs() >= longestKeyWait {
		return false
	}
	epochs, latest := s.awaitedEpochs()
	readers := s.countReaders(int(longestFanOut / envelopeTakes))
	if readers <= maxPromptReaders || s.cleanTip(nil, false) != nil {
		return false
	}
	slack := s.v.node.Slack()
	since, wait := *revokedAt, nextKeyPatience
	if epochs > 0 {
		if s.v.node.HurryKeys(s.Space, s.ID) < nextKeyPatience+slack { // A colleague may be sealing it.
			return true
		}
		since, wait = latest, min((wait+time.Duration(readers)*envelopeTakes)<<min(epochs-1, maxDoublings), longestFanOut)
	}
	due, copied := since.Add(wait+s.v.turnToMakeKey()), s.v.node.Freshness(s.Space, s.ID)
	if epochs > 0 { // An envelope may take a question and its answer, which no backlog is behind.
		due, slack = due.Add(slack), 0
	}
	if last := s.overtakenAt.Load(); last != nil && last.After(due) && (copied.State.InProgress() || copied.HistoryToCome) {
		return false
	}
	return now.Before(due.Add(slack)) || copied.State.InProgress()
}

// turnToMakeKey is this device's share of keyTurns. Few have an early turn and most a late one, so however many are waiting, the first is nearly alone.
func (v *Vault) turnToMakeKey() time.Duration {
	return time.Duration(float64(keyTurns) * math.Log(1+float64(v.me[16])) / math.Log(256)) // Envelopes go in the order of the first byte.
}

// awaitedEpochs counts those that a write could use if their envelopes came, and says when the last of them came.
func (s *scope) awaitedEpochs() (count int, latest time.Time) {
	s.withKeys(func(k *keyring) {
		for _, e := range slices.Clone(k.locked[max(0, len(k.locked)-maxDoublings-1):]) {
			s.tryEnvelopes(e)
		}
		_ = s.v.node.Graph(s.Space, func(g *authority.Graph) {
			for _, e := range k.locked[max(0, len(k.locked)-maxDoublings-1):] {
				if s.isClean(g, e.tip(), false) {
					count, latest = count+1, e.lockedAt
				}
			}
		})
	})
	return count, latest
}

func (s *scope) awaitNextKey(ctx context.Context) error {
	for range longestKeyWait / nextKeyPoll {
		if s.v.config.NeverWait || !s.keyIsComing() {
			break
		}
		if err := await.Sleep(ctx, nextKeyPoll); err != nil {
			return err
		}
	}
	return nil
}
