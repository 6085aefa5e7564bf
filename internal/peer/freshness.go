package peer

import (
	"context"
	"time"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/freshness"
)

// Package freshness decides whether a copy is current. This file makes questions wait for that, and puts it in words.

// trailingWait is how long a question waits for a write that this peer has heard of.
const trailingWait = 300 * time.Millisecond

// reasons says why a copy in each state is not current.
var reasons = map[freshness.State]string{
	freshness.Full:            "there is something newer, and this peer has no room for it",
	freshness.FetchingRecords: "this peer is still fetching what it missed",
	freshness.Fetching:        "this peer is still fetching what it missed",
	freshness.Connecting:      "no other peer has answered yet",
	freshness.Offline:         "no other peer is in reach",
	freshness.CutOff:          "too few of the space's hosts are in reach",
	freshness.Trailing:        "newer writes are still arriving",
}

// recordsOnly stands for a space's records, where a scope is expected.
var recordsOnly authority.ScopeID

func (p *Peer) describeFreshness(space authority.SpaceID, report freshness.Report) client.Freshness {
	return client.Freshness{Current: report.State.Current(), AsOf: p.lastSync(space, report), Reason: reasons[report.State]}
}

// freshnessOf says how a scope stands, without waiting.
func (p *Peer) freshnessOf(in vault.Scope) client.Freshness {
	return p.describeFreshness(in.Space, p.node.Freshness(in.Space, in.ID))
}

// awaitReport waits until a scope's report, or the records', is good enough, or until a time.
func (p *Peer) awaitReport(in vault.Scope, until time.Time, enough func(freshness.Report) bool) freshness.Report {
	if report := p.node.Freshness(in.Space, in.ID); enough(report) {
		return report
	}
	ctx, cancel := context.WithDeadline(p.ctx, until)
	defer cancel()
	return p.node.AwaitFreshness(ctx, in.Space, in.ID, enough)
}

func settled(r freshness.Report) bool { return !r.State.InProgress() }

// awaitCatchUp waits, after a start, a sleep or a grant, until a scope has been compared with
// another peer's copy and its keys have come. With no peer in reach it returns at once.
func (p *Peer) awaitCatchUp(in vault.Scope) {
	if p.node.Freshness(in.Space, in.ID).Opening {
		p.awaitReport(in, time.Now().Add(joinWait), func(r freshness.Report) bool { return !r.Opening })
		p.waitWhile(p.ctx, func() bool { return p.vault.AwaitsKey(in) })
	}
}

// awaitItems is for a question about a scope's documents. It waits while the scope is being fetched, and
// refuses if something newer is known to exist and has not come within joinWait of the question.
func (p *Peer) awaitItems(in vault.Scope, asked time.Time) (client.Freshness, error) {
	report := p.awaitReport(in, asked.Add(joinWait), settled)
	if report.State == freshness.Trailing {
		report = p.awaitReport(in, time.Now().Add(trailingWait), func(r freshness.Report) bool { return r.State != freshness.Trailing })
	}
	if report.State <= freshness.Fetching {
		return client.Freshness{}, p.errBehind(in.Space, report.State)
	}
	p.waitWhile(p.ctx, func() bool { return p.vault.AwaitsKey(in) })
	return p.describeFreshness(in.Space, report), nil
}

// awaitRecords is awaitItems for a question of access. A peer that may have forgotten a
// revocation does not answer on the word of peers that cannot speak for the hosts.
func (p *Peer) awaitRecords(in vault.Scope, asked time.Time) (client.Freshness, error) {
	report := p.awaitReport(vault.Scope{Space: in.Space, ID: recordsOnly}, asked.Add(joinWait), settled)
	if report.State == freshness.FetchingRecords {
		return client.Freshness{}, p.errBehind(in.Space, report.State)
	}
	if hosted, _ := inGraph(p, in.Space, func(g *authority.Graph) (bool, error) { return len(g.Hosts()) > 0, nil }); hosted && report.Unproven && report.State != freshness.Offline {
		return client.Freshness{}, client.Errorf(client.CodeUnavailable, "this peer's copy of %s is new, or was put back from a backup, and may lack a revocation",
			p.scopePath(rootOf(in.Space))).WithHint("it answers once it has reached the space's hosts; `harborline status` shows how far it is")
	}
	return p.describeFreshness(in.Space, report), nil
}

func (p *Peer) errBehind(space authority.SpaceID, state freshness.State) error {
	if state == freshness.Full {
		return client.Errorf(client.CodeFull, "%s has changed, and this peer's disk or quota is too full to fetch the change", p.scopePath(rootOf(space))).
			WithHint("free some space; until then a version that is here can be read by its full ID")
	}
	return client.Errorf(client.CodeUnavailable, "this peer is still fetching what it missed in %s", p.scopePath(rootOf(space))).
		WithHint("try again when `harborline status` shows the space in sync; writes work meanwhile")
}
