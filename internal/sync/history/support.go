package history

import (
	"cmp"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/base/collect"
	"harborline/internal/base/flat"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/observe"
)

// A version is supported, and so may be a document's current text, if its author
// is live, if a supported version builds on it, or if a live host or writer
// vouches for it. merges.go and approval.go have the exceptions. Any other version is set aside. This file keeps that up to date.

// Document is the versions of one resource.
type Document struct {
	ID    item.ResourceID
	Scope *Scope
	// Versions are those in memory. Past has the archived items and tombs the archived orders, if there are any.
	Versions    []*Entry
	Past, tombs *Shelf
	// restsUntil is how long after the node's start its items may be archived again.
	restsUntil time.Duration
	// Heads are the supported versions with no supported child, the current one first.
	Heads []*Entry
	// dormant are the versions that wait for an earlier one to be supported.
	dormant   []*Entry
	approvals approvals
	// unleased has each removed writer's last version that no lease had followed when the revocation came. It may be archived.
	unleased map[*Signer]item.ID
	// belated has each removed writer's last version that came after the revocation, in this run. It may be archived too.
	belated  map[*Signer]item.ID
	SetAside int
	Damaged  int
	Blobs    DocBlobs
	// RefersTo is the document that it replaces or is the margin of. It is known only for this device's unsaved work.
	RefersTo *item.Reference
	remains
}

// Signer is an author together with the grants that it named.
type Signer struct {
	Device identity.DeviceID
	Grants []authority.RecordID
	// Remarks is set for the signer of an author's remarks, which count for as long as the author may comment.
	Remarks bool
	// Live is set if its versions and vouches count. It is what the graph's Speaks says now.
	Live bool
	// revocationsStored is set once an item of its has come after its revocations, in this run.
	revocationsStored bool
	// number is its position in the archive, if it has one.
	number uint32
}

func (sg *Signer) appendKey(b []byte) []byte {
	if b = flat.AppendKeys(flat.AppendKey(b, sg.Device), sg.Grants); sg.Remarks {
		b = append(b, 1)
	}
	return b
}

// level returns what its versions take.
func (sg *Signer) level() authority.Level {
	if sg.Remarks {
		return authority.Comment
	}
	return authority.Write
}

// Signer returns an item's, which it makes if need be.
func (sc *Scope) Signer(it *item.Item) *Signer {
	return sc.signerLike(Signer{Device: it.Author, Grants: it.Grants, Remarks: it.IsRemark()})
}

// signerLike returns the scope's signer with the same key as another.
func (sc *Scope) signerLike(like Signer) *Signer {
	var buf [128]byte
	key := like.appendKey(buf[:0])
	sg := sc.bySigner[string(key)]
	if sg == nil {
		sg = &Signer{Device: like.Device, Grants: like.Grants, Remarks: like.Remarks}
		sg.Live = sc.Space.auth.Graph() == nil || sc.counts(sg) // While the store is read, the graph comes last.
		collect.Put(&sc.bySigner, string(key), sg)
		sc.Signers = append(sc.Signers, sg)
	}
	return sg
}

// counts reports whether a signer still has its level on the scope, or is a host.
func (sc *Scope) counts(sg *Signer) bool {
	return sc.Space.auth.Graph().Speaks(sg.Device, sc.ID, sg.level(), sg.Grants)
}

// Speaks reports whether an item lends support to versions. A host's word
// counts in a vouch, but not for what it wrote under a grant that is now revoked.
func (e *Entry) Speaks() bool {
	if !e.Signer.Live {
		return false
	}
	g := e.Scope.Space.auth.Graph()
	return e.Kind == item.Vouch || (e.Kind == item.Version && g.DeviceLevel(e.Signer.Device, e.Scope.ID) >= e.Signer.level())
}

func (sc *Scope) document(id item.ResourceID) *Document {
	d := sc.Space.Documents[id]
	if d == nil {
		d = &Document{ID: id, Scope: sc}
		collect.Put(&sc.Space.Documents, id, d)
		sc.Documents = append(sc.Documents, d)
	}
	return d
}

func (d *Document) add(version *Entry) {
	for _, parent := range version.Links {
		version.depth = max(version.depth, parent.depth+1)
	}
	d.Versions = append(d.Versions, version)
	if d.SetAside++; !version.Signer.Live {
		collect.Put(&d.belated, version.Signer, version.ID)
	}
}

