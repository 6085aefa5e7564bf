package sim

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/internal/sync/store"
	"harborline/tools/crashfs"
	"harborline/tools/slow"
)

var damageSeed = flag.Uint64("damage", 1, "the seed that chooses which entry of each kind is damaged, and where")

// gazette is a space whose peers have stored many kinds of entry. Its leaver was removed while he was away, and has not heard.
type gazette struct {
	*desk
	leaver *peer
	scopes []authority.ScopeID
	secret *write
}

func newGazette(t *testing.T) *gazette {
	w := newWorld(t, *damageSeed)
	d := &desk{admin: w.person("admin"), ann: w.person("ann"), bert: w.person("bert")}
	b := &gazette{desk: d, leaver: w.person("leaver")}
	d.space = w.space(w.person("owner")) // Its early records say that it needs no lease.
	d.staff(b.leaver)
	d.save(b.leaver, d.root, "by the leaver")
	b.leaver.crash()
	for i := range 3 {
		d.hosts = append(d.hosts, w.host(fmt.Sprint("host", i)))
		w.must(d.grant(d.owner, d.hosts[i], d.root, authority.Hold))
	}
	w.must(d.grant(d.owner, d.admin, d.root, authority.Admin))
	w.run(5 * time.Second)
	d.staff(d.ann, d.bert)
	group := d.group(d.owner)
	w.must(d.grant(d.owner, d.ann, group, authority.Write))
	b.scopes = []authority.ScopeID{d.root, group}
	d.converge(10 * time.Second)

	d.save(d.owner, group, "plan")
	d.save(d.bert, d.root, "by bert")
	first := d.story(d.ann, 200_000)
	d.edited(d.ann, first)
	_, err := d.tryWrite(d.owner, d.root, "recording", 1200_000)
	w.must(err)
	_, err = d.owner.vault.SetNote(b.in(d.root), "name", []byte("the paper"))
	w.must(err)
	d.converge(10 * time.Second)
	w.within(10*time.Second, "the erasure is confirmed", d.erase(d.admin, first, false).isConfirmed)

	w.net.split(d.bert)
	w.must(d.remove(d.owner, d.bert, d.root))
	w.must(d.remove(d.owner, b.leaver, d.root))
	w.run(70 * time.Second)
	d.write(d.bert, d.root, "by bert") // It is set aside.
	w.net.heal()
	b.secret = d.save(d.owner, d.root, "secret")
	d.converge(time.Minute)
	return b
}

func (b *gazette) in(scope authority.ScopeID) vault.Scope { return vault.Scope{Space: b.id, ID: scope} }

// unknown is an answer that was refused, or given with a warning.
const unknown = "unknown"

// answers has what a peer says to each question that a user could ask.
func (b *gazette) answers(p *peer) map[string]string {
	defer p.settle()
	said := map[string]string{}
	say := func(question string, err error, answer ...any) {
		if said[question] = fmt.Sprint(answer...); err != nil {
			said[question] = unknown
		}
	}
	var levels []authority.Level
	err := p.node.Graph(b.id, func(g *authority.Graph) {
		for _, scope := range b.scopes {
			for _, other := range b.w.peers {
				levels = append(levels, g.DeviceLevel(other.id, scope))
			}
		}
	})
	if say("access", err, levels); p.community {
		return said
	}
	for _, scope := range b.scopes {
		var paths []string
		entries, err := p.vault.ListPage(b.in(scope), vault.Page{Limit: 100})
		for _, e := range entries {
			paths = append(paths, e.Path)
		}
		if p.vault.Unnamed(b.in(scope)) != nil || p.vault.Locked(b.in(scope)) > 0 {
			err = vault.ErrNoKey
		}
		say(fmt.Sprintf("listing of %.6s", scope), err, paths)
	}
	for _, wr := range b.writes {
		e, err := p.vault.Lookup(wr.entry.Scope, wr.entry.Path)
		if e.Damaged || e.Locked || p.node.Reader.LacksLater(b.id, wr.entry.Resource) {
			err = replicate.ErrDamaged
		}
		text := sha256.New()
		if err == nil {
			var r io.Reader
			if r, err = p.vault.Open(e.Scope, e.Resource, e.Version); err == nil {
				_, err = io.Copy(text, r)
			}
		}
		say("text of "+wr.entry.Path, err, fmt.Sprintf("%.4x, heads %.6s, %d set aside", text.Sum(nil), e.Heads, e.SetAside))
	}
	var names []string
	notes, err := p.vault.Notes(b.in(b.root), "name")
	for _, note := range notes {
		names = append(names, string(note.Value))
	}
	say("name", cmp.Or(err, p.node.Reader.Unlisted(b.id, b.root)), names) // The status has that problem.
	return said
}

