package cli

import (
	"context"
	"slices"

	"harborline/client"
)

type lateCmd struct {
	List   lateListCmd   `cmd:"" help:"List the revocations that were signed by someone already removed."`
	Accept lateAcceptCmd `cmd:"" help:"Make such a revocation your own."`
	Reject lateRejectCmd `cmd:"" help:"Drop it, or if it got in, grant again what it took."`
}

type lateListCmd struct {
	Space string `arg:"" complete:"scope"`
}

func (l lateListCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	cuts, err := c.LateCuts(ctx, l.Space)
	if err != nil {
		return err
	}
	return e.result(cuts, func() {
		if len(cuts) == 0 {
			e.note("No late revocation waits for review.")
		}
		for _, cut := range cuts {
			describeLateCut(e.say, cut)
		}
	})
}

func describeLateCut(line func(string, ...any), cut client.LateCut) {
	effect := "has since lost access, is in force and has ended"
	if cut.Held {
		effect = "had lost access, is held back and would end"
	}
	line("%s, signed by %s on a device that %s:", short(cut.Record), cut.Names.Of(cut.By), effect)
	for _, grant := range cut.Grants {
		line("  %s", describeGrant(cut.Names, grant))
	}
	for _, also := range cut.Also {
		line("  and would %s", also)
	}
}

// lateDecision names a late cut.
type lateDecision struct {
	Space  string `arg:"" complete:"scope"`
	Record string `arg:"" help:"Its ID from \"harborline inbox late list\"."`
}

type lateAcceptCmd struct {
	lateDecision
	waitingFlags
}

func (a lateAcceptCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	cut, err := c.ReviewLateCut(ctx, client.LateCutReview{Space: a.Space, Record: a.Record, Accept: true, Waiting: a.waiting()})
	return changed(err, func() error { return showReviewed(e, cut, "Ended") })
}

type lateRejectCmd struct{ lateDecision }

func (r lateRejectCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	cut, err := c.ReviewLateCut(ctx, client.LateCutReview{Space: r.Space, Record: r.Record})
	return changed(err, func() error { return showReviewed(e, cut, "Kept") })
}

func showReviewed(e *env, cut client.ReviewedCut, verb string) error {
	return e.result(cut, func() {
		for _, grant := range cut.Grants {
			if slices.Contains(cut.Skipped, grant.Grant) {
				e.say("Only an owner can restore: %s", describeGrant(cut.Names, grant))
			} else {
				e.say("%s: %s", verb, describeGrant(cut.Names, grant))
			}
		}
		e.confirmation(cut.Confirmation)
	})
}
