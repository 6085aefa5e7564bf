package awaitsync

import (
	"context"
	"time"

	"harborline/internal/app/lookup/catalog"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/freshness"
	"harborline/schema"
)

// Package freshness decides whether a copy is current. This file makes questions wait for that, and puts it in words.

// trailingWait is how long a question waits for a write that this peer has heard of.
const trailingWait = 300 * time.Millisecond

// Reasons says why a copy in each state is not current.
var Reasons = map[freshness.State]string{
	freshness.Full:            "there is something newer, and this peer has no room for it",
	freshness.FetchingRecords: "this peer is still fetching what it missed",
	freshness.Fetching:        "this peer is still fetching what it missed",
	freshness.Connecting:      "no other peer has answered yet",
	freshness.Offline:         "no other peer is in reach",
	freshness.CutOff:          "too few of the space's hosts are in reach and able to serve it",
	freshness.Trailing:        "newer writes are still arriving",
}

// Reason says why a copy is not current.
func Reason(report freshness.Report) string {
	if report.DateAlleged {
		return "a colleague's clock says that your last day has passed, so nothing is sent to you until it is set right or another colleague is online"
	}
	return Reasons[report.State]
}

// RecordsOnly stands for a space's records, where a scope is expected.
var RecordsOnly authority.ScopeID

// DescribeFreshness puts a report in the API's words.
func (a *Waiter) DescribeFreshness(space authority.SpaceID, report freshness.Report) schema.Freshness {
	return schema.Freshness{Current: report.State.UpToDate(), AsOf: a.LastSync(space, report), Reason: Reason(report)}
}

// AwaitReport waits until a scope's report, or the records', is good enough, or until a time.
func (a *Waiter) AwaitReport(in vault.Scope, until time.Time, enough func(freshness.Report) bool) freshness.Report {
	if report := a.Node.Freshness(in.Space, in.ID); enough(report) {
		return report
	}
	ctx, cancel := context.WithDeadline(a.Life.Ctx, until)
	defer cancel()
	return a.Node.AwaitFreshness(ctx, in.Space, in.ID, enough)
}

// Settled reports whether waiting longer would not change a report.
func Settled(r freshness.Report) bool { return !r.State.InProgress() }

// isAlone reports whether this is a phone that has not reached a home peer. On a weak signal its dials take seconds
// to fail, at every start and while its user looks on. So it answers as if they had failed, and says that it is not current.
func (a *Waiter) isAlone() bool { return a.Self.OnDemand && !a.Mesh.Status().Attached }

// orAlone widens what is enough for a peer that [Waiter.isAlone]. It still waits for what it is fetching.
func (a *Waiter) orAlone(enough func(freshness.Report) bool) func(freshness.Report) bool {
	alone := a.isAlone()
	return func(r freshness.Report) bool { return enough(r) || alone && r.State == freshness.Connecting }
}

// AwaitCatchUp waits, after a start, a sleep or a grant, until a scope has been compared with
// another peer's copy and its keys have come. With no peer in reach it returns at once.
func (a *Waiter) AwaitCatchUp(in vault.Scope) {
	if a.Node.Freshness(in.Space, in.ID).Opening {
		a.AwaitReport(in, time.Now().Add(JoinWait), a.orAlone(func(r freshness.Report) bool { return !r.Opening }))
		a.Life.WaitWhile(a.Life.Ctx, func() bool { return a.Vault.AwaitsKey(in) })
	}
}

// AwaitItems is for a question about a scope's documents. It waits while the scope is being fetched, and
// refuses if something newer is known to exist and has not come within joinWait of the question.
func (a *Waiter) AwaitItems(in vault.Scope, asked time.Time) (schema.Freshness, error) {
	report := a.AwaitReport(in, asked.Add(JoinWait), a.orAlone(Settled))
	if report.State == freshness.Trailing {
		report = a.AwaitReport(in, time.Now().Add(trailingWait), func(r freshness.Report) bool { return r.State != freshness.Trailing })
	}
	if report.State <= freshness.Fetching {
		return schema.Freshness{}, a.ErrBehind(in.Space, report.State)
	}
	a.Life.WaitWhile(a.Life.Ctx, func() bool { return a.Vault.AwaitsKey(in) })
	return a.DescribeFreshness(in.Space, report), nil
}

// AwaitRecords is awaitItems for a question of access. A peer that may have forgotten a
// revocation does not answer on the word of peers that cannot speak for the hosts.
func (a *Waiter) AwaitRecords(in vault.Scope, asked time.Time) (schema.Freshness, error) {
	report := a.AwaitReport(vault.Scope{Space: in.Space, ID: RecordsOnly}, asked.Add(JoinWait), Settled)
	if report.State == freshness.FetchingRecords {
		return schema.Freshness{}, a.ErrBehind(in.Space, report.State)
	}
	if hosted, _ := catalog.InGraph(a.Node, in.Space, func(g *authority.Graph) (bool, error) { return len(g.Hosts()) > 0, nil }); hosted && report.Unproven && report.State != freshness.Offline {
		return schema.Freshness{}, schema.Errorf(schema.CodeUnavailable, "this peer's copy of %s is new, was put back from a backup or is a restarted host's, and may lack a revocation",
			a.Catalog.ScopePath(catalog.RootOf(in.Space))).WithHint("it answers once it has reached the space's hosts; `harborline status` shows how far it is")
	}
	return a.DescribeFreshness(in.Space, report), nil
}

// ErrBehind is the refusal of a question about a space that is still being fetched.
func (a *Waiter) ErrBehind(space authority.SpaceID, state freshness.State) error {
	if state == freshness.Full {
		return schema.Errorf(schema.CodeFull, "%s has changed, and this peer's disk or quota is too full to fetch the change", a.Catalog.ScopePath(catalog.RootOf(space))).
			WithHint("free some space; until then a version that is here can be read by its full ID")
	}
	return schema.Errorf(schema.CodeUnavailable, "this peer is still fetching what it missed in %s", a.Catalog.ScopePath(catalog.RootOf(space))).
		WithHint("try again when `harborline status` shows the space in sync; writes to the documents that are here work meanwhile")
}
