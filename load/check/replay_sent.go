package check

import (
	"slices"

	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/load/check/history"
	"harborline/load/check/model"
)

func (r *replay) sent(e history.Event, to identity.DeviceID) {
	m := r.machine
	switch e.Kind {
	case evSentItem:
		r.sentItem(e, to, m.items[e.B])
	case evSentScope:
		r.sentContent(e.At, to, m.scopes[e.B].id, "a digest or hint")
		if r.view.Relay(to) {
			r.found.fail(PermittedSends, "peer %v sent the relay %v a digest or hint", r.name(), short(to))
		}
	case evSentForward:
		r.sentContent(e.At, to, m.items[e.B].Scope, "an item's ID")
		r.found.expect(r.view.Relay(to), PermittedSends, "peer %v asked %v, which is no relay, to pass on an item", r.name(), short(to))
	case evSentDate:
		r.found.expect(r.view.Host(to), PermittedSends, "peer %v showed a dated receipt to %v, which is no host", r.name(), short(to))
	case evSentRecords:
		r.sentRecords(to, r.life.list(e), m.copies)
	case evSentHeads:
		r.sentRecords(to, r.life.list(e), m.records)
	case evSentSpace:
		// A peer that is joining names the space to those in its link, so the
		// question is whether anyone admitted the receiver.
		if r.view.Known(r.peer.device) {
			r.found.expect(r.all.Known(to), NoMetadata, "peer %v named space %v to %v, which was never admitted", r.name(), short(r.id), short(to))
		}
	case evSentReceipt:
		c := m.items[e.B]
		at, ok := r.itemDurable[c]
		r.found.expect(ok && at <= e.At, SavedMeansTwo, "peer %v sent a receipt for %v before an fsync covered it", r.name(), short(c.ID))
		r.gaveReceipt(e.At, c)
	}
}

// sentContent judges anything that belongs to a scope by the sender's records.
func (r *replay) sentContent(at int64, to identity.DeviceID, scope model.ID, what string) (permitted bool) {
	if r.handsOverTo(to) {
		r.found.pass(PermittedSends)
		return true
	}
	permitted = r.view.Holds(to, scope)
	if permitted && scope != r.id.Public() {
		r.found.pass(PermittedSends)
		r.noteSend(at, to, scope)
		if len(r.cuts) > 0 {
			r.found.pass(NothingAfterRevocation)
		}
		return true
	}
	r.found.expect(r.view.Admitted(to), NoMetadata, "peer %v sent %s of space %v to %v, which it has not admitted", r.name(), what, short(r.id), short(to))
	r.found.expect(permitted, PermittedSends, "peer %v sent %s of scope %v to %v, which its records do not allow", r.name(), what, short(scope), short(to))
	if !permitted && r.view.LevelWithoutCuts(to, scope) >= model.Hold {
		r.found.fail(NothingAfterRevocation, "peer %v sent %s of scope %v to %v after seeing it cut", r.name(), what, short(scope), short(to))
		r.blameSeen(at, to)
	}
	return permitted
}

func (r *replay) handsOverTo(to identity.DeviceID) bool { return r.view.Successor(r.peer.device, to) }

