package replicate

import (
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/clocks"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/observe"
	"harborline/internal/sync/store"
	"harborline/internal/sync/votes"
)

// This file joins package history to the rest of the node. peers.go has the larger of the methods that it calls.

func (n *Node) initHistory() {
	cfg := &n.cfg
	n.history.Init(history.Config{Device: cfg.Device, Store: cfg.Store, Log: cfg.Log, Born: n.born, Uptime: cfg.Uptime,
		Community: cfg.Community, HostsOnly: cfg.HostsOnly, Settles: cfg.Settles, ArchiveBatch: cfg.ArchiveBatch, Overhead: cfg.Overhead,
		MustRestart: cfg.MustRestart, Audited: cfg.Audit != nil}, process{n}, historyDisk{n})
	n.Reader.Reader, n.Eraser.Eraser = n.history.Reader(), n.history.Eraser()
}

func (s *space) initHistory() { s.n.history.Add(&s.Space, s.id, spaceAuthority{s}, spaceEffects{s}) }

// spaceOf returns the space that has a history.
func spaceOf(h *history.Space) *space { return h.Effects().(spaceEffects).s }

// process is a [history.Process].
type process struct{ n *Node }

func (x process) Lock()                                 { x.n.lock() }
func (x process) Unlock()                               { x.n.unlock() }
func (x process) Now() time.Time                        { return x.n.now }
func (x process) Reached(t time.Time) bool              { return x.n.reached(t) }
func (x process) Clock() time.Time                      { return x.n.clock() }
func (x process) ClockRun() clocks.Run                  { return x.n.clockRun() }
func (x process) WakeAt(t time.Time)                    { x.n.wakeAt(t) }
func (x process) Opening() bool                         { return x.n.opening }
func (x process) Closed() bool                          { return x.n.closed }
func (x process) Stop()                                 { x.n.stop() }
func (x process) CheckKnown(id authority.SpaceID) error { return x.n.checkKnown(id) }
func (x process) Emit(e observe.Event)                  { x.n.emit(e) }
func (x process) Audit(a observe.Audit)                 { x.n.audit(a) }
func (x process) Progressed()                           { x.n.progress.fire() }
func (x process) ErasureAdvanced()                      { x.n.stepped.fire() }
func (x process) ItemsRemoved()                         { x.n.fetches.changed.fire() }
func (x process) StateChanged(e *history.Entry)         { x.n.Writes.wake(e) }
func (x process) SizeChanged()                          { x.n.Budget.grew() }

// historyDisk is a [history.Disk].
type historyDisk struct{ n *Node }

func (x historyDisk) Append(meta []byte, body ...[]byte) (store.Ref, error) {
	return x.n.disk.append(meta, body...)
}
func (x historyDisk) StoreMark(mark []byte)         { x.n.disk.storeMark(mark) }
func (x historyDisk) Remove(e history.Removal)      { x.n.disk.remove(e) }
func (x historyDisk) Discard(ref store.Ref)         { x.n.disk.discard(ref) }
func (x historyDisk) WantSync()                     { x.n.disk.wantSync() }
func (x historyDisk) WantsSweep(now time.Time) bool { return x.n.disk.wantsSweep(now) }
func (x historyDisk) Failing() bool                 { return x.n.disk.failing() }
func (x historyDisk) Last() store.Ref               { return x.n.disk.last }
func (x historyDisk) Durable() store.Ref            { return x.n.disk.durable }
func (x historyDisk) NoteRepair(ref store.Ref)      { x.n.disk.noteRepair(ref) }
func (x historyDisk) ReadItem(at history.Location) (*item.Item, error) {
	return x.n.Reader.readItem(at)
}
func (x historyDisk) ParseItem(at history.Location, raw []byte) (*item.Item, error) {
	return x.n.Reader.parse(at, raw)
}

// spaceAuthority is a [history.Authority].
type spaceAuthority struct{ s *space }

func (x spaceAuthority) Graph() *authority.Graph { return x.s.graph }
func (x spaceAuthority) Host() bool              { return x.s.host }
func (x spaceAuthority) Holds(device identity.DeviceID, sc *history.Scope) bool {
	return x.s.holds(device, sc)
}
func (x spaceAuthority) LastRevocation() authority.RecordID   { return x.s.lastCut }
func (x spaceAuthority) MergeHeads() error                    { return x.s.mergeHeads() }
func (x spaceAuthority) Trust() *freshness.Copy               { return x.s.trust() }
func (x spaceAuthority) State() freshness.State               { return x.s.standing.told.state }
func (x spaceAuthority) Voters() freshness.Voters             { return x.s.pending.voters() }
func (x spaceAuthority) Doubts(host identity.DeviceID) bool   { return x.s.pending.doubts(host) }
func (x spaceAuthority) IsPending(id authority.RecordID) bool { return x.s.isPending(id) }
func (x spaceAuthority) AwaitsOwnRevocation() bool            { return x.s.awaitsOwnRevocation() }
func (x spaceAuthority) Relays(r *authority.Record) bool      { return x.s.putOff.relayedBy(r) }
func (x spaceAuthority) Votes() *votes.Book                   { return x.s.voteBook() }
func (x spaceAuthority) FormerTerms() []votes.Term            { return x.s.voting.past.terms }
func (x spaceAuthority) WasDismissedSince(host identity.DeviceID, record authority.RecordID) bool {
	return x.s.wasDismissedSince(host, record)
}
func (x spaceAuthority) BelievesReplaced(r *history.DatedReceipt, d history.Deadline) bool {
	return x.s.believesReplaced(r, d)
}
func (x spaceAuthority) Date(now time.Time) clocks.Date { return x.s.date(now) }
func (x spaceAuthority) Offsets(since time.Time) (map[clocks.Host]clocks.Offset, bool) {
	return x.s.offsets(since)
}
func (x spaceAuthority) Parted() map[clocks.Host]*clocks.Comparison { return x.s.parted() }