// support marks a version and its ancestors as supported, and reports whether that was news.
func (d *Document) support(version *Entry) bool {
	if version.Supported {
		return false
	}
	version.Supported = true
	for todo := []*Entry{version}; len(todo) > 0; {
		e := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		d.SetAside--
		for _, parent := range e.Links {
			if !parent.Supported {
				parent.Supported = true
				todo = append(todo, parent)
			} else if i, found := slices.BinarySearchFunc(d.Heads, parent, byCurrency); found {
				d.Heads = slices.Delete(d.Heads, i, i+1)
			}
		}
	}
	i, _ := slices.BinarySearchFunc(d.Heads, version, byCurrency)
	d.Heads = slices.Insert(d.Heads, i, version)
	return true
}

func (d *Document) dropSupport() {
	d.Heads, d.dormant, d.approvals, d.SetAside = nil, nil, approvals{}, len(d.Versions)
	for _, e := range d.Versions {
		e.Supported, e.spoken, e.builtOn, e.Dormant = false, false, false, false
	}
}

// byCurrency puts the longest history first, so that writing on the current
// version stays current, and settles ties the same way everywhere.
func byCurrency(a, b *Entry) int {
	return cmp.Or(cmp.Compare(b.depth, a.depth), codec.CompareIDs(a.ID, b.ID))
}

// GiveSupport applies an item's support, and returns the documents that a vouch changed.
func (e *Entry) GiveSupport() (changed []*Document) {
	if !e.Speaks() {
		return nil
	}
	if e.Kind == item.Version {
		e.Doc.speakFor(e)
		return nil
	}
	for _, version := range e.Links {
		if version.Doc.speakFor(version) {
			changed = append(changed, version.Doc)
		}
	}
	return changed
}

// AnnounceChange tells the observer that the heads have changed.
func (d *Document) AnnounceChange() {
	s := d.Scope.Space
	s.effects.Changed(d)
	s.n.process.Emit(observe.Event{Kind: observe.DocumentChanged, Space: s.id, Scope: d.Scope.ID, Resource: d.ID})
}

// Recount works out the scope's support afresh, and returns each document's former heads.
func (sc *Scope) Recount() [][]*Entry {
	former := make([][]*Entry, len(sc.Documents))
	for i, d := range sc.Documents {
		former[i] = d.Heads
		d.dropSupport()
	}
	for _, e := range sc.Entries {
		e.GiveSupport()
	}
	sc.StaleSupport, sc.heldOver = false, false
	sc.holdOver()
	return former
}

// RecountAndTell recounts, and tells the observer of the documents that changed. Given a test of
// which items were in time, it first vouches for what those supported and nothing else does.
func (sc *Scope) RecountAndTell(inTime func(*Entry) bool) {
	sc.endKeptView()
	overdue := sc.StaleSupport // On a host, that is so if the revocation came before its seat.
	former := sc.Recount()
	if inTime != nil {
		sc.owesVouches = false
	}
	sc.keepSupported(inTime)
	for again := false; sc.RecallUnsupported(sc.Documents, again); again = true {
		sc.Recount()
		sc.keepSupported(inTime)
	}
	if sc.noteShown(); inTime != nil && sc.Held && !sc.owesVouches && !sc.disputeUndated() && sc.Space.n.disk.Failing() {
		sc.RecountSoon()
	}
	for i, d := range sc.Documents {
		if !slices.Equal(d.Heads, former[i]) {
			d.AnnounceChange()
		}
	}
	if sc.witness(); !sc.Space.auth.Host() || overdue {
		sc.Space.Evidence.Reconsider()
	}
}

// unsupported returns the versions that an item would give support to, and that have none.
func (e *Entry) unsupported() []*Entry {
	if e.Kind == item.Vouch {
		return slices.DeleteFunc(slices.Clone(e.Links), func(version *Entry) bool { return version.Supported || version.Dormant || version.Erased })
	} else if e.Kind == item.Version && !e.Supported && !e.Dormant && !e.Erased {
		return []*Entry{e}
	}
	return nil
}

// keepSupported vouches for the latest versions that were in time, after a recount. It gives them their
// support first, so that the vouches do not tell the observer of a change in each document.
func (sc *Scope) keepSupported(inTime func(*Entry) bool) {
	if inTime == nil || !sc.Held || sc.VouchLevel() == authority.None {
		return
	}
	var versions []*Entry
	for _, e := range slices.Backward(sc.Entries) {
		if e.Signer.Live {
			continue
		}
		if lacking := e.unproven(); len(lacking) > 0 && inTime(e) {
			for _, version := range lacking {
				version.Doc.speakFor(version)
			}
			versions = append(versions, lacking...)
		}
	}
	if !sc.vouch(versions) {
		sc.Recount()
		sc.owesVouches = sc.Space.n.disk.Failing() // Nothing else that stops it will pass.
		sc.Space.Recounts.At = sc.Space.effects.WakeIn(RecountAfter)
	}
}

