package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// space is one space as its users see it, with all that they were promised about it.
type space struct {
	w       *world
	id      authority.SpaceID
	root    authority.ScopeID
	owner   *peer
	writes  []*write
	watched *watch
	// appointed are the peers that the owner has made hosts, now or before.
	appointed []*peer
	erasures  []*erasure
	// heldUp, if set, is a peer that is not expected to converge.
	heldUp *peer
	// endHoldUp, if set, is called when the peers have not converged in time. It reports whether it found a documented wait, and ended it.
	endHoldUp func() bool
}

type write struct {
	author  *peer
	entry   vault.Entry
	content []byte
	// saved is set once the author's peer has said so.
	saved           bool
	madeAt, savedAt time.Time
}

func (w *world) space(owner *peer, hosts ...*peer) *space {
	genesis, err := authority.Genesis(owner.device, nil, identity.NewSeed())
	w.must(err)
	w.must(owner.node.AddRecords([]*authority.Record{genesis}))
	s := &space{w: w, id: genesis.Space(), root: genesis.Space().Root(), owner: owner}
	s.firstHosts(hosts...)
	s.invite(owner, owner)
	return s
}

// firstHosts has the owner appoint some hosts all at once, as a new space gets them.
func (s *space) firstHosts(hosts ...*peer) {
	s.appointed = append(s.appointed, hosts...)
	_, err := s.change(s.owner, func(held *authority.Graph) (all []*authority.Record, _ error) {
		g, err := held.Revised(held.IsVoid, nil)
		s.w.must(err)
		for _, p := range hosts {
			_, records, err := g.GrantCard(s.owner.device, p.device.Card(), authority.Terms{Scope: s.root, Level: authority.Hold})
			s.w.must(err)
			for _, r := range records {
				s.w.must(g.Add(r))
			}
			all = append(all, records...)
		}
		return all, nil
	})
	s.w.must(err)
}

// change builds records against a peer's graph, and adds them.
func (s *space) change(by *peer, build func(*authority.Graph) ([]*authority.Record, error)) ([]*authority.Record, error) {
	var records []*authority.Record
	var buildErr error
	if err := by.node.Graph(s.id, func(g *authority.Graph) { records, buildErr = build(g) }); err != nil {
		return nil, err
	}
	if buildErr != nil {
		return nil, buildErr
	}
	s.w.must(by.node.AddRecords(records))
	by.node.Commit()
	defer by.settle()
	for _, r := range records {
		if s.watched != nil && r.IsCut() {
			s.watched.cuts = append(s.watched.cuts, cutMade{r.ID(), by})
			s.watched.madeAt[r.ID()] = s.w.now
		}
	}
	if slices.ContainsFunc(records, (*authority.Record).IsCut) {
		by.mustUnlessFull(by.vault.Rekey(s.id))
	}
	return records, nil
}

func (s *space) grant(by, to *peer, scope authority.ScopeID, level authority.Level) error {
	card := identity.Card{Person: to.device.Person(), Devices: []identity.Chain{to.device.Chain()}}
	terms := authority.Terms{Scope: scope, Level: level, CanShare: level == authority.Write}
	_, err := s.change(by, func(g *authority.Graph) ([]*authority.Record, error) {
		_, all, err := g.GrantCard(by.device, card, terms)
		return all, err
	})
	if err != nil {
		return err
	}
	if level == authority.Hold && by == s.owner {
		s.appointed = append(s.appointed, to)
	}
	s.w.logf("%s grants %s %v on %.6s", by, to, level, scope)
	by.mustUnlessFull(by.vault.Supply(s.id, []identity.DeviceID{to.id}))
	by.settle()
	s.invite(by, to)
	return nil
}

// invite does what a notice through the home peers would.
func (s *space) invite(by, to *peer) {
	if to.community {
		return
	}
	in := invitation{s.id, slices.Clone(by.graphs[s.id].Hosts())}
	if by.running() && !by.hostile {
		var err error
		in.hosts, err = by.node.HostsToName(s.id)
		s.w.must(err)
	}
	if len(in.hosts) == 0 {
		in.hosts = []identity.DeviceID{by.id}
	}
	to.invitations = append(to.invitations, in)
	if to.node != nil && to != by {
		to.later(4*s.w.net.delay, func() { to.mustUnlessFull(to.node.Join(in.space, in.hosts)) })
	}
}

func (s *space) remove(by, whom *peer, scope authority.ScopeID) error {
	_, err := s.change(by, func(g *authority.Graph) ([]*authority.Record, error) {
		return g.Remove(by.device, authority.Audience{Person: whom.device.Person()}, scope, false)
	})
	if err == nil {
		s.w.logf("%s removes %s from %.6s", by, whom, scope)
	}
	return err
}

