package replicate

import (
	"cmp"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/base/flat"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// A version is supported, and so may be a document's current text, if its author
// is live, if a supported version builds on it, or if a live host or writer
// vouches for it. merges.go and approval.go have the exceptions. Any other version is set aside. This file keeps that up to date.

// document is the versions of one resource.
type document struct {
	id    item.ResourceID
	scope *scope
	// versions are those in memory. past has the archived items and tombs the archived orders, if there are any.
	versions    []*entry
	past, tombs *shelf
	// restsUntil is how long after the node's start its items may be archived again.
	restsUntil time.Duration
	// heads are the supported versions with no supported child, the current one first.
	heads []*entry
	// dormant are the versions that wait for an earlier one to be supported.
	dormant   []*entry
	approvals approvals
	// unleased has each removed writer's last version that no lease had followed when the cut came. It may be archived.
	unleased map[*signer]item.ID
	// belated has each removed writer's last version that came after the cut, in this run. It may be archived too.
	belated  map[*signer]item.ID
	setAside int
	damaged  int
	blobs    docBlobs
	remains
}

// signer is an author together with the grants that it named.
type signer struct {
	device identity.DeviceID
	grants []authority.RecordID
	// remarks is set for the signer of an author's remarks, which count for as long as the author may comment.
	remarks bool
	// live is set if its versions and vouches count. It is what the graph's Speaks says now.
	live bool
	// cutsStored is set once an item of its has come after its cuts, in this run.
	cutsStored bool
	// number is its position in the archive, if it has one.
	number uint32
}

func (sg *signer) appendKey(b []byte) []byte {
	if b = flat.AppendKeys(flat.AppendKey(b, sg.device), sg.grants); sg.remarks {
		b = append(b, 1)
	}
	return b
}

// level returns what its versions take.
func (sg *signer) level() authority.Level {
	if sg.remarks {
		return authority.Comment
	}
	return authority.Write
}

func (sc *scope) signer(it *item.Item) *signer {
	return sc.signerLike(signer{device: it.Author, grants: it.Grants, remarks: it.IsRemark()})
}

// signerLike returns the scope's signer with the same key as another.
func (sc *scope) signerLike(like signer) *signer {
	var buf [128]byte
	key := like.appendKey(buf[:0])
	sg := sc.bySigner[string(key)]
	if sg == nil {
		sg = &signer{device: like.device, grants: like.grants, remarks: like.remarks}
		sg.live = sc.s.graph == nil || sc.counts(sg) // While the store is read, the graph comes last.
		put(&sc.bySigner, string(key), sg)
		sc.signers = append(sc.signers, sg)
	}
	return sg
}

// counts reports whether a signer still has its level on the scope, or is a host.
func (sc *scope) counts(sg *signer) bool {
	return sc.s.graph.Speaks(sg.device, sc.id, sg.level(), sg.grants)
}

// speaks reports whether an item lends support to versions. A host's word
// counts in a vouch, but not for what it wrote under a grant that is now cut.
func (e *entry) speaks() bool {
	if !e.signer.live {
		return false
	}
	g := e.scope.s.graph
	return e.kind == item.Vouch || (e.kind == item.Version && g.DeviceLevel(e.signer.device, e.scope.id) >= e.signer.level())
}

func (sc *scope) document(id item.ResourceID) *document {
	d := sc.s.documents[id]
	if d == nil {
		d = &document{id: id, scope: sc}
		put(&sc.s.documents, id, d)
		sc.documents = append(sc.documents, d)
	}
	return d
}

func (d *document) add(version *entry) {
	for _, parent := range version.links {
		version.depth = max(version.depth, parent.depth+1)
	}
	d.versions = append(d.versions, version)
	if d.setAside++; !version.signer.live {
		put(&d.belated, version.signer, version.id)
	}
}

// support marks a version and its ancestors as supported, and reports whether that was news.
func (d *document) support(version *entry) bool {
	if version.supported {
		return false
	}
	version.supported = true
	for todo := []*entry{version}; len(todo) > 0; {
		e := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		d.setAside--
		for _, parent := range e.links {
			if !parent.supported {
				parent.supported = true
				todo = append(todo, parent)
			} else if i, found := slices.BinarySearchFunc(d.heads, parent, byCurrency); found {
				d.heads = slices.Delete(d.heads, i, i+1)
			}
		}
	}
	i, _ := slices.BinarySearchFunc(d.heads, version, byCurrency)
	d.heads = slices.Insert(d.heads, i, version)
	return true
}

func (d *document) dropSupport() {
	d.heads, d.dormant, d.approvals, d.setAside = nil, nil, approvals{}, len(d.versions)
	for _, e := range d.versions {
		e.supported, e.spoken, e.builtOn, e.dormant = false, false, false, false
	}
}

// byCurrency puts the longest history first, so that writing on the current
// version stays current, and settles ties the same way everywhere.
func byCurrency(a, b *entry) int {
	return cmp.Or(cmp.Compare(b.depth, a.depth), codec.CompareIDs(a.id, b.id))
}

// giveSupport applies an item's support, and returns the documents that a vouch changed.
func (e *entry) giveSupport() (changed []*document) {
	if !e.speaks() {
		return nil
	}
	if e.kind == item.Version {
		e.doc.speakFor(e)
		return nil
	}
	for _, version := range e.links {
		if version.doc.speakFor(version) {
			changed = append(changed, version.doc)
		}
	}
	return changed
}

func (d *document) announceChange() {
	s := d.scope.s
	s.previews.noteChange(d)
	s.n.emit(Event{Kind: DocumentChanged, Space: s.id, Scope: d.scope.id, Resource: d.id})
}

// recount works out the scope's support afresh, and returns each document's former heads.
func (sc *scope) recount() [][]*entry {
	former := make([][]*entry, len(sc.documents))
	for i, d := range sc.documents {
		former[i] = d.heads
		d.dropSupport()
	}
	for _, e := range sc.entries {
		e.giveSupport()
	}
	sc.staleSupport, sc.heldOver = false, false
	sc.holdOver()
	return former
}

// recountAndTell recounts, and tells the observer of the documents that changed. Given a test of
// which items were in time, it first vouches for what those supported and nothing else does.
func (sc *scope) recountAndTell(inTime func(*entry) bool) {
	sc.endKeptView()
	overdue := sc.staleSupport // On a host, that is so if the cut came before its seat.
	former := sc.recount()
	if inTime != nil {
		sc.owesVouches = false
	}
	sc.keepSupported(inTime)
	for again := false; sc.recallUnsupported(sc.documents, again); again = true {
		sc.recount()
		sc.keepSupported(inTime)
	}
	if sc.noteShown(); inTime != nil && sc.held && !sc.owesVouches && !sc.disputeUndated() && sc.s.n.disk.failing() {
		sc.recountSoon()
	}
	for i, d := range sc.documents {
		if !slices.Equal(d.heads, former[i]) {
			d.announceChange()
		}
	}
	if sc.witness(); !sc.s.host || overdue {
		sc.s.evidence.reconsider()
	}
}

// unsupported returns the versions that an item would give support to, and that have none.
func (e *entry) unsupported() []*entry {
	if e.kind == item.Vouch {
		return slices.DeleteFunc(slices.Clone(e.links), func(version *entry) bool { return version.supported || version.dormant || version.erased })
	} else if e.kind == item.Version && !e.supported && !e.dormant && !e.erased {
		return []*entry{e}
	}
	return nil
}

// keepSupported vouches for the latest versions that were in time, after a recount. It gives them their
// support first, so that the vouches do not tell the observer of a change in each document.
func (sc *scope) keepSupported(inTime func(*entry) bool) {
	if inTime == nil || !sc.held || sc.vouchLevel() == authority.None {
		return
	}
	var versions []*entry
	for _, e := range slices.Backward(sc.entries) {
		if e.signer.live {
			continue
		}
		if lacking := e.unproven(); len(lacking) > 0 && inTime(e) {
			for _, version := range lacking {
				version.doc.speakFor(version)
			}
			versions = append(versions, lacking...)
		}
	}
	if !sc.vouch(versions) {
		sc.recount()
		sc.owesVouches = sc.s.n.disk.failing() // Nothing else that stops it will pass.
		sc.s.recounts.at = sc.s.wakeIn(recountAfter)
	}
}

// vouch reports whether it could for them all.
func (sc *scope) vouch(versions []*entry) bool {
	return sc.signFor(versions, sc.vouchLevel(), item.Body{Kind: item.Vouch})
}

// signFor publishes a vouch or a verdict for each batch of some versions, and reports whether it could for them all.
func (sc *scope) signFor(versions []*entry, level authority.Level, body item.Body) bool {
	for batch := range slices.Chunk(versions, item.MaxLinks) {
		body.Needs = ids(batch)
		if err := sc.sign(level, body); err != nil {
			sc.s.n.cfg.Log.Warn("could not store what is known of a removed writer's versions", "error", err)
			return false
		}
	}
	return true
}

// sign stamps, signs and publishes one of the items that the node makes by itself.
func (sc *scope) sign(level authority.Level, body item.Body) (err error) {
	if body.Stamp, err = sc.stamp(level); err != nil {
		return err
	}
	it, err := item.Sign(sc.s.n.cfg.Device, body)
	if err != nil {
		return err
	}
	return sc.s.publish(it, nil, false)
}

// recountSoon has the versions that lack support looked at again.
func (sc *scope) recountSoon() { sc.owesVouches, sc.s.recounts.at = true, sc.s.wakeIn(recountAfter) }

// vouchLevel returns the level that makes this node's vouch count, or None.
func (sc *scope) vouchLevel() authority.Level {
	switch s := sc.s; {
	case s.graph.DeviceLevel(s.n.self, sc.id) >= authority.Write:
		return authority.Write
	case s.host:
		return authority.Hold
	}
	return authority.None
}

// silenced returns the signers, among those of some devices, that are noted as live and no longer are.
func (sc *scope) silenced(suspect func(identity.DeviceID) bool) (list []*signer) {
	for _, sg := range sc.signers {
		if sg.live && suspect(sg.device) && !sc.counts(sg) {
			list = append(list, sg)
		}
	}
	return list
}

// retireSigners notes that, and returns them.
func (sc *scope) retireSigners(suspect func(identity.DeviceID) bool) []*signer {
	retired := sc.silenced(suspect)
	for _, sg := range retired {
		sg.live = false
	}
	return retired
}

// reviveSigners follows each change by which a signer can come to count: a new host, a cut that is void, or a record that the disk lost and is back.
func (s *space) reviveSigners() {
	for _, sc := range s.scopes {
		revived := false
		for _, sg := range sc.signers {
			if !sg.live && sc.counts(sg) {
				sg.live, revived = true, true
			}
		}
		if revived {
			sc.addSupport()
		}
	}
}

// addSupport gives the support that is missing and takes none away, since vouches may be on their way.
func (sc *scope) addSupport() {
	for _, e := range sc.entries {
		was := e.supported
		changed := e.giveSupport()
		if e.supported != was {
			changed = append(changed, e.doc)
		}
		for _, d := range changed {
			d.announceChange()
		}
	}
}

// afterCut deals with the versions that a cut leaves without support. The revoker keeps all that
// counted until then, as remover.go says, and a host vouches for what was in time. Any other device keeps its view until those vouches
// can have arrived, and then a writer vouches for what it saved in time.
func (s *space) afterCut(revoker bool) {
	some, suspect := false, s.recounts.suspects()
	s.recounts.checked, s.recounts.checkedTo = s.graph, s.graph.Len()
	for _, sc := range s.scopes {
		switch retired := sc.retireSigners(suspect); {
		case len(retired) == 0 && !sc.heldOver:
			if len(sc.verdicts.on) > 0 { // A second cut of one signer can change who knew of the first.
				sc.recountSoon()
			}
			continue
		case sc.recountsAtOnce(revoker):
			sc.recountAndTell(sc.inTime())
		default:
			sc.staleSupport = true
			sc.askForVouches()
			sc.keepView(slices.DeleteFunc(retired, sc.keepsViewOf)) // Those that no new record has cut.
			s.recounts.at = s.wakeIn(recountAfter)
		}
		some = true
	}
	if some {
		s.arrivals.passOnCutOff()
		s.evidence.afterCut()
	}
}

// recountsAtOnce reports whether this node waits for no vouches after a cut, since it signs them itself.
func (sc *scope) recountsAtOnce(revoker bool) bool {
	return sc.held && (sc.s.host || revoker && sc.vouchLevel() != authority.None)
}

// askForVouches has a writer compare with its hosts before it recounts, or on a slow link every writer would repeat the vouches that are on their way.
func (sc *scope) askForVouches() {
	for _, c := range sc.s.channels {
		if c.host && sc.vouchLevel() != authority.None {
			c.delivery().fetchAgain(sc.main, recountAfter/2)
		}
	}
}

// vouchAgain follows an erasure in some documents. A vouch names only the latest version, which may be the one that is gone.
func (sc *scope) vouchAgain(docs []*document) {
	if s := sc.s; slices.ContainsFunc(docs, func(d *document) bool { return d.setAside > 0 }) {
		sc.recountSoon()
		s.evidence.reconsider()
	}
}

// resumeVouching follows a start. The last run may have ended before it could vouch.
func (s *space) resumeVouching() {
	for _, sc := range s.scopes {
		sc.resumeKeptView()
		sc.noteShown()
	}
	s.arrivals.resume()
	s.evidence.resume()
	s.vouchForWhatIsSetAside()
}

// vouchForWhatIsSetAside has the set-aside versions looked at again, in case some were in time.
func (s *space) vouchForWhatIsSetAside() {
	for _, sc := range s.scopes {
		if sc.owesVouches = len(sc.verdicts.on) > 0 || slices.ContainsFunc(sc.documents, func(d *document) bool { return d.setAside > 0 }); sc.owesVouches {
			s.recounts.at = s.wakeIn(recountAfter)
		}
	}
}

// recounts works out a space's support again after a cut, once the vouches that go with it can have arrived.
type recounts struct {
	space *space
	// at is when, or zero.
	at time.Time
	// confirmed is set if one of this device's own cuts has just been.
	confirmed bool
	// ruled is set if a verdict has just come on a version that has support.
	ruled bool
	kept  keptViews
	// Every live signer counted by the first checkedTo records of the graph checked.
	checked   *authority.Graph
	checkedTo int
}

// suspects returns a test of the devices whose signers have to be checked again.
func (rc *recounts) suspects() func(identity.DeviceID) bool {
	if g := rc.space.graph; g != rc.checked { // Other records are void in it.
		return g.MaySilence(0)
	}
	return rc.checked.MaySilence(rc.checkedTo)
}

func (rc *recounts) tick() {
	s := rc.space
	if rc.confirmed {
		rc.confirmed = false
		s.afterOwnCut()
	}
	if rc.ruled {
		rc.ruled = false
		for _, sc := range s.scopes {
			sc.heedVerdicts()
		}
	}
	if !s.due(rc.at) {
		return
	}
	hasVouches := func(c *channel) bool {
		return c.inSync() && (c.host || s.host || len(s.graph.Hosts()) == 0) &&
			!slices.ContainsFunc(s.scopes, func(sc *scope) bool {
				return sc.staleSupport && c.progress().comparing(sc)
			})
	}
	if !slices.ContainsFunc(s.channels, hasVouches) {
		rc.at = s.wakeIn(recountAfter)
		return
	}
	rc.at = time.Time{}
	for _, sc := range s.scopes {
		switch {
		case !sc.held:
		case sc.staleSupport, sc.owesVouches && !s.n.disk.failing():
			sc.recountAndTell(sc.inTime())
		case sc.owesVouches:
			rc.at = s.wakeIn(recountAfter)
		}
	}
	s.n.Writes.wakeAll()
	if slices.ContainsFunc(s.outbox.list, (*entry).cutOff) { // Their receipts now count.
		s.outbox.retry.start(s, 0)
	}
}