// vouch reports whether it could for them all.
func (sc *Scope) vouch(versions []*Entry) bool {
	return sc.signFor(versions, sc.VouchLevel(), item.Body{Kind: item.Vouch})
}

// signFor publishes a vouch or a verdict for each batch of some versions, and reports whether it could for them all.
func (sc *Scope) signFor(versions []*Entry, level authority.Level, body item.Body) bool {
	for batch := range slices.Chunk(versions, item.MaxLinks) {
		body.Needs = IDs(batch)
		if err := sc.sign(level, body); err != nil {
			sc.Space.n.cfg.Log.Warn("could not store what is known of a removed writer's versions", "error", err)
			return false
		}
	}
	return true
}

// sign stamps, signs and publishes one of the items that the node makes by itself.
func (sc *Scope) sign(level authority.Level, body item.Body) (err error) {
	if body.Stamp, err = sc.Stamp(level); err != nil {
		return err
	}
	it, err := item.Sign(sc.Space.n.cfg.Device, body)
	if err != nil {
		return err
	}
	return sc.Space.effects.Publish(it, nil, false)
}

// RecountSoon has the versions that lack support looked at again.
func (sc *Scope) RecountSoon() {
	sc.owesVouches, sc.Space.Recounts.At = true, sc.Space.effects.WakeIn(RecountAfter)
}

// VouchLevel returns the level that makes this node's vouch count, or None.
func (sc *Scope) VouchLevel() authority.Level {
	switch s := sc.Space; {
	case s.auth.Graph().DeviceLevel(s.n.self, sc.ID) >= authority.Write:
		return authority.Write
	case s.auth.Host():
		return authority.Hold
	}
	return authority.None
}

// silenced returns the signers, among those of some devices, that are noted as live and no longer are.
func (sc *Scope) silenced(suspect func(identity.DeviceID) bool) (list []*Signer) {
	for _, sg := range sc.Signers {
		if sg.Live && suspect(sg.Device) && !sc.counts(sg) {
			list = append(list, sg)
		}
	}
	return list
}

// RetireSigners notes that, and returns them.
func (sc *Scope) RetireSigners(suspect func(identity.DeviceID) bool) []*Signer {
	retired := sc.silenced(suspect)
	for _, sg := range retired {
		sg.Live = false
	}
	return retired
}

// ReviveSigners follows each change by which a signer can come to count: a new host, a revocation that is void, or a record that the disk lost and is back.
func (s *Space) ReviveSigners() {
	for _, sc := range s.Scopes {
		revived := false
		for _, sg := range sc.Signers {
			if !sg.Live && sc.counts(sg) {
				sg.Live, revived = true, true
			}
		}
		if revived {
			sc.addSupport()
		}
	}
}

// addSupport gives the support that is missing and takes none away, since vouches may be on their way.
func (sc *Scope) addSupport() {
	for _, e := range sc.Entries {
		was := e.Supported
		changed := e.GiveSupport()
		if e.Supported != was {
			changed = append(changed, e.Doc)
		}
		for _, d := range changed {
			d.AnnounceChange()
		}
	}
}

// AfterRevocation deals with the versions that a revocation leaves without support. The revoker keeps all that
// counted until then, as remover.go says, and a host vouches for what was in time. Any other device keeps its view until those vouches
// can have arrived, and then a writer vouches for what it saved in time.
func (s *Space) AfterRevocation(revoker bool) {
	some, suspect := false, s.Recounts.Suspects()
	s.Recounts.checked, s.Recounts.checkedTo = s.auth.Graph(), s.auth.Graph().Len()
	for _, sc := range s.Scopes {
		switch retired := sc.RetireSigners(suspect); {
		case len(retired) == 0 && !sc.heldOver:
			if len(sc.verdicts.on) > 0 { // A second revocation of one signer can change who knew of the first.
				sc.RecountSoon()
			}
			continue
		case sc.recountsAtOnce(revoker):
			sc.RecountAndTell(sc.InTime())
		default:
			sc.StaleSupport = true
			sc.askForVouches()
			for _, sg := range retired {
				sc.inquire(sg)
			}
			sc.keepView(slices.DeleteFunc(retired, sc.keepsViewOf)) // Those that no new record has revoked.
			s.Recounts.At = s.effects.WakeIn(RecountAfter)
		}
		some = true
	}
	if some {
		s.Arrivals.PassOnRevoked()
		s.Evidence.afterRevocation()
	}
}

