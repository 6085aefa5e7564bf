package worker

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/load/measure"
	"harborline/load/plan"
)

// operation is something that one of the worker's devices does at a time.
type operation struct {
	at time.Duration
	by *member
	id int32
	do func(m *member, ctx context.Context, id int32)
}

// operations lists what is left for this worker to do.
func (w *worker) operations() []operation {
	var ops []operation
	addSince := func(since, at time.Duration, by plan.PeerID, id int, do func(*member, context.Context, int32)) {
		if m := w.members[by]; m != nil && at >= since {
			ops = append(ops, operation{at, m, int32(id), do})
		}
	}
	add := func(at time.Duration, by plan.PeerID, id int, do func(*member, context.Context, int32)) {
		addSince(w.began, at, by, id, do)
	}
	for id, write := range w.plan.Writes {
		if write.Timed() {
			add(write.At, write.Author, id, (*member).write)
		}
	}
	for id, c := range w.plan.Changes {
		addSince(w.began-w.down, c.At, c.Signer, id, (*member).change)
		if !c.Revoke {
			for _, device := range w.plan.People[w.plan.Grants[c.Grant].Person].Devices {
				add(c.At, device, id, (*member).noteGrant)
			}
		}
	}
	for id, s := range w.plan.Suspensions {
		addSince(w.began-w.down, s.At, w.plan.Keeper(), id, (*member).suspend)
	}
	for id, imp := range w.plan.Imports {
		add(imp.At, imp.Author, id, (*member).importDocuments)
	}
	slices.SortStableFunc(ops, func(a, b operation) int { return cmp.Compare(a.at, b.at) })
	return ops
}

// rehearse derives the keys and IDs that the worker's operations need, so that the load does not pay for them.
func (w *worker) rehearse() error {
	for id, write := range w.plan.Writes {
		if w.members[write.Author] != nil && write.Kind != plan.Preloaded {
			if _, err := w.writer.found(w.plan.ScopeOf(plan.WriteID(id))); err != nil {
				return err
			}
		}
	}
	for _, c := range w.plan.Changes {
		if grant := w.plan.Grants[c.Grant]; w.members[c.Signer] != nil {
			w.plan.Card(grant.Person)
			if _, err := w.writer.found(grant.Scope); err != nil {
				return err
			}
		}
	}
	return nil
}

// drive starts each operation on time, whether or not earlier ones have ended.
func (w *worker) drive(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	slots := make(chan struct{}, maxInFlight)
	for _, op := range w.operations() {
		// Waking for a batch at a time saves a timer for most operations.
		if op.at-preparation > w.now() && !w.sleepUntil(ctx, op.at-preparation*3/4) {
			return
		}
		select {
		case slots <- struct{}{}:
		case <-ctx.Done():
			return
		}
		running.Go(func() {
			defer func() { <-slots }()
			op.do(op.by, ctx, op.id)
		})
	}
}

// attempt prepares an operation that is due at a time, sends it then, and logs the outcome.
func (m *member) attempt(ctx context.Context, o measure.Observation, failure measure.Kind, doing string, prepare func(context.Context) (send func() error, err error)) bool {
	due := o.At
	// The peer's own timeout comes first, so that a write's version is still learned.
	limited, cancel := context.WithTimeout(ctx, due+timeout+time.Second-m.now())
	defer cancel()
	_, up := m.current()
	select {
	case <-up:
	case <-limited.Done():
	}
	send, err := prepare(limited)
	if err == nil {
		m.sleepUntil(limited, due)
		o.Lag = m.now() - due
		err = send()
	}
	if ctx.Err() != nil {
		return false
	}
	if o.Peer, o.At = m.id, m.now(); err != nil {
		o.Kind = failure
		m.failed.Add(1)
		m.problem(m.id, doing, err)
	}
	m.observed.Add(o)
	return err == nil
}

func (m *member) write(ctx context.Context, id int32) {
	write := m.plan.Writes[id]
	var draft *Draft
	var failure error
	prepare := func(ctx context.Context) (_ func() error, err error) {
		draft, err = m.writer.Draft(plan.WriteID(id))
		return func() error {
			failure = draft.Commit(ctx, m.client, client.Saved, max(write.At+timeout-m.now(), time.Millisecond))
			return failure
		}, err
	}
	if m.attempt(ctx, measure.Observation{Kind: measure.WriteSaved, ID: id, At: write.At}, measure.WriteFailed, "write", prepare) {
		m.saved.Add(1)
		m.savedBlobs.Add(int64(write.Blobs))
		l, _ := m.current()
		if err := draft.settleSum(ctx, m.client, write.Doc); err != nil && l != nil && l.ctx.Err() == nil {
			m.problem(m.id, "read its own write", err)
		}
	} else if m.excuses(plan.WriteID(id), failure) {
		m.observed.Add(measure.Observation{Kind: measure.WriteExcused, Peer: m.id, ID: id, At: m.now()})
	}
}

