package plan

import (
	"bytes"
	"math"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/load/workload"
)

func example(t testing.TB, name string) workload.Workload {
	t.Helper()
	w, err := workload.Load(filepath.Join("..", "..", "workloads", name+".json"))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if math.Abs(got-want) > tolerance*want {
		t.Errorf("%s is %.4g, want %.4g", what, got, want)
	}
}

func TestTheSeedFixesThePlan(t *testing.T) {
	w := example(t, "storm")
	a, b := New(w), New(w)
	if a.Keys, b.Keys = nil, nil; !reflect.DeepEqual(a, b) {
		t.Error("two plans of one seed differ")
	}
	if w.Seed++; New(w).Fingerprint() == a.Fingerprint() {
		t.Error("another seed gives the same plan")
	}
}

func TestThePlanHasTheWorkloadsShape(t *testing.T) {
	w := example(t, "peak").Lasting(20 * time.Second)
	p := New(w)
	var timed, public, revocations, online, groups float64
	for _, write := range p.Writes {
		if write.Timed() {
			timed++
		}
	}
	for _, doc := range p.Docs {
		if p.Scopes[doc.Scope].Public {
			public++
		}
	}
	for _, c := range p.Changes {
		if c.Revoke {
			revocations++
		}
	}
	for id := w.CommunityPeers; id < len(p.Peers); id++ {
		if _, ok := Find(p.Peers[id].Sessions, p.End-1); ok {
			online++
		}
	}
	for _, space := range p.Spaces {
		groups += float64(len(space.Groups))
	}
	near(t, "writes", timed, 20*1000, 0.03)
	near(t, "preloaded documents", float64(len(p.Writes))-timed, 12000, 0)
	near(t, "new documents", float64(len(p.Docs)-12000)/timed, 0.05, 0.15)
	near(t, "public documents", public/float64(len(p.Docs)), 0.1, 0.1)
	near(t, "changes", float64(len(p.Changes)), 20*80, 0.1)
	near(t, "revocations", revocations/float64(len(p.Changes)), 0.4, 0.1)
	near(t, "devices online at the end", online, 0.7*3000, 0.01)
	near(t, "groups", groups, 2000, 0.1)
	near(t, "the largest space", float64(p.Spaces[0].Size), 50, 0)
}

func TestOperationsGoToDevicesThatCanDoThem(t *testing.T) {
	for _, name := range []string{"smoke", "storm", "split"} {
		for seed := range int64(3) {
			w := example(t, name)
			w.Seed = seed
			p := New(w)
			runs := func(id PeerID, at time.Duration) bool {
				run, ok := Find(p.Running(id), at)
				return ok && run.From <= at-lead
			}
			for id, write := range p.Writes {
				if !write.Timed() {
					continue
				}
				scope, person := p.Scopes[p.ScopeOf(WriteID(id))], p.Peers[write.Author].Person
				allowed := p.Spaces[scope.Space].Owner == person || slices.ContainsFunc(scope.Grants, func(id GrantID) bool {
					g := p.Grants[id]
					return g.Person == person && g.Write && g.Contains(write.At)
				})
				if !runs(write.Author, write.At) || allowed == (write.Kind == Unaware) {
					t.Fatalf("%s, seed %d: %+v goes to a device that is offline or not allowed", name, seed, write)
				}
			}
			for _, c := range p.Changes {
				if !runs(c.Signer, c.At) {
					t.Fatalf("%s, seed %d: %+v goes to an offline device", name, seed, c)
				}
			}
			for id := range p.Peers {
				if _, ok := Find(p.Running(PeerID(id)), p.End+lead); !ok {
					t.Fatalf("%s, seed %d: peer %d does not return at the end", name, seed, id)
				}
			}
		}
	}
}

func TestAWriteIsInterruptedOnlyOnceItsDeviceStopsOrItsRightEnds(t *testing.T) {
	const s = time.Second
	always := []Span{{SetUp, Forever}}
	p := &Plan{
		Peers:  []Peer{{Person: 0, Sessions: []Span{{SetUp, 4 * s}, {5 * s, Forever}}}, {Person: 1, Sessions: always}, {Person: 2, Sessions: always}},
		Spaces: []Space{{Owner: 0}}, Scopes: []Scope{{Grants: []GrantID{0, 1, 2, 3}}}, Docs: []Doc{{}},
		Grants: []Grant{
			{Person: 1, Write: true, Span: Span{SetUp, 2 * s}}, {Person: 1, Span: always[0]}, {Person: 1, Write: true, Span: Span{5 * s, Forever}},
			{Person: 2, Write: true, Span: always[0]},
		},
		Writes: []Write{{At: s, Author: 0}, {At: s, Author: 1}, {At: s, Author: 2}},
	}
	for id, from := range []time.Duration{4 * s, 2 * s, Forever} {
		for _, until := range []time.Duration{s, 2*s - 1, 2 * s, 4*s - 1, 4 * s, 6 * s} {
			if got := p.Interrupted(WriteID(id), until); got != (until >= from) {
				t.Errorf("write %d, by %v: %v", id, until, got)
			}
		}
	}
}

