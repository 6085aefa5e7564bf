package publishing

import (
	"context"
	"errors"
	"slices"
	"time"

	"harborline/internal/app/guard/door"
	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/lookup/publication"
	"harborline/internal/app/merging/trails"
	"harborline/internal/content/vault"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// Releases up to 0.6.0 signed a first copy for members only, if they made it offline.
// Once its device has caught up, it withdraws such a provisional copy or signs it for everyone.

// clear takes a story through the door. If the hosts cannot be heard from, it says so, and the text must stay private for now.
func (s *Service) clear(ctx context.Context, exit door.Exit) (_ door.Cleared, heard bool, _ error) {
	if len(s.Moving.Behind(exit.From)) == 0 { // Until its move has ended, a copy lacks what was done at the old place.
		if text, err := s.clearNow(s.beginHearing(ctx, exit.To), exit); !door.IsUnheard(err) {
			return text, true, err
		}
	}
	held, err := s.Door.Prepare(ctx, exit)
	return door.Cleared{Examined: held}, false, err
}

func (s *Service) beginHearing(ctx context.Context, public vault.Scope) context.Context {
	if s.Node.Freshness(public.Space, public.ID).State == freshness.Offline {
		return door.Begin(ctx, time.Millisecond)
	}
	return door.Begin(ctx, hearingWait)
}

// hears reports whether this device comes to have all that most hosts have of a scope's publications.
func (s *Service) hears(ctx context.Context, in vault.Scope) bool {
	public := publication.ScopeOf(in.Space)
	ctx = s.beginHearing(ctx, public)
	return s.Door.Hear(ctx, public) == nil && s.Door.Hear(ctx, in) == nil
}

// clearNow also hears of withdrawals.
func (s *Service) clearNow(ctx context.Context, exit door.Exit) (door.Cleared, error) {
	if exit.From.Scope != exit.To {
		if err := s.Door.Hear(ctx, exit.To); err != nil {
			return door.Cleared{}, err
		}
	}
	return s.Door.Clear(ctx, exit)
}

// isUntouched reports whether nobody else has changed the story of a provisional copy since that was made.
func (s *Service) isUntouched(ctx context.Context, link publication.Link, public vault.Entry) (bool, error) {
	u := s.Unreleased.Get()[public.Resource]
	u.Original = link.Original
	u, source, found, err := s.afterMoves(u, link.Source)
	if !found {
		return false, err
	} else if len(u.Seen) == 0 {
		u.Seen = []item.ID{source}
	}
	answer := schema.Consent{Confirmed: true, KeepMetadata: true, Answers: u.Question} // The copy has been cleaned already.
	text, err := s.clearNow(door.Begin(ctx, 0), door.Exit{From: u.Original, Version: source, Seen: u.Seen, To: public.Scope, Publishing: true, Consent: answer})
	if err != nil {
		if code := apitypes.DocumentError(err).Code; (code == schema.CodeConflict || code == schema.CodeNotFound) && !s.hasMoved(u.Original) {
			err = nil
		}
		return false, err
	}
	return answer.Answers != "" || len(text.Doubts) == 0, nil
}

// afterMoves follows a waiting publication's version to where its story is now. It reports false unless each move was of that very version.
func (s *Service) afterMoves(u Unreleased, source item.ID) (_ Unreleased, _ item.ID, found bool, _ error) {
	for _, next := range s.Vault.Trail(u.Original).Docs[1:] {
		end, err := s.Vault.Stat(u.Original.Scope, u.Original.Resource, item.ID{})
		there := s.Node.Reader.History(next.Scope.Space, next.Resource)
		if err != nil || !slices.Equal(end.Parents, []item.ID{source}) || len(there) == 0 || there[0].AfterGap {
			return u, source, false, err
		}
		source = there[0].ID
		u.Original, u.Seen, u.Question = next, []item.ID{source}, ""
	}
	return u, source, true, nil
}

func (s *Service) hasMoved(story vault.Doc) bool { return s.Vault.Trail(story).Last() != story }

func (s *Service) knowsAll(original, public vault.Scope) bool {
	return s.isCurrent(original) && s.isCurrent(public) && !s.Vault.AwaitsKey(original)
}

// release signs this device's provisional copy for everyone, if it should be up.
func (s *Service) release(ctx context.Context, held publication.Standing) error {
	public := held.Public
	if _, open := s.unanswered.Load(public.Version); open || !s.knowsAll(held.Link.Original.Scope, public.Scope) {
		return trails.ErrTooEarly
	}
	var link publication.Link
	if err := s.Vault.WithEveryRead(func() { link, _ = s.Publications().OriginalOf(public.Resource) }); err != nil {
		return trails.ErrTooEarly
	}
	untouched, err := s.isUntouched(ctx, link, public)
	if err != nil {
		return errors.Join(err, trails.ErrTooEarly)
	}
	unlock, err := s.LockPublic(ctx, public.Scope)
	if err != nil {
		return err
	}
	defer unlock()
	// It may have caught up only since the copy was judged.
	register, stands := s.Publications(), false
	if err := s.Vault.WithEveryRead(func() { stands = register.Stands(public) }); err != nil {
		return trails.ErrTooEarly
	} else if !stands {
		return nil
	} else if !untouched {
		_, err = s.Vault.Remove(ctx, public.Scope, public.Resource)
		return err
	}
	content, err := s.Vault.Open(public.Scope, public.Resource, public.Version)
	if err != nil {
		return err
	}
	// It follows no other head, so that a withdrawal among those still wins.
	w := vault.Write{Resource: public.Resource, Parents: []item.ID{public.Version}, Signing: vault.Released}
	final, err := s.Vault.Put(ctx, public.Scope, w, content)
	if err != nil {
		return err
	}
	return s.Life.Insist("linking a public copy", func() error { return inherit(register, public.Version, &link, final) })
}