func (r *replay) sentItem(e history.Event, to identity.DeviceID, c *content) {
	permitted := r.sentContent(e.At, to, c.Scope, "an item")
	past := r.rules.Past(c.heads)
	switch {
	case past == nil || !r.view.HasAll(c.heads):
		r.found.fail(NoNewEnemy, "peer %v sent %v to %v without holding the authority heads that it cites", r.name(), short(c.ID), short(to))
	case !permitted && past.DeviceLevel(to, c.Scope) < model.Hold && past.LevelWithoutCuts(to, c.Scope) >= model.Hold:
		r.found.fail(NoNewEnemy, "peer %v sent %v to %v, whom its author had seen cut", r.name(), short(c.ID), short(to))
	default:
		r.found.pass(NoNewEnemy)
	}

	_, stored := r.itemDurable[c]
	switch {
	case !stored && e.C&flagUnfinished != 0 && e.C&flagWrongBytes == 0 && r.peer.community:
		r.found.expect(carried(c) && (r.view.Host(r.peer.device) || r.view.Relay(r.peer.device)), NoSideDoor,
			"peer %v passed on a piece of %v, which only a host or a relay may do, and only with a version or a part", r.name(), short(c.ID))
		r.begun[c] = true
	case !stored && !r.passesOn(c, e.At):
		r.found.fail(NoSideDoor, "peer %v sent %v, which it never stored whole", r.name(), short(c.ID))
	case e.C&flagWrongBytes != 0:
		r.found.fail(NoSideDoor, "peer %v sent bytes that item %v does not account for", r.name(), short(c.ID))
	default:
		r.found.pass(NoSideDoor)
	}
	if e.C&flagPlaintext != 0 {
		r.found.fail(NoMetadata, "peer %v sent plaintext in %v to %v", r.name(), short(c.ID), short(to))
	}
	if !carried(c) && r.view.Relay(to) {
		r.found.fail(PermittedSends, "peer %v sent the relay %v an item that is neither a version nor a part", r.name(), short(to))
	}
	if c.Kind == item.Envelope {
		inherits := c.ForOwners() && r.view.OwnersDevice(to)
		if inherits {
			r.noteInherited(to, c)
		}
		r.found.expect(to == c.To || inherits || r.view.Host(to) || r.handsOverTo(to), KeysToReaders, "peer %v sent %v an envelope for someone else", r.name(), short(to))
	}
	if permitted && len(c.Blobs) > 0 {
		r.noteExposure(e.At, to, c)
	}
}

func (r *replay) noteInherited(to identity.DeviceID, envelope *content) {
	if r.inherited[envelope] == nil {
		r.inherited[envelope] = map[model.ID]*model.View{}
	}
	if before := r.inherited[envelope][to]; before == nil || before.Len() > r.view.Len() {
		r.inherited[envelope][to] = r.view.Clone()
	}
}

func carried(c *content) bool { return c.Kind == item.Version || c.Kind == item.Part }

// passesOn reports whether this peer is a relay that may send an item without storing it, and notes that it did.
func (r *replay) passesOn(c *content, at int64) bool {
	if !carried(c) || !r.view.Relay(r.peer.device) {
		return false
	}
	if first, ok := r.passedOn[c]; !ok || at < first {
		r.passedOn[c] = at
	}
	return true
}

// judgeRelays checks that what relays passed on had been stored whole by a community peer first.
// Of a version that was passed on only in part, it checks the author's right.
func (t *trial) judgeRelays() {
	for c := range t.begun {
		t.judgeAuthor(c)
	}
	for c, at := range t.passedOn {
		t.judgeAuthor(c)
		if t.run.alone() {
			t.found.expect(slices.ContainsFunc(t.holdings[c], func(h holding) bool { return h.peer.community && h.permitted && h.storedAt <= at }),
				NoSideDoor, "a relay sent %v before any host had stored it", short(c.ID))
		}
	}
}

func (r *replay) sentRecords(to identity.DeviceID, keys []key, by map[key]*record) {
	if r.handsOverTo(to) {
		r.found.pass(NoMetadata)
		return
	}
	if !r.view.Admitted(to) {
		r.found.fail(NoMetadata, "peer %v sent records or heads of space %v to %v, which it has not admitted", r.name(), short(r.id), short(to))
		return
	}
	r.found.pass(NoMetadata)
	if r.view.Member(to) {
		return
	}
	var notices []*model.View
	for _, end := range slices.Concat(r.view.CutsAgainst(to), r.view.RosterAgainst(to)) {
		notices = append(notices, r.rules.Past([]model.ID{end.ID}))
	}
	later := slices.IndexFunc(keys, func(k key) bool {
		rec := by[k]
		return rec == nil || rec.space != r.space || !slices.ContainsFunc(notices, func(v *model.View) bool { return v.Has(rec.node) })
	})
	r.found.expect(later < 0, RemovalEndsNews, "peer %v told removed device %v of a record from after its removal", r.name(), short(to))
}