// review has the owner agree with every late cut that is in force.
func (s *space) review() { s.agree(authority.RecordID{}) }

// agree has the owner accept a late or void cut, or with the zero ID all that are in force.
func (s *space) agree(id authority.RecordID) {
	_, _ = s.change(s.owner, func(g *authority.Graph) ([]*authority.Record, error) {
		records, _, err := g.AgreeToLateCuts(s.owner.device, id)
		return records, err
	})
}

func (s *space) group(by *peer) authority.ScopeID {
	records, err := s.change(by, func(g *authority.Graph) ([]*authority.Record, error) {
		r, err := g.Group(by.device, s.root, identity.NewSeed())
		return []*authority.Record{r}, err
	})
	s.w.must(err)
	return authority.ScopeID(records[0].ID())
}

// staff grants several people write access, and waits until they are in.
func (s *space) staff(people ...*peer) {
	for _, p := range people {
		s.w.must(s.grant(s.owner, p, s.root, authority.Write))
	}
	s.converge(5 * time.Second)
}

func (s *space) tryWrite(by *peer, scope authority.ScopeID, path string, size int) (*write, error) {
	content := make([]byte, size)
	for i := range content {
		content[i] = byte(s.w.rand.Uint32())
	}
	return s.tryPut(by, scope, path, content)
}

func (s *space) tryPut(by *peer, scope authority.ScopeID, path string, content []byte) (*write, error) {
	defer by.settle()
	entry, err := by.vault.Put(s.w.t.Context(), vault.Scope{Space: s.id, ID: scope}, vault.Write{Path: path}, bytes.NewReader(content))
	if err != nil {
		return nil, err
	}
	s.w.logf("%s writes %.6s to %.6s", by, entry.Version, scope)
	wr := &write{author: by, entry: entry, content: content, madeAt: s.w.now}
	s.writes = append(s.writes, wr)
	return wr, nil
}

func (s *space) write(by *peer, scope authority.ScopeID, path string) *write {
	s.w.t.Helper()
	wr, err := s.tryWrite(by, scope, path, 2000)
	s.w.must(err)
	return wr
}

// save writes, and waits until the write is saved.
func (s *space) save(by *peer, scope authority.ScopeID, path string) *write {
	s.w.t.Helper()
	wr := s.write(by, scope, path)
	s.w.within(5*time.Second, "the write is saved", wr.isSaved)
	return wr
}

func (wr *write) state() replicate.State {
	if !wr.author.running() { // To ask a frozen process would let it see time pass.
		return replicate.Pending
	}
	return wr.author.node.Writes.State(wr.entry.Scope.Space, wr.entry.Version)
}

func (wr *write) isSaved() bool {
	if !wr.saved && wr.state() >= replicate.Saved {
		wr.saved, wr.savedAt = true, wr.author.w.now
	}
	return wr.saved
}

// readBy returns nil if the peer can decrypt the write, and gets what was written.
func (wr *write) readBy(p *peer) error {
	r, err := p.vault.Open(wr.entry.Scope, wr.entry.Resource, wr.entry.Version)
	if err != nil {
		return err
	}
	content := bytes.NewBuffer(make([]byte, 0, len(wr.content)+bytes.MinRead))
	if _, err = content.ReadFrom(r); err == nil && !bytes.Equal(content.Bytes(), wr.content) {
		p.w.t.Fatalf("%s read other bytes than were written", p.name)
	}
	return err
}

// reaches returns a test of whether the peers can all read the write.
func (wr *write) reaches(peers ...*peer) func() bool {
	return func() bool {
		return !slices.ContainsFunc(peers, func(p *peer) bool { return p.stored[wr.entry.Version] == 0 || wr.readBy(p) != nil })
	}
}

// savedAndReaches returns a test of whether the write is saved, and the peers can all read it.
func (wr *write) savedAndReaches(peers ...*peer) func() bool {
	return func() bool { return wr.isSaved() && wr.reaches(peers...)() }
}

func (wr *write) currentOn(p *peer) bool {
	d, ok := p.node.Reader.Document(wr.entry.Scope.Space, wr.entry.Resource)
	return ok && len(d.Heads) > 0 && d.Heads[0] == wr.entry.Version
}

// converge fails the test unless every promise about the final state comes true in time.
func (s *space) converge(limit time.Duration) {
	s.w.t.Helper()
	for end := s.w.now.Add(limit); ; s.w.run(min(limit/4, time.Second)) {
		problem := s.divergence()
		if problem == "" {
			return
		}
		if s.w.now.Before(end) {
			continue
		}
		if s.endHoldUp == nil || !s.endHoldUp() {
			s.w.t.Fatalf("at %v, not converged within %v: %s", s.w.now.Sub(epoch), limit, problem)
		}
		end = s.w.now.Add(limit)
	}
}

