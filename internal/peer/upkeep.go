package peer

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"harborline/internal/app/merging/leftovers"
	"harborline/internal/app/merging/trails"
	"harborline/internal/app/people/access"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/content/vault"
)

// runUpkeep does a device's background work: after each change, and at intervals.
func (p *Peer) runUpkeep(ctx context.Context) {
	p.life.Go(p.guestKeeper.Run)
	p.life.Go(p.lateCuts.Run)
	p.life.Go(p.Redacting.Run)
	p.life.Go(p.neighbours.Update)
	p.life.Go(p.Nearby.Run)
	p.life.Go(func(ctx context.Context) { p.Devices.KeepSeekingHosts(ctx, p.config.ReviewEvery) })
	p.watchTrails(p.originals, "withdrawing public copies", p.Publishing.WithdrawDue)
	p.watchTrails(p.pinned, "moving pins", trails.Whole(p.Documents.MovePins))
	p.watchTrails(p.erased, "noting erased documents' histories", func(ctx context.Context, space authority.SpaceID, _ trails.Only) ([]vault.Trail, error) {
		if err := p.Publishing.EraseCopiesOfErased(ctx, space); ctx.Err() == nil {
			p.life.LogFailure("erasing the public copies of erased versions", err)
		}
		if err := p.Documents.Moves().DropOvertaken(ctx, p.catalog, space); errors.Is(err, trails.ErrTooEarly) {
			return nil, err
		} else if ctx.Err() == nil {
			p.life.LogFailure("deleting the copies of erased documents", err)
		}
		return leftovers.Finder{Catalog: p.catalog}.NoteHistories(ctx, space)
	})
	for _, space := range p.node.Spaces() {
		p.erased.Review(space)
	}
	p.life.LogFailure("repeating erasures under a new key", p.Devices.RepeatErasures(ctx))
	p.life.LogFailure("dropping the hashes of erased files", p.Documents.ForgetFingerprints())
	p.AccessLog.Clerk.Resume()
	p.life.LogFailure("listing withdrawn invitations", p.Invitations.ListWithdrawals())
	p.Spaces.ForgetIntroductions()
	p.Devices.ReportRecoveryFile()
	jittered := func() time.Duration { return p.config.ReviewEvery/2 + rand.N(p.config.ReviewEvery) }
	review := time.NewTimer(jittered())
	defer review.Stop()
	defer p.tendHandouts()
	timesSaved, absentees := time.Now(), access.Absentees{Access: p.Access}
	for {
		select {
		case <-ctx.Done():
			return
		case <-review.C:
			p.Hosting.Review(ctx)
			absentees.Seek(ctx)
			p.life.LogFailure("closing invitations", p.Invitations.CloseExpiredInvitations())
			p.Devices.ReportRecoveryFile()
			p.neighbours.Update(ctx) // before it listens on another network
			if p.hasMoved() {
				p.Spaces.ForgetIntroductions()
			}
			for _, space := range p.node.Spaces() {
				p.life.LogFailure("introducing this device", p.Spaces.Introduce(space))
				p.life.LogFailure("finishing a deletion", p.Erasing.FinishDeletions(space))
				p.Hosting.IntroduceHosts(ctx, space)
				p.Preparing.Report(space)
			}
			if time.Since(timesSaved) > saveSyncTimesEvery {
				p.Arrival.SaveSyncTimes()
				timesSaved = time.Now()
			}
			p.tendHandouts()
			review.Reset(jittered())
			continue
		case <-p.Nearby.Moved:
			p.neighbours.Update(ctx)
			if p.hasMoved() {
				p.Spaces.ForgetIntroductions()
				p.upkeep.MarkAll()
			}
			continue
		case <-p.upkeep.Due():
		}
		spaces := p.upkeep.Take(p.node.Spaces)
		for _, space := range spaces {
			p.life.LogFailure("finishing retirements", p.Devices.FinishRetirements(space))
			p.life.LogFailure("enrolling this person's devices", p.ledger.EnrolOwnDevices(space))
			p.life.LogFailure("following the list of members", p.Members.FollowByDefault(space))
			p.life.LogFailure("repeating a limit on history", p.Retention.Adopt(space))
			p.life.LogFailure("finishing a deletion", p.Erasing.FinishDeletions(space))
			_, err := p.Access.EndGrantsToDeleted(space)
			p.life.LogFailure("ending a deleted group's access", err)
			p.life.LogFailure("starting later rules", p.upgrading.Review(space))
			p.originals.Review(space)
			p.pinned.Review(space)
			p.guestKeeper.Review(space)
			p.Preparing.Report(space)
			p.life.LogFailure("introducing this device", p.Spaces.Introduce(space))
		}
		p.life.LogFailure("remembering spaces", p.Joining.RememberSpaces(spaces))
		p.life.LogFailure("reviewing notices", p.Joining.ReviewNotices())
		_ = await.Sleep(ctx, upkeepPause) // the loop ends with ctx
	}
}

func (p *Peer) watchTrails(w *trails.Watcher, doing string, job trails.Job) {
	p.life.Go(func(ctx context.Context) { w.Run(ctx, p.vault, job, func(err error) { p.life.LogFailure(doing, err) }) })
}
