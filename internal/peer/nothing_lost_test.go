package peer_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/tools/testnet"
)

var (
	firstMix = flag.Uint64("first-mix", 1, "the first seed of TestNothingIsLostAndNothingReturns")
	mixCount = flag.Uint64("mixes", 12, "how many seeds it plays")
)

// Three people put, move, delete, restore and erase at random, also offline and across restarts and the refilling of a host.
// In the end every text that nobody erased can be read, every document that nobody ended is listed, and every erasure has one outcome.
func TestNothingIsLostAndNothingReturns(t *testing.T) {
	if testing.Short() {
		t.Skip("slow: run it without -short")
	}
	for seed := range *mixCount {
		t.Run(fmt.Sprint(*firstMix+seed), func(t *testing.T) {
			t.Parallel()
			m := newMix(t, *firstMix+seed)
			for range 40 {
				m.step()
			}
			m.finish()
		})
	}
}

// story is a document through all its moves.
type story struct {
	resources []string
	// ended is set once anyone has asked to delete or erase any of it, and razed once that was an erasure of all of it.
	ended, razed bool
}

type mixedText struct {
	by            *testnet.Peer
	doc           client.Doc
	version, text string
}

type mixedErasure struct {
	by      *testnet.Peer
	id      string
	doc     client.Doc
	named   []string
	refused bool
}

type mix struct {
	*testing.T
	random        *rand.Rand
	hosts, people []*testnet.Peer
	refilled      bool
	stories       map[string]*story
	texts         []mixedText
	erasures      []*mixedErasure
	// sent has, by its ID, a peer that got each item from another.
	sent sync.Map
}

var mixedScopes = []string{"news", "news/desk"}

func newMix(t *testing.T, seed uint64) *mix {
	m := &mix{T: t, random: rand.New(rand.NewPCG(seed, 0)), hosts: testnet.Community(t, 3), stories: map[string]*story{}}
	for _, name := range []string{"Ana", "Ben", "Cat"} {
		m.people = append(m.people, testnet.Device(t, name, m.hosts[0]))
	}
	for _, p := range slices.Concat(m.hosts, m.people) {
		m.watch(p)
	}
	owner := m.people[0]
	newSpace(t, owner, "news", m.hosts...)
	must(owner.CreateGroup(t.Context(), "news/desk"))(t)
	for _, scope := range mixedScopes {
		owner.Write(scope+":welcome", "welcome", client.Saved)
		for _, p := range m.people[1:] {
			owner.Share(p, scope, client.Write)
			p.AwaitText(scope+":welcome", "welcome")
		}
	}
	return m
}

func oneOf[T any](m *mix, list []T) T { return list[m.random.IntN(len(list))] }

func (m *mix) step() {
	p := oneOf(m, m.people)
	switch n := m.random.IntN(20); {
	case p.Running == nil && n < 10:
		m.offline(p)
	case p.Running == nil:
		m.Log(p.Self.Name, "starts")
		p.Start()
	case n < 4:
		m.Log(p.Self.Name, "stops")
		p.Stop()
	case n == 4 && !m.refilled:
		m.Log("a host loses its store")
		m.hosts[2].Wipe()
		m.hosts[2].Start()
		m.refilled = true
	default:
		m.act(p)
	}
}

// offline has someone who has been away work with no peer in reach.
func (m *mix) offline(p *testnet.Peer) {
	m.Log(p.Self.Name, "is offline")
	others := slices.DeleteFunc(slices.Concat(m.hosts, m.people), func(q *testnet.Peer) bool { return q.Running == nil })
	for _, q := range others {
		q.Stop()
	}
	p.Start()
	for range 3 {
		m.act(p)
	}
	p.Stop()
	for _, q := range others {
		q.Start()
	}
}