func TestAnEditIsPrematureOnlyUntilItsDocumentMustHaveArrived(t *testing.T) {
	const s = time.Second
	always := Peer{Sessions: []Span{{SetUp, Forever}}}
	p := &Plan{
		Peers: []Peer{always, always, {Sessions: []Span{{20 * s, Forever}}}}, Docs: []Doc{{Writes: []WriteID{0}}, {Writes: []WriteID{1}}},
		Writes: []Write{{At: SetUp, Kind: Preloaded}, {At: s, Doc: 1, Kind: Scheduled}, {}},
	}
	for w, want := range map[Write]bool{
		{At: 2 * s, Doc: 0, Author: 1}: false, {At: 2 * s, Doc: 1, Author: 0}: false, {At: 21 * s, Doc: 0, Author: 2}: false,
		{At: 2 * s, Doc: 1, Author: 1}: true, {At: s + Settle, Doc: 1, Author: 1}: false,
		{At: 21 * s, Doc: 1, Author: 2}: true, {At: 20*s + Settle, Doc: 1, Author: 2}: false,
	} {
		if p.Writes[2] = w; p.Premature(2) != want {
			t.Errorf("%+v: want %v", w, want)
		}
	}
}

func TestVictimsComeFromTheNamedSpace(t *testing.T) {
	p := New(example(t, "storm"))
	for _, f := range p.Faults {
		if len(f.Victims) != 1 || !slices.Contains(p.Hosts(0), f.Victims[0]) {
			t.Errorf("%+v does not hit one of the hosts %v", f, p.Hosts(0))
		}
	}
}

func TestFoundingRecordsGiveThePlannedAccess(t *testing.T) {
	p := New(example(t, "smoke"))
	cascade := p.Cascades[0]
	editor, owner := p.FirstDevice(p.Grants[cascade.Editor].Person), p.FirstDevice(p.Spaces[cascade.Space].Owner)
	if _, together := p.Together(editor, owner, cascade.At); together {
		t.Error("the editor is on the owner's side of the partition")
	}
	for id, space := range p.Spaces {
		f, err := p.Found(SpaceID(id))
		if err != nil {
			t.Fatal(err)
		}
		if _, err := f.Records(); err != nil {
			t.Fatal(err)
		}
		if SpaceID(id) == cascade.Space && len(f.graph.Grants()) < cascade.Size {
			t.Errorf("the cascade's space has %d grants", len(f.graph.Grants()))
		}
		for _, scope := range append([]ScopeID{space.Root}, space.Groups...) {
			for peer := range PeerID(len(p.Peers)) {
				want := slices.Contains(p.Readers(scope, SetUp), peer)
				if got := f.graph.DeviceLevel(p.Device(peer).ID(), f.scopes[scope]) >= authority.Read; got != want {
					t.Errorf("peer %d reads scope %d: %v, planned %v", peer, scope, got, want)
				}
			}
		}
	}
}

func TestSomeoneWhoIsLeftWithOnlyAGroupIsNotOwedPublicVersions(t *testing.T) {
	p, cases := New(example(t, "storm")), 0
	for _, g := range p.Grants {
		space, access := p.Spaces[p.Scopes[g.Scope].Space], p.Access(g.Person)
		if _, readsRoot := Find(access[space.Root], g.To-1); readsRoot || g.From >= g.To {
			continue
		}
		cases++
		if _, owed := Find(access[space.Public], g.To-1); owed || slices.Contains(p.Readers(space.Public, g.To-1), p.People[g.Person].Devices[0]) {
			t.Fatalf("person %d is owed them", g.Person)
		}
	}
	if cases == 0 {
		t.Fatal("nobody is left so")
	}
}

