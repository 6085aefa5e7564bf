package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/digest"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// babbler makes well-formed messages in no sensible order, out of what a space really holds.
type babbler struct {
	*rand.Rand
	n     newsroom
	as    *peer
	space authority.SpaceID
	// records are the space's, for a device that was once given them.
	records []*authority.Record
	scopes  []authority.ScopeID
	items   []*protocol.Item
	heads   []authority.RecordID
}

func newBabbler(n newsroom, as *peer, space authority.SpaceID, seed uint64) *babbler {
	g := n.owner.graphs[n.id]
	b := &babbler{Rand: rand.New(rand.NewPCG(seed, 2)), n: n, as: as, space: space, scopes: append(g.Scopes(), authority.ScopeID{1})}
	for i := range g.Len() {
		if b.heads = append(b.heads, g.At(i).ID()); g.Membership(as.id) != authority.Stranger {
			b.records = append(b.records, g.At(i))
		}
	}
	for _, scope := range g.Scopes() {
		for kind := item.Version; kind <= item.Vouch; kind++ {
			for _, id := range n.owner.node.Reader.Items(n.id, scope, kind) {
				it, payload, err := n.owner.node.Reader.Load(n.id, id)
				n.w.must(err)
				b.items = append(b.items, &protocol.Item{Item: it, Payload: payload})
			}
		}
	}
	return b
}

func oneOf[T any](b *babbler, list ...T) T { return list[b.IntN(len(list))] }

func someOf[T any](b *babbler, one func() T) (list []T) {
	for range oneOf(b, 0, 1, 1, 2, 3, 40) {
		list = append(list, one())
	}
	return list
}

func (b *babbler) coin() bool                  { return b.IntN(2) == 0 }
func (b *babbler) scope() authority.ScopeID    { return oneOf(b, b.scopes...) }
func (b *babbler) held() *item.Item            { return oneOf(b, b.items...).Item }
func (b *babbler) id() item.ID                 { return oneOf(b, b.held().ID, b.held().ID, item.ID{1}) }
func (b *babbler) standing() protocol.Standing { return protocol.Standing(oneOf(b, 3, b.IntN(256))) }
func (b *babbler) mode() protocol.Mode         { return protocol.Mode(oneOf(b, 0, 1, 2, 2)) }
func (b *babbler) set() protocol.Set {
	return protocol.Set{Scope: b.scope(), Envelopes: b.coin()}
}

func (b *babbler) head() authority.RecordID {
	if b.IntN(8) == 0 {
		return authority.RecordID{1}
	}
	return oneOf(b, b.heads...)
}

func (b *babbler) record() []byte {
	switch {
	case len(b.records) > 0 && b.coin():
		return oneOf(b, b.records...).Bytes()
	case b.IntN(40) == 0:
		return make([]byte, 100)
	}
	return idleRecord(b.n.w, b.space, someOf(b, b.head)...).Bytes()
}

// item replays an item, or signs a variation of one with the device's own grants.
func (b *babbler) item() *protocol.Item {
	m := *oneOf(b, b.items...)
	m.Flags = protocol.ItemFlags(b.IntN(16))
	g, body := b.as.graphs[b.n.id], m.Item.Body
	if g == nil || b.coin() {
		return &m
	}
	body.Rank, body.Heads = b.Uint64(), g.Heads()
	body.Grants, _ = g.Proof(b.as.id, body.Scope, body.Kind.Level())
	if b.IntN(4) == 0 {
		body.Parents = someOf(b, b.id)
	}
	if b.IntN(4) == 0 {
		body.Needs = someOf(b, b.id)
	}
	if it, err := item.Sign(b.as.device, body); err == nil {
		m.Item = it
	}
	return &m
}

func (b *babbler) probe() []byte {
	var set digest.Set
	for _, it := range someOf(b, b.held) {
		set.Add(it.Rank, it.ID)
	}
	return set.Probe()
}