func (m *mix) act(p *testnet.Peer) {
	ctx, scope, n := m.Context(), oneOf(m, mixedScopes), m.random.IntN(12)
	opts := client.WriteOptions{Wait: client.Local, Timeout: time.Second}
	docs, err := p.List(ctx, scope, client.ListOptions{Prefix: "story", Partial: true})
	m.mayRefuse(err)
	place := client.Doc{Scope: oneOf(m, mixedScopes), Path: fmt.Sprint("story", m.random.IntN(6))}
	if len(docs) == 0 || n < 2 {
		m.put(p, place, opts)
		return
	}
	listed := oneOf(m, docs)
	doc := client.Doc{Scope: scope, Resource: listed.Resource}
	log, _ := p.Log(ctx, doc) // It may be catching up.
	s := m.stories[doc.Resource]
	if len(log) == 0 || s == nil { // A conflict copy is no story.
		return
	}
	version := oneOf(m, log).Version
	switch {
	case n < 6:
		m.put(p, doc, opts)
		return
	case n < 8:
		opts.Confirmed = true
		var moved client.Written
		if moved, err = p.Move(ctx, doc, place, opts); moved.Resource != "" {
			s.resources, m.stories[moved.Resource] = append(s.resources, moved.Resource), s
		}
		m.Logf("%s moves %.6s to %.6s at %s: %v", p.Self.Name, doc.Resource, moved.Resource, place, err)
	case n == 8:
		_, err = p.Remove(ctx, doc, opts)
		s.ended = true
		m.Logf("%s deletes %.6s: %v", p.Self.Name, doc.Resource, err)
	case n == 9:
		_, err = p.Restore(ctx, doc, version, opts)
		m.Logf("%s restores %.6s of %.6s: %v", p.Self.Name, version, doc.Resource, err)
	default:
		x, req := &mixedErasure{by: p, doc: doc, named: []string{version}}, client.EraseRequest{Doc: doc, Version: version, Waiting: client.Waiting{NoWait: true}}
		if m.random.IntN(3) == 0 {
			req.Version, x.named = "", nil
			for _, v := range log {
				x.named = append(x.named, v.Version)
			}
		}
		var erased client.Erased
		if erased, err = p.Erase(ctx, req); erased.ID != "" {
			x.id, x.refused, m.erasures = erased.ID, erased.Refused, append(m.erasures, x)
			s.ended, s.razed = true, s.razed || req.Version == ""
		}
		m.Logf("%s erases %.6q of %.6s by %.6s: %v", p.Self.Name, req.Version, doc.Resource, erased.ID, err)
	}
	m.mayRefuse(err)
}

func (m *mix) put(p *testnet.Peer, doc client.Doc, opts client.WriteOptions) {
	text := fmt.Sprintf("Text %d, by %s.\n", len(m.texts), p.Self.Name)
	written, err := p.Put(m.Context(), doc, strings.NewReader(text), opts)
	m.Logf("%s puts %.6s in %.6s: %v", p.Self.Name, written.Version, written.Resource, err)
	if m.mayRefuse(err); err != nil {
		return
	}
	m.texts = append(m.texts, mixedText{p, client.Doc{Scope: doc.Scope, Resource: written.Resource}, written.Version, text})
	if m.stories[written.Resource] == nil {
		m.stories[written.Resource] = &story{resources: []string{written.Resource}}
	}
}

func (m *mix) mayRefuse(err error) {
	if code := client.CodeOf(err); code == client.CodeInternal || code == client.CodeDamaged {
		m.Errorf("a request failed: %v", err)
	}
}

func (m *mix) finish() {
	for _, p := range m.people {
		if p.Running == nil {
			p.Start()
		}
	}
	erased := map[string]bool{}
	for _, x := range m.erasures {
		outcome := m.outcome(x)
		if x.refused && !outcome.Refused {
			m.Errorf("the erasure %.6s was refused, and then carried out", x.id)
		}
		for _, version := range x.named {
			erased[version] = erased[version] || outcome.Confirmed
		}
	}
	for _, p := range m.people {
		testnet.Eventually(m.T, p.Self.Name+" to have all that was kept, and nothing else", func() error { return m.check(p, erased) })
	}
}