// divergence describes a way in which the peers have yet to converge, if there is one.
func (s *space) divergence() string {
	truth := s.owner.graphs[s.id]
	if truth == nil {
		return "the owner has no records"
	}
	for _, p := range s.w.peers {
		if p.hostile || p.node == nil || p == s.heldUp {
			continue
		}
		g := p.graphs[s.id]
		if truth.Membership(p.id) == authority.Member && !truth.IsRelay(p.id) && (g == nil || !slices.Equal(g.Heads(), truth.Heads())) {
			return p.name + " has other records than the owner"
		}
		if g != nil && truth.Membership(p.id) == authority.Member && !truth.IsRelay(p.id) && !slices.Equal(codec.SortIDs(slices.Clone(g.Void())), codec.SortIDs(slices.Clone(truth.Void()))) {
			return p.name + " has other void records than the owner"
		}
		for _, scope := range truth.Scopes() {
			if problem := s.scopeDivergence(p, scope, truth); problem != "" {
				return fmt.Sprintf("%s, in %.6s: %s", p.name, scope, problem)
			}
		}
		if st, _ := p.node.SpaceStatus(s.id); st.HandingOver {
			return p.name + " still has a lost scope on disk"
		}
		if p.node.Freshness(s.id, s.root).HistoryToCome {
			return p.name + " still has a preview"
		}
	}
	for _, wr := range s.writes {
		if _, err := s.owner.node.Reader.Item(s.id, wr.entry.Version); wr.isSaved() && err != nil && !s.erasedOn(s.owner, wr) && !s.erasedByThoseWhoLeft(wr) {
			return fmt.Sprintf("the saved write %.6s of %s is lost", wr.entry.Version, wr.author)
		}
	}
	return s.unfinishedErasure()
}

// mayHold reports whether a member may hold a scope. The public scope goes with the root, since no grant here is without history.
func mayHold(g *authority.Graph, device identity.DeviceID, scope authority.ScopeID) bool {
	if scope == g.Space().Public() {
		scope = g.Space().Root()
	}
	return g.DeviceLevel(device, scope) >= authority.Hold
}

func (s *space) scopeDivergence(p *peer, scope authority.ScopeID, truth *authority.Graph) string {
	level := truth.DeviceLevel(p.id, scope)
	if truth.Membership(p.id) != authority.Member || !mayHold(truth, p.id, scope) || truth.IsRelay(p.id) {
		if len(p.node.Reader.Documents(s.id, scope)) > 0 {
			return "holds what it may not"
		}
		return ""
	}
	if has, should := s.holdings(p, scope), s.holdings(s.owner, scope); has != should {
		return fmt.Sprintf("holds\n%s\nand the owner\n%s", has, should)
	}
	if id, found := s.withoutBlobs(p, scope); found && p.budget == 0 {
		return fmt.Sprintf("lacks the blobs of %.6s", id)
	}
	for _, wr := range s.writes {
		if _, err := p.node.Reader.Item(s.id, wr.entry.Version); err == nil && wr.entry.Scope.ID == scope && level >= authority.Read {
			if err := wr.readBy(p); err != nil && !wr.knownToLackContent(p, err) && !s.sealedWithoutOwners(wr, truth) && (p.budget == 0 || !errors.Is(err, replicate.ErrNotHere)) {
				return fmt.Sprintf("cannot read %.6s: %v", wr.entry.Version, err)
			}
		}
	}
	return ""
}

// sealedWithoutOwners reports whether a write's key was made by a peer that took a void change of owners
// for the real one. Only its readers of that time have the key, and all of them may have been removed since.
func (s *space) sealedWithoutOwners(wr *write, truth *authority.Graph) bool {
	epoch := s.w.items[s.w.items[wr.entry.Version].Epoch]
	return epoch != nil && truth.DeviceLevel(epoch.Author, epoch.Scope) < authority.Read && slices.ContainsFunc(truth.Void(), func(id authority.RecordID) bool {
		return truth.Record(id).Kind() == authority.KindSuccession && truth.Covers(epoch.Heads, id)
	})
}

// holdings lists a scope's items, and each document's heads.
func (s *space) holdings(p *peer, scope authority.ScopeID) string {
	var lines []string
	for _, kind := range []item.Kind{item.Version, item.Part, item.Epoch, item.Vouch, item.Verdict, item.Erasure, item.Salvage, item.Erased} {
		for _, id := range p.node.Reader.Items(s.id, scope, kind) {
			lines = append(lines, fmt.Sprintf("%d:%.6s", kind, id))
		}
	}
	for _, d := range p.node.Reader.Documents(s.id, scope) {
		lines = append(lines, fmt.Sprintf("heads%.6s/%t disputed%.6s", d.Heads, d.Damaged, d.Disputed))
	}
	slices.Sort(lines)
	return strings.Join(lines, " ")
}