func (b *babbler) next() (protocol.Channel, protocol.Message) {
	it := b.held()
	resource, blob := oneOf(b, it.Resource, item.ResourceID{}), oneOf(b, append([]item.Blob{{}}, it.Blobs...)...).ID
	ch := protocol.Channel(oneOf(b, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 2, b.IntN(4)))
	switch b.IntN(30) {
	case 0:
		return ch, &protocol.Open{Space: b.space, Mode: b.mode(), Standing: b.standing(), Summary: protocol.Summary{byte(b.IntN(2))}}
	case 1:
		return oneOf(b, 0, 0, 0, ch), oneOf[protocol.Message](b, &protocol.Ping{}, &protocol.Pong{}, &protocol.Beat{}, &protocol.Absent{},
			&protocol.Hello{Chain: b.as.device.Chain().Marshal()}, &protocol.Blob{Item: it}, &protocol.RawPublic{})
	case 2:
		return ch, oneOf[protocol.Message](b, &protocol.Close{}, &protocol.Same{Standing: b.standing()})
	case 3, 4:
		return ch, &protocol.Heads{Standing: b.standing(), Ask: b.coin(), Heads: someOf(b, b.head), Landmarks: someOf(b, b.head)}
	case 5:
		return ch, &protocol.Update{Standing: b.standing()}
	case 6:
		return ch, &protocol.SetMode{Mode: b.mode()}
	case 7:
		return ch, &protocol.RawRecords{List: someOf(b, b.record)}
	case 8, 9, 10:
		return ch, &protocol.Compare{Set: b.set(), Data: b.probe()}
	case 11, 12:
		return ch, &protocol.Compared{Set: b.set(), Ask: b.coin()}
	case 13:
		if b.coin() {
			return ch, &protocol.Skip{Scope: b.scope(), IDs: someOf(b, b.id)}
		}
		return ch, &protocol.Coming{Scope: b.scope(), IDs: someOf(b, b.id)}
	case 14:
		return ch, &protocol.Hint{Scope: b.scope(), IDs: someOf(b, b.id)}
	case 15:
		if b.coin() {
			return ch, &protocol.NoBlobs{IDs: someOf(b, b.id)}
		}
		return ch, &protocol.WantBlobs{Priority: protocol.Priority(len(someOf(b, b.id)) % 3), IDs: someOf(b, b.id)}
	case 16:
		return ch, &protocol.Want{IDs: someOf(b, b.id)}
	case 17, 18:
		return ch, &protocol.Confirm{Scope: b.scope(), Relay: b.coin(), Unhurried: b.coin(), IDs: someOf(b, b.id)}
	case 19, 20:
		return ch, &protocol.Receipt{Copies: protocol.Copies(b.IntN(4)), IDs: someOf(b, b.id)}
	case 21, 22:
		return ch, &protocol.WantKeys{Scope: b.scope(), Device: oneOf(b, b.as, b.n.owner).id, Again: b.coin(), Useless: b.coin(), Epochs: someOf(b, b.id)}
	case 23, 24:
		return 0, &protocol.Fetch{Resource: resource, Blob: blob}
	case 25:
		return 0, &protocol.ReadPublic{Resource: resource, Have: b.id(), Content: b.coin(), Offset: oneOf(b, 0, 100, b.Uint64())}
	}
	return ch, b.item()
}

// babble says so many things to a peer, reconnecting when it is cut off, and returns all that came of them.
func (b *babbler) babble(to *peer, count int, between func()) (outcomes []string) {
	var p *puppet
	for range count {
		if p == nil || p.closed {
			dialled := len(b.records) > 0 && b.IntN(4) == 0
			if p = connect(b.as, to, dialled); dialled {
				to.settle()
			} else {
				_ = p.say(1, &protocol.Open{Space: b.space, Mode: protocol.Full})
			}
			_ = p.say(1, &protocol.Heads{Standing: b.standing(), Heads: []authority.RecordID{b.head()}})
		}
		ch, m := b.next()
		p.heard = nil
		_ = p.say(ch, m) // A refusal shows as a closed connection.
		outcomes = append(outcomes, fmt.Sprintf("%s: closed %t, %x", describe(m), p.closed, p.heard))
		between()
	}
	p.link.Close()
	return outcomes
}

