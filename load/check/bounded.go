package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harborline/internal/identity"
	"harborline/load/check/model"
)

// cutTrace is what machines saw of one cut. Its times count from Run.Healed, which they share.
type cutTrace struct {
	_      struct{} `cbor:",toarray"`
	Cut    key
	Copies []hostCopy
	// Sends are the last frames that went out under it.
	Sends []cutSend
}

type cutSend struct {
	_        struct{} `cbor:",toarray"`
	From, To uint32
	At       int64
	// Lease is what the sender's records gave the space then.
	Lease time.Duration
}

// compare orders sends by how recent a confirmed cut their senders had to have.
func (s cutSend) compare(other cutSend) int {
	return cmp.Compare(s.At-int64(s.Lease), other.At-int64(other.Lease))
}

func (r *replay) cutSend(at int64, to identity.DeviceID) cutSend {
	return cutSend{From: prefix(r.peer.device), To: prefix(to), At: r.run.sinceHealed(at), Lease: r.view.Lease()}
}

// audience is a device, and a scope of which it was sent something.
type audience struct {
	device identity.DeviceID
	scope  model.ID
}

// noteSend remembers a permitted send that some cut may yet turn out to forbid. An upload
// to a host is left out, since a peer without a lease must still be able to save.
func (r *replay) noteSend(at int64, to identity.DeviceID, scope model.ID) {
	if len(r.cutsAgainst(to)) > 0 && !r.view.Host(to) {
		r.lastSent[audience{to, scope}] = r.cutSend(at, to)
	}
}

// blame charges a cut that has just joined the view with the sends that it forbids.
func (r *replay) blame(cut *model.Node) {
	for to, send := range r.lastSent {
		if r.view.DeviceLevel(to.device, to.scope) >= model.Hold {
			continue
		}
		delete(r.lastSent, to)
		r.charge(cut, send)
	}
}

// blameSeen charges the cuts that the sender already had with a send that they forbid.
func (r *replay) blameSeen(at int64, to identity.DeviceID) {
	for _, cut := range r.view.CutsAgainst(to) {
		r.charge(cut, r.cutSend(at, to))
	}
}

func (r *replay) charge(cut *model.Node, send cutSend) {
	if last, ok := r.lastUnder[cut]; !ok || send.compare(last) > 0 {
		r.lastUnder[cut] = send
	}
}

// blameUnheard does the same, as a life ends, for the cuts that never reached it.
func (r *replay) blameUnheard() {
	for to := range r.lastSent {
		for _, cut := range r.cutsAgainst(to.device) {
			if !r.view.Has(cut) {
				r.view.Add(cut)
				r.blame(cut)
			}
		}
	}
}

func (t *trial) traceCuts() (traces []cutTrace) {
	for _, r := range t.records {
		if !r.IsCut() {
			continue
		}
		trace := cutTrace{Cut: keyOf(r.ID), Copies: t.hostCopies(t.cutHoldings[r])}
		for i := range trace.Copies {
			c := &trace.Copies[i]
			c.From, c.Until = t.run.sinceHealed(c.From), t.run.sinceHealed(c.Until)
		}
		if send, ok := t.lastUnder[r.node]; ok {
			trace.Sends = []cutSend{send}
		}
		if len(trace.Copies)+len(trace.Sends) > 0 {
			traces = append(traces, trace)
		}
	}
	return traces
}

// judgeConfirmations checks that no revoker was told too early that the lease had begun to run out.
// It needs all the hosts' histories.
func (t *trial) judgeConfirmations() {
	for cut, holdings := range t.cutHoldings {
		for _, reported := range t.machine.revoked[keyOf(cut.ID)] {
			if reported.C&flagConfirmed != 0 && len(t.hostsAt(reported.At)) > 0 {
				t.found.expect(onMajority(t.hostCopies(holdings)) <= reported.At, BoundedExposure,
					"peer %v reported cut %v as confirmed before it was durable on a majority of the hosts", short(t.machine.device(reported.A)), short(cut.ID))
			}
		}
	}
}

// judgeExposure checks that nothing was sent under a cut once it had been confirmed for a whole lease.
func judgeExposure(traces []cutTrace, found tally) {
	byCut := map[key]cutTrace{}
	for _, trace := range traces {
		joined := byCut[trace.Cut]
		byCut[trace.Cut] = cutTrace{Copies: append(joined.Copies, trace.Copies...), Sends: append(joined.Sends, trace.Sends...)}
	}
	for cut, trace := range byCut {
		confirmed := onMajority(trace.Copies)
		if confirmed == never {
			continue
		}
		if len(trace.Sends) == 0 {
			found.pass(BoundedExposure)
			continue
		}
		last := slices.MaxFunc(trace.Sends, cutSend.compare)
		late := time.Duration(last.At - confirmed)
		found.expect(late < last.Lease, BoundedExposure, "peer %08x sent to %08x under cut %08x, %v after it was durable on a majority of the hosts, with a lease of %v",
			last.From, last.To, cut>>32, late.Round(time.Millisecond), last.Lease)
	}
}

// judgeTraces does so for several machines, where a cut's hosts and its senders may be on any of them.
func judgeTraces(summaries []Summary, found tally) {
	var all []cutTrace
	for _, s := range summaries {
		var traces []cutTrace
		if len(s.Traces) == 0 {
			continue
		}
		if err := cbor.Unmarshal(s.Traces, &traces); err != nil {
			found.gap(fmt.Errorf("the cuts of machine %d: %w", s.Machine, err), BoundedExposure)
		}
		all = append(all, traces...)
	}
	judgeExposure(all, found)
}