// storedEntry is one entry of a store, as it lies on the disk.
type storedEntry struct{ meta, body []byte }

// kind tells entries apart by their tag, and by the kind of their record or item.
func (e storedEntry) kind() string {
	if r, err := authority.ParseTrusted(e.body); err == nil {
		return fmt.Sprintf("record of kind %d and level %d", r.Kind(), r.Level())
	} else if len(e.body) > 0 {
		return fmt.Sprintf("entry with tag %d and kind %d", e.meta[0], e.meta[1+len(authority.SpaceID{})])
	}
	return fmt.Sprint("mark with tag ", e.meta[0])
}

// entries returns what a peer has stored, by kind.
func (p *peer) entries() map[string][]storedEntry {
	p.node.Commit()
	log, err := store.Open(p.disk.Copy(), "store")
	p.w.must(err)
	found := map[string][]storedEntry{}
	p.w.must(log.Replay(func(ref store.Ref, meta []byte) (err error) {
		e := storedEntry{meta: bytes.Clone(meta)}
		e.body, err = log.Read(ref)
		found[e.kind()] = append(found[e.kind()], e)
		return err
	}))
	return found
}

// switchOff stops a peer whose store knows that all of it is durable. After a mere power cut, damage can pass for a torn write.
func (p *peer) switchOff() {
	p.node.Commit()
	p.restart()
	p.crash()
}

// injury is one bad bit in an entry. Where that is a record, every copy of it has one.
type injury struct {
	storedEntry
	// at counts from the start of the body. Before that is the meta part, without which the entry cannot be found.
	at int
}

func (in injury) strike(p *peer) {
	sought, offset := slices.Concat(in.meta, in.body), len(in.meta)+in.at
	if _, err := authority.ParseTrusted(in.body); err == nil {
		sought, offset = in.body, in.at
	}
	struck := false
	for name, data := range p.disk.Files() {
		for at := bytes.LastIndex(data, sought); at >= 0; at = bytes.LastIndex(data[:at], sought) {
			struck = p.disk.Rot(name, at+offset) || struck
		}
	}
	if !struck {
		p.w.t.Fatal("the entry is not on the disk")
	}
}

// course is what was answered while the victim was cut off, and by each peer in the end.
type course struct {
	entries map[string][]storedEntry
	cutOff  map[string]string
	final   map[string]map[string]string
}

// keepThoseOn forgets the entries that later ones have replaced.
func (c *course) keepThoseOn(disk *crashfs.Mem) {
	all := slices.Concat(slices.Collect(maps.Values(disk.Files()))...)
	for kind, list := range c.entries {
		c.entries[kind] = slices.DeleteFunc(list, func(e storedEntry) bool { return !bytes.Contains(all, e.meta) })
	}
	maps.DeleteFunc(c.entries, func(_ string, list []storedEntry) bool { return len(list) == 0 })
}