// idleRecord is a well-formed record that anyone can make, and that changes nobody's access.
func idleRecord(w *world, space authority.SpaceID, seen ...authority.RecordID) *authority.Record {
	nobody := identity.NewDevice(identity.NewRecovery())
	r, err := authority.Draft{Kind: authority.KindRetire, Space: space, Seen: seen, Chain: nobody.Chain()}.Sign(nobody)
	w.must(err)
	return r
}

// furnish gives a newsroom a closed group, a public document, a large one and a removed writer, ben.
func furnish(n newsroom) {
	w, group := n.w, n.group(n.owner)
	w.must(n.grant(n.owner, n.ben, group, authority.Write))
	n.converge(5 * time.Second)
	n.save(n.ben, group, "secret")
	n.save(n.owner, n.id.Public(), "story")
	_, err := n.tryWrite(n.cam, n.root, "large", 300_000)
	w.must(err)
	n.converge(5 * time.Second)
	n.ben.crash()
	w.must(n.remove(n.owner, n.ben, n.root))
	n.converge(5 * time.Second)
}

// TestArbitraryMessages holds every answer to the checks that all frames get, and
// then requires that the space works as before.
func TestArbitraryMessages(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(*seeds/5, 1); seed++ {
		for _, role := range []string{"stranger", "member", "former", "host"} {
			t.Run(fmt.Sprint(role, seed), func(t *testing.T) {
				w, n := newNewsroom(t, 3)
				furnish(n)
				as := map[string]*peer{"stranger": w.person("stranger"), "member": n.ada, "former": n.ben, "host": n.hosts[2]}[role]
				b := newBabbler(n, as, n.id, seed)
				for _, to := range []*peer{n.hosts[0], n.cam, w.host("elsewhere")} {
					b.babble(to, 200, func() {
						to.settle()
						if w.run(time.Duration(oneOf(b, 0, 0, 5, 200)) * time.Millisecond); b.IntN(50) == 0 {
							n.write(n.owner, n.root, "meanwhile")
						}
					})
				}
				last := n.write(n.cam, n.root, "last")
				w.within(20*time.Second, "a last write is saved and delivered", last.savedAndReaches(n.owner))
				n.converge(60 * time.Second)
			})
		}
	}
}

func TestNothingAStrangerSaysShowsWhetherASpaceIsHeld(t *testing.T) {
	w, n := newNewsroom(t, 1)
	furnish(n)
	stranger := w.person("stranger")
	for _, to := range []*peer{n.hosts[0], n.cam} {
		for seed := *firstSeed; seed < *firstSeed+max(*seeds/5, 1); seed++ {
			held := newBabbler(n, stranger, n.id, seed).babble(to, 300, to.settle)
			unheld := newBabbler(n, stranger, authority.SpaceID{1}, seed).babble(to, 300, to.settle)
			for i := range held {
				if held[i] != unheld[i] {
					t.Fatalf("%s, seed %d: about a held space, %.80s; about another, %.80s", to, seed, held[i], unheld[i])
				}
			}
			if !slices.ContainsFunc(held, func(outcome string) bool { return len(outcome) > 30 }) {
				t.Fatal("nothing was answered, so the test shows nothing")
			}
		}
		for _, space := range []authority.SpaceID{n.id, {1}} {
			first := impersonate(stranger, to, space)
			if impersonate(stranger, to, space); first.closed {
				t.Errorf("%s drops a stranger's first connection for its second", to)
			}
		}
	}
}
