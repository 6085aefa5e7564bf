package redacting

import (
	"context"
	"errors"
	"slices"
	"time"

	"harborline/internal/base/await"
	"harborline/internal/content/vault"
	"harborline/internal/sync/freshness"
	"harborline/schema"
)

// pursuit is a redaction from its yes until this device has caught up with what colleagues wrote meanwhile. It has the words, and so is never stored.
type pursuit struct {
	*Service
	covered
	words words
}

// pursuit returns that of a yes to this survey.
func (s *survey) pursuit(c covered) *pursuit {
	for _, m := range s.family {
		for _, id := range s.lastTexts(m) {
			c.clean[id] = !s.has[id]
		}
	}
	return &pursuit{s.Service, c, s.words}
}

// clear looks for late work and clears it, until none has come for a while or its patience ends. It returns the last look,
// and reports whether it has left none. With no patience it only looks.
func (p *pursuit) clear(ctx context.Context, done *work, patience, quietFor time.Duration) (again *survey, over bool, err error) {
	for began, quiet := time.Now(), time.Now(); ; {
		for _, made := range done.written {
			p.clean[made.Version] = true
		}
		// It joins nothing, since a colleague's device still has the base of their edit, and this one does not.
		if again, err = p.survey(ctx, p.story, p.words); errors.Is(err, errChanged) && ctx.Err() == nil {
			continue
		} else if err != nil {
			return again, false, err
		}
		intent, waits, err := again.unaware(p.covered)
		left := waits || len(intent.Steps) > 0
		if left {
			quiet, quietFor = time.Now(), lateWorkQuiet
		}
		switch over = !left && time.Since(quiet) >= quietFor; {
		case err != nil || over || time.Since(began) >= patience:
			return again, over && err == nil, err
		case len(intent.Steps) > 0:
			if intent, err = again.withPlaces(intent); err != nil {
				return again, false, err
			} else if err = p.turn.Lock(ctx, struct{}{}); err == nil {
				err = done.begin(intent)
				p.turn.Unlock(struct{}{})
			}
		}
		if err == nil {
			err = await.Sleep(ctx, lateWorkLook)
		}
		if err != nil {
			return again, false, err
		}
	}
}

// goOn finishes what its request could not wait for. It begins once some scopes are in touch.
func (p *pursuit) goOn(ctx context.Context, awaited []vault.Scope) {
	ctx, cancel := context.WithTimeout(ctx, watchFor)
	defer cancel()
	for pause := firstRetry; pause < lastRetry; pause *= 2 {
		for _, in := range awaited {
			p.Node.AwaitFreshness(ctx, in.Space, in.ID, func(r freshness.Report) bool { return r.State.UpToDate() })
		}
		if await.Sleep(ctx, pause) != nil {
			return
		}
		again, over, err := p.clear(vault.WatchReads(ctx, p.Vault), p.newWork(), lateWorkWait, lateWorkQuiet)
		if isForGood(err) {
			return
		} else if p.Life.LogFailure("redacting late work", err); err != nil {
			continue
		} else if awaited = again.outOfTouch(); over && len(awaited) == 0 {
			return
		}
	}
}

// isBeingWritten reports whether another device has just saved.
func (s *survey) isBeingWritten() bool {
	return slices.ContainsFunc(s.family, func(m member) bool {
		return slices.ContainsFunc(m.log, func(r vault.Revision) bool {
			return r.Author != s.Catalog.Device.ID() && (time.Since(r.Written) < lateWorkWait || r.Typed && time.Since(r.Written) < typingTime)
		})
	})
}

// errLeft is the answer while a place that this user may change still has the words.
func errLeft() error {
	return schema.Errorf(schema.CodeTimeout, "it is not finished: the words are in something that came meanwhile").
		WithHint("keep this device online, and redact again once your colleagues' saves have the clean text")
}