func TestContentIsRecognisedAndDamageIsNot(t *testing.T) {
	w := example(t, "storm").Lasting(10 * time.Second)
	w.Writes.BlobsPerWrite = 1 // so that some writes are nothing but a repeat
	p := New(w)
	c := NewContent(p, "12345678")
	var sizes []int
	repeats := 0.0
	for id, write := range p.Writes {
		id := WriteID(id)
		added := c.AppendAdded(nil, id)
		if doc, ok := c.DocAt(c.Path(write.Doc) + " (2)"); !ok || doc != write.Doc {
			t.Fatalf("the path of document %d leads to %d", write.Doc, doc)
		}
		if got, _ := c.Identify(write.Doc, added, nil); got != id {
			t.Fatalf("write %d was taken for %d", id, got)
		}
		if bytes.HasPrefix(added, []byte("12345678")) == c.public(id) {
			t.Fatalf("write %d has the marker only if it is public", id)
		}
		if write.Timed() {
			if got := c.IdentifyWhole(write.Doc, append(c.AppendKept(nil, write.Doc), added...)); got != id {
				t.Fatalf("the whole of write %d was taken for %d", id, got)
			}
		}
		added[len(added)-1]++
		if got, _ := c.Identify(write.Doc, added, nil); got != None {
			t.Fatalf("a damaged write %d passed as %d", id, got)
		}
		for i := range int(write.Blobs) {
			origin := c.origin(blobOf(id, i))
			if sizes = append(sizes, c.size(origin)); origin.write() != id {
				repeats++
			}
		}
	}
	slices.Sort(sizes)
	near(t, "the median size", float64(sizes[len(sizes)/2]), 900, 0.05)
	near(t, "the size at one sigma", float64(sizes[len(sizes)*841/1000]), 900*math.E, 0.05)
	near(t, "the share of repeats", repeats/float64(len(sizes)), 0.01, 0.3)
}

func TestLayoutGivesEachPeerOneMachineAndAddress(t *testing.T) {
	for machines, apart := range map[int]int{1: 0, 2: 1, 20: 0, 70: 35, 100: 0} {
		hosts := make([]string, machines)
		for i := range hosts {
			hosts[i] = "m" + strconv.Itoa(i)
		}
		l, dealt := NewLayout(hosts, 9000, apart), 0
		for machine := range machines {
			for _, id := range l.Share(machine, 333) {
				if at, ok := l.PeerAt(l.Address(id)); !ok || PeerID(at) != id || l.Machine(id) != machine || machine < apart && int(id) != machine {
					t.Fatalf("of %d machines, %d has peer %d at %s", machines, machine, id, l.Address(id))
				}
				dealt++
			}
		}
		if dealt != 333 {
			t.Errorf("%d machines hold %d of 333 peers", machines, dealt)
		}
	}
}

func TestLinksAreDealtByShareAndSeed(t *testing.T) {
	w := example(t, "real-links-small")
	w.Links.Community = nil
	w.Links.Device = []workload.LinkClass{{Share: 3, Up: 10, Down: 50}, {Share: 1, Up: 1, Down: 5}}
	slowOnes := func(seed int64) (slow []int) {
		w.Seed = seed
		links := DealLinks(w)
		for id := range w.CommunityPeers + w.Devices {
			class, limited := links.Of(PeerID(id))
			if limited != (id >= w.CommunityPeers) {
				t.Fatalf("peer %d has the link %+v", id, class)
			} else if class.Up == 1 {
				slow = append(slow, id)
			}
		}
		if _, limited := links.Of(PeerID(w.CommunityPeers + w.Devices)); !limited {
			t.Error("a device that a cascade adds has no link")
		}
		return slow
	}
	if first := slowOnes(1); len(first) != w.Devices/4 || !slices.Equal(first, slowOnes(1)) || slices.Equal(first, slowOnes(2)) {
		t.Errorf("%d of %d devices are slow, or the seed does not fix which", len(first), w.Devices)
	}
}

func TestTheLongSplitCutsAHostOffWithARevokedReader(t *testing.T) {
	p := New(example(t, "long-split"))
	part, c := p.Partitions[0], p.Cascades[0]
	ownersSide := part.CutOff[p.FirstDevice(p.Spaces[c.Space].Owner)]
	hosts := p.Hosts(c.Space)
	apart := slices.DeleteFunc(slices.Clone(hosts), func(id PeerID) bool { return part.CutOff[id] == ownersSide })
	if len(apart) == 0 || 2*len(apart) >= len(hosts) || part.To-c.At < 80*time.Second {
		t.Errorf("%d of %d hosts are apart from the owner, for %v after the cut", len(apart), len(hosts), part.To-c.At)
	}
}

func BenchmarkFullScale(b *testing.B) {
	w := example(b, "full-scale")
	b.ReportAllocs()
	for b.Loop() {
		New(w)
	}
}