// spaceEffects is a [history.Effects].
type spaceEffects struct{ s *space }

func (x spaceEffects) WakeIn(d time.Duration) time.Time { return x.s.wakeIn(d) }
func (x spaceEffects) Due(t time.Time) bool             { return x.s.due(t) }
func (x spaceEffects) Publish(it *item.Item, blobs []byte, bulk bool) error {
	return x.s.publish(it, blobs, bulk)
}
func (x spaceEffects) Fits(size int) bool                                 { return x.s.room.fits(size) }
func (x spaceEffects) ScopeAdded()                                        { x.s.addScopeWork() }
func (x spaceEffects) Changed(d *history.Document)                        { x.s.previews.noteChange(d) }
func (x spaceEffects) Used(d *history.Document)                           { useDocument(d) }
func (x spaceEffects) ReplanBlobs()                                       { x.s.backfill.replan() }
func (x spaceEffects) Recounted()                                         { x.s.afterRecount() }
func (x spaceEffects) BroughtBack(e *history.Entry)                       { x.s.trackAgain(e) }
func (x spaceEffects) PlaceStranded()                                     { x.s.placeStranded() }
func (x spaceEffects) WithdrawCondemned(sc *history.Scope)                { x.s.delivery().withdrawCondemned(sc) }
func (x spaceEffects) WithdrawErased()                                    { x.s.delivery().withdrawErased() }
func (x spaceEffects) WithdrawDestroyed()                                 { x.s.delivery().withdrawDestroyed() }
func (x spaceEffects) WithdrawScope(sc *history.Scope)                    { x.s.delivery().withdrawScope(sc) }
func (x spaceEffects) WithdrawPreviews(o *history.Order)                  { x.s.previews.removeErased(o) }
func (x spaceEffects) Doubt(sc *history.Scope)                            { x.s.delivery().doubt(sc) }
func (x spaceEffects) CompareAll(only *history.ItemSet, in time.Duration) { x.s.compareAll(only, in) }
func (x spaceEffects) FetchFromHosts(set *history.ItemSet, in time.Duration) {
	x.s.fetchFromHosts(set, in)
}
func (x spaceEffects) Want(sc *history.Scope, list []item.ID) { x.s.wantFromAll(sc, list) }
func (x spaceEffects) OfferToKeepers(sc *history.Scope, offer []item.ID) {
	x.s.offerToKeepers(sc, offer)
}
func (x spaceEffects) RenewWithHosts()                                { x.s.renewWithHosts() }
func (x spaceEffects) ShowEvidence(ev *history.Evidence)              { showEvidence(ev) }
func (x spaceEffects) Reroute()                                       { x.s.reroute() }
func (x spaceEffects) WakeChannels()                                  { x.s.wakeChannels() }
func (x spaceEffects) HeardSince(since time.Time) []identity.DeviceID { return x.s.heardSince(since) }
func (x spaceEffects) HasVouches() bool                               { return x.s.hasVouches() }
func (x spaceEffects) ReachesAnyone() bool                            { return x.s.reachesAnyone() }
func (x spaceEffects) ReachesAnyOf(devices []identity.DeviceID) bool {
	return x.s.reachesAnyOf(devices)
}
func (x spaceEffects) UsesRelays() bool                      { return x.s.usesRelays() }
func (x spaceEffects) BeginsHandOver(sc *history.Scope) bool { return x.s.beginsHandOver(sc) }
func (x spaceEffects) IsParked(id item.ID) bool              { return x.s.parked.has(id) }
func (x spaceEffects) WaitsLongFor(id item.ID) bool          { return x.s.parked.waitsLongFor(id) }
func (x spaceEffects) MaybeSaved() []*history.Entry          { return x.s.maybeSaved() }
func (x spaceEffects) Withheld(e *history.Entry) bool        { return isWithheld(e) }
func (x spaceEffects) Withholds(d *history.Document) bool    { return x.s.outbox.ownWork.withholds(d) }
func (x spaceEffects) Unsettled(d *history.Document)         { x.s.noteUnsettled(d) }