// excuses reports whether the plan accounts for a write that has just failed. Only parking excuses a timeout.
func (w *worker) excuses(id plan.WriteID, failure error) bool {
	now, write := w.now(), w.plan.Writes[id]
	code := client.CodeOf(failure)
	if (code == client.CodeUpgrade || code == client.CodeTimeout) &&
		w.plan.MayBeParked(w.plan.Scopes[w.plan.ScopeOf(id)].Space, write.Author, plan.Span{From: write.At, To: now}) {
		return true
	}
	return now < write.At+timeout &&
		(w.plan.Interrupted(id, now) || w.plan.Premature(id) && code == client.CodeUnavailable)
}

func (m *member) change(ctx context.Context, id int32) {
	c := m.plan.Changes[id]
	grant := m.plan.Grants[c.Grant]
	doing, prepareIn := "grant", m.prepareGrant
	if c.Revoke {
		doing, prepareIn = "revoke", m.prepareRevoke
	}
	prepare := func(ctx context.Context) (func() error, error) {
		space, err := m.writer.found(grant.Scope)
		if err != nil {
			return nil, err
		}
		return prepareIn(ctx, space.Scope(grant.Scope), grant)
	}
	if m.attempt(ctx, measure.Observation{Kind: measure.ChangeDone, ID: id, At: c.At}, measure.ChangeFailed, doing, prepare) {
		m.changes.Add(1)
	}
}

func (m *member) prepareGrant(ctx context.Context, scope string, grant plan.Grant) (func() error, error) {
	request := client.GrantRequest{Who: m.plan.Card(grant.Person).String(), Scope: scope, Level: client.Read}
	if grant.Write {
		request.Level = client.Write
	}
	return func() error {
		_, err := m.client.Grant(ctx, request)
		return err
	}, nil
}

// prepareRevoke removes a cascade's editor, and otherwise looks up the one grant to cut.
func (m *member) prepareRevoke(ctx context.Context, scope string, grant plan.Grant) (func() error, error) {
	person := m.keys.Person(grant.Person).Person().String()
	request := client.RevokeRequest{Scope: scope, Who: person}
	if !grant.Cascaded {
		everyone, err := m.client.Who(ctx, scope)
		if err != nil {
			return nil, err
		}
		i := slices.IndexFunc(everyone, func(a client.Access) bool { return a.Person == person && len(a.Grants) > 0 })
		if i < 0 {
			return nil, errors.New("the owner's device does not know of a grant that should have reached it")
		}
		request = client.RevokeRequest{Scope: scope, Grant: everyone[i].Grants[0]}
	}
	return func() error {
		revocation, err := m.client.Revoke(ctx, request)
		if revocation.Record == "" {
			return cmp.Or(err, errors.New("nothing was cut"))
		}
		if request.Grant != "" && client.CodeOf(err) == client.CodeStillHasAccess && revocation.Confirmation.Confirmed {
			err = nil // Only this grant was to end.
		}
		// A cut that is not confirmed in time stands, and is late all the same.
		record, garbled := authority.ParseRecordID(revocation.Record)
		if garbled == nil {
			m.journal.Revoked(m.device().ID(), record, err == nil)
		}
		return errors.Join(err, garbled)
	}, nil
}

// noteGrant logs the device's byte counts as someone else grants its person access.
func (m *member) noteGrant(ctx context.Context, id int32) {
	at := m.plan.Changes[id].At
	m.sleepUntil(ctx, at)
	if l, _ := m.current(); l != nil {
		m.observed.Add(measure.Observation{Kind: measure.Granted, Peer: m.id, At: at, Received: l.port.Received(), Allowed: l.allowed.Load()})
	}
}

func (m *member) importDocuments(ctx context.Context, id int32) {
	imp := m.plan.Imports[id]
	if !m.sleepUntil(ctx, imp.At) {
		return
	}
	if err := m.writer.importAll(ctx, m.client, imp, m.plan.End+timeout-imp.At); err != nil {
		m.problem(m.id, "import", err)
		return
	}
	now := m.now()
	for _, doc := range imp.Docs {
		m.observed.Add(measure.Observation{Kind: measure.WriteSaved, Peer: m.id, ID: int32(m.plan.Docs[doc].Writes[0]), At: now})
	}
}