func (m *mix) outcome(x *mixedErasure) (outcome client.Erasure) {
	until(m.T, "a verdict on the erasure "+x.id, func() bool {
		list, _ := x.by.Erasures(m.Context(), "news") // It may be catching up.
		for _, listed := range list {
			if listed.ID == x.id {
				outcome = listed.Erasure
			}
		}
		return outcome.Confirmed || outcome.Refused
	})
	return outcome
}

func (m *mix) check(p *testnet.Peer, erased map[string]bool) error {
	for _, t := range m.texts {
		got, err := p.ReadAll(m.Context(), t.doc, t.version)
		switch {
		case erased[t.version] && client.CodeOf(err) != client.CodeNotFound:
			return fmt.Errorf("the erased version %.6s reads %q: %w", t.version, got, err)
		case erased[t.version], m.stories[t.doc.Resource].razed && client.CodeOf(err) == client.CodeNotFound:
		case client.CodeOf(err) == client.CodeNotFound:
			if err := m.checkMadeAgain(p, t, erased); err != nil {
				return err
			}
		case string(got) != t.text:
			return fmt.Errorf("the version %.6s reads %q: %w", t.version, got, err)
		}
	}
	listed := map[string]bool{}
	for _, scope := range mixedScopes {
		docs, err := p.List(m.Context(), scope, client.ListOptions{})
		if err != nil {
			return err
		}
		for _, doc := range docs {
			if listed[doc.Resource] = true; erased[doc.Version] {
				return fmt.Errorf("the erased version %.6s is current", doc.Version)
			}
		}
	}
	for _, s := range m.stories {
		if !s.ended && !slices.ContainsFunc(s.resources, func(resource string) bool { return listed[resource] }) {
			return fmt.Errorf("none of %.6s is listed", s.resources)
		}
	}
	return nil
}

// checkMadeAgain fails unless a text that is gone was made again by its own device, and no other peer ever had it.
// That device must name the version that stands for it, and that must have its words, unless it was erased.
func (m *mix) checkMadeAgain(p *testnet.Peer, t mixedText, erased map[string]bool) error {
	if to, sent := m.sent.Load(t.version); sent {
		return fmt.Errorf("the version %.6s is gone, though %s had it", t.version, to)
	}
	first := must(item.ParseID(t.version))(m.T)
	now := t.by.Running.Documents.Node.Writes.Remade(replicate.Placed{Version: first})
	if now.Version == first {
		return fmt.Errorf("the version %.6s is gone, and nothing stands for it", t.version)
	}
	number, _, _ := strings.Cut(strings.TrimPrefix(t.text, "Text"), ",")
	for _, scope := range mixedScopes {
		got, err := p.ReadAll(m.Context(), client.Doc{Scope: scope, Resource: now.Resource.String()}, now.Version.String())
		if err == nil && (string(got) == t.text || now.Differs && strings.Contains(string(got), number+",")) {
			return nil
		} else if client.CodeOf(err) != client.CodeNotFound {
			return fmt.Errorf("the version %.6s, which stands for %.6s, reads %q: %w", now.Version, t.version, got, err)
		}
	}
	if erased[now.Version.String()] || m.stories[t.doc.Resource].razed {
		return nil
	}
	return fmt.Errorf("the version %.6s, which stands for %.6s, is gone", now.Version, t.version)
}

// watch starts a peer again, to note each version that comes to it.
func (m *mix) watch(p *testnet.Peer) {
	self := p.Self
	p.Stop()
	p.Config.Audit = func(a replicate.Audit) {
		if a.Item != nil && a.Item.Author.String() != self.Device {
			m.sent.Store(a.Item.ID.String(), self.Name)
		}
	}
	p.Start()
}