// playDamage has a peer write offline, restart with an injury, meet the leaver, and then meet the rest.
// The twin is the course that this takes with no injury, which is what it returns if there is none.
func playDamage(t *testing.T, choose func(*gazette) *peer, in *injury, twin *course) *course {
	b := newGazette(t)
	w, victim := b.w, choose(b)
	out := &course{entries: victim.entries(), final: map[string]map[string]string{}}
	w.net.split(victim, b.leaver)
	if !victim.community {
		b.write(victim, b.root, "secret")
		b.write(victim, b.scopes[1], "plan")
	}
	w.run(70 * time.Second)
	if victim.switchOff(); in != nil {
		in.strike(victim)
	} else {
		out.keepThoseOn(victim.disk)
	}
	victim.start()
	b.leaver.start()
	compare := func(when string, got, want map[string]string, mayRefuse bool) {
		for _, question := range slices.Sorted(maps.Keys(got)) {
			if got[question] != want[question] && (!mayRefuse || got[question] != unknown) {
				t.Fatalf("%s, the %s is %s, and its twin's is %s", when, question, got[question], want[question])
			}
		}
	}

	w.run(15 * time.Second)
	if out.cutOff = b.answers(victim); twin != nil {
		compare("while it is cut off", out.cutOff, twin.cutOff, true)
	}
	w.net.heal()
	for _, pause := range []time.Duration{time.Second / 4, time.Second, 4 * time.Second, 15 * time.Second} {
		if w.run(pause); twin != nil {
			compare("as it catches up", b.answers(victim), twin.final[victim.name], true)
		}
	}
	victim.verify() // It finds what no question has read.
	victim.settle()
	b.converge(40 * time.Second)
	w.run(10 * time.Second)
	if damaged, _ := victim.verify(); damaged > 0 {
		t.Errorf("%d entries are still damaged", damaged)
	}
	if b.leaver.received[b.secret.entry.Version] > 0 {
		t.Error("the leaver was sent a document")
	}
	for _, p := range slices.Concat(b.hosts, []*peer{b.owner, b.admin, b.ann}) {
		said := b.answers(p)
		st, _ := p.node.SpaceStatus(b.id)
		said["status"] = fmt.Sprint(st.State, st.Serving, st.Unsaved, st.Unreplicated, st.SetAside, st.Incomplete, len(st.Pending), st.Problem)
		if out.final[p.name] = said; twin != nil {
			compare("in the end, on "+p.name, said, twin.final[p.name], false)
		} else if st.State != replicate.Synced || slices.Contains(slices.Collect(maps.Values(said)), unknown) {
			t.Fatalf("with no damage, %s answers %v", p, said)
		}
	}
	return out
}

func TestADamagedPeerAnswersAsItsSoundTwinOrNotAtAll(t *testing.T) {
	for role, choose := range map[string]func(*gazette) *peer{
		"host":   func(b *gazette) *peer { return b.hosts[0] },
		"owner":  func(b *gazette) *peer { return b.owner },
		"member": func(b *gazette) *peer { return b.ann },
	} {
		var twin *course
		if t.Run(role+" twin", func(t *testing.T) { twin = playDamage(t, choose, nil, nil) }); twin == nil {
			continue
		}
		chance := rand.New(rand.NewPCG(*damageSeed, 0))
		for i, kind := range slices.Sorted(maps.Keys(twin.entries)) {
			e := twin.entries[kind][chance.IntN(len(twin.entries[kind]))]
			places := map[string]int{"head": -1 - chance.IntN(len(authority.SpaceID{}))}
			if len(e.body) > 0 {
				places["start"], places["body"] = chance.IntN(len(item.ID{})), chance.IntN(len(e.body))
			}
			for place, at := range places {
				if !testing.Short() || i%4 == 0 && place != "body" {
					t.Run(fmt.Sprint(role, " ", kind, " ", place), func(t *testing.T) { playDamage(t, choose, &injury{e, at}, twin) })
				}
			}
		}
	}
}

func TestADeviceLeavesAHostWhoseDiskFailsEveryRead(t *testing.T) {
	slow.Test(t)
	w, n := newNewsroom(t, 3)
	failing := n.primaryOf(n.ada)
	n.ada.node.Commit()
	n.ada.crash()
	for i := range 20 {
		n.save(n.ben, n.root, fmt.Sprint("note ", i))
	}
	scan, err := n.tryWrite(n.ben, n.root, "scan", 3<<20)
	w.must(err)
	w.run(time.Minute)
	failing.disk.FailReads(syscall.EIO)
	n.ada.start()
	w.within(30*time.Second, "she has the scan", func() bool {
		inSync := n.status(n.ada).State == replicate.Synced
		if inSync && !scan.reaches(n.ada)() {
			t.Fatal("she is in sync without it")
		}
		return inSync
	})
}

func TestWritesThatAreFetchedBackAreNotCalledUnsaved(t *testing.T) {
	w, n := newNewsroom(t, 3)
	wr := n.save(n.ada, n.root, "story")
	n.converge(5 * time.Second)
	n.ada.replaceDisk(crashfs.New(1))
	w.within(10*time.Second, "it comes back", wr.reaches(n.ada))
	if st := n.status(n.ada); st.Unsaved != 0 || st.Checking != 1 {
		t.Errorf("%d are unsaved, and it is checking %d", st.Unsaved, st.Checking)
	}
	w.within(10*time.Second, "the receipt comes", func() bool { return n.status(n.ada).Checking == 0 })
}