// recountsAtOnce reports whether this node waits for no vouches after a revocation, since it signs them itself.
func (sc *Scope) recountsAtOnce(revoker bool) bool {
	return sc.Held && (sc.Space.auth.Host() || revoker && sc.VouchLevel() != authority.None)
}

// askForVouches has a writer compare with its hosts before it recounts, or on a slow link every writer would repeat the vouches that are on their way.
func (sc *Scope) askForVouches() {
	if sc.VouchLevel() != authority.None {
		sc.Space.effects.FetchFromHosts(sc.Main, RecountAfter/2)
	}
}

// vouchAgain follows an erasure in some documents. A vouch names only the latest version, which may be the one that is gone.
func (sc *Scope) vouchAgain(docs []*Document) {
	if s := sc.Space; slices.ContainsFunc(docs, func(d *Document) bool { return d.SetAside > 0 }) {
		sc.RecountSoon()
		s.Evidence.Reconsider()
	}
}

// ResumeVouching follows a start. The last run may have ended before it could vouch.
func (s *Space) ResumeVouching() {
	for _, sc := range s.Scopes {
		sc.resumeKeptView()
		sc.noteShown()
	}
	s.Arrivals.resume()
	s.Evidence.resume()
	s.VouchForWhatIsSetAside()
}

// VouchForWhatIsSetAside has the set-aside versions looked at again, in case some were in time.
func (s *Space) VouchForWhatIsSetAside() {
	for _, sc := range s.Scopes {
		if sc.owesVouches = len(sc.verdicts.on) > 0 || slices.ContainsFunc(sc.Documents, func(d *Document) bool { return d.SetAside > 0 }); sc.owesVouches {
			s.Recounts.At = s.effects.WakeIn(RecountAfter)
		}
	}
}

// Recounts works out a space's support again after a revocation, once the vouches that go with it can have arrived.
type Recounts struct {
	space *Space
	// At is when, or zero.
	At time.Time
	// Confirmed is set if one of this device's own revocations has just been.
	Confirmed bool
	// ruled is set if a verdict has just come on a version that has support.
	ruled bool
	Kept  KeptViews
	// Every live signer counted by the first checkedTo records of the graph checked.
	checked   *authority.Graph
	checkedTo int
}

// Suspects returns a test of the devices whose signers have to be checked again.
func (rc *Recounts) Suspects() func(identity.DeviceID) bool {
	if g := rc.space.auth.Graph(); g != rc.checked { // Other records are void in it.
		return g.MaySilence(0)
	}
	return rc.checked.MaySilence(rc.checkedTo)
}

// Tick does those that are due.
func (rc *Recounts) Tick() {
	s := rc.space
	if rc.Confirmed {
		rc.Confirmed = false
		s.afterOwnRevocation()
	}
	if rc.ruled {
		rc.ruled = false
		for _, sc := range s.Scopes {
			sc.heedVerdicts()
		}
	}
	if !s.effects.Due(rc.At) {
		return
	}
	if !s.effects.HasVouches() {
		rc.At = s.effects.WakeIn(RecountAfter)
		return
	}
	rc.At = time.Time{}
	for _, sc := range s.Scopes {
		switch {
		case !sc.Held:
		case sc.StaleSupport, sc.owesVouches && !s.n.disk.Failing():
			sc.RecountAndTell(sc.InTime())
		case sc.owesVouches:
			rc.At = s.effects.WakeIn(RecountAfter)
		}
	}
	s.effects.Recounted()
}

// Stamp returns what this node signs a new item with, if it has a level in the scope.
func (sc *Scope) Stamp(level authority.Level) (item.Stamp, error) {
	if sc == nil || !sc.Held {
		return item.Stamp{}, ErrForbidden
	}
	s := sc.Space
	grants, ok := s.auth.Graph().Proof(s.n.self, sc.ID, level)
	if !ok {
		return item.Stamp{}, ErrForbidden
	}
	if err := s.auth.MergeHeads(); err != nil {
		return item.Stamp{}, err
	}
	return item.Stamp{Space: s.id, Scope: sc.ID, Heads: slices.Clone(s.auth.Graph().Heads()), Grants: slices.Clone(grants),
		Rank: uint64(sc.Main.Digest.Len())}, nil
}
