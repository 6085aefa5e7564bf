package sim

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"harborline/internal/app/publishing/readpublic"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/public"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// outsider is a puppet that package follow can talk through. Each answer passes through tamper.
type outsider struct {
	*puppet
	tamper func(frame []byte)
}

func visit(to *peer) outsider {
	p := &puppet{as: to.w.person("outsider"), to: to}
	p.link = to.node.Attach(gate.NewPort(p), false)
	return outsider{p, func([]byte) {}}
}

func (o outsider) WriteFrames(frames [][][]byte) error {
	_, m, err := protocol.Decode(bytes.Join(frames[0], nil))
	if err != nil {
		return err
	}
	return o.say(0, m)
}

func (o outsider) ReadFrame() ([]byte, error) {
	if len(o.heard) == 0 {
		return nil, io.EOF
	}
	frame := o.heard[0]
	o.heard = o.heard[1:]
	o.tamper(frame)
	return frame, nil
}

func (o outsider) read(resource item.ResourceID) ([]byte, error) {
	edition, err := readpublic.Ask(gate.NewPort(o), resource, item.ID{})
	if err != nil {
		return nil, err
	}
	return io.ReadAll(edition)
}

func (o outsider) gets(t *testing.T, wr *write) {
	t.Helper()
	if got, err := o.read(wr.entry.Resource); err != nil || !bytes.Equal(got, wr.content) {
		t.Fatalf("from %s an outsider gets %d other bytes: %v", o.to, len(got), err)
	}
}

func (o outsider) findsAbsent(t *testing.T, what string, resource item.ResourceID) {
	t.Helper()
	absent := o.answers(0, &protocol.ReadPublic{Resource: item.ResourceID{1}, Content: true})
	if got := o.answers(0, &protocol.ReadPublic{Resource: resource, Content: true}); len(got) == 0 || !bytes.Equal(got, absent) {
		t.Errorf("an outsider can tell %s from a made-up ID", what)
	}
	o.heard = nil
}

func TestOutsiderGetsTheCurrentPublicVersionAndNothingElse(t *testing.T) {
	w, n := newNewsroom(t, 3)
	private := n.save(n.owner, n.root, "draft")
	n.save(n.owner, n.id.Public(), "story")
	story, err := n.tryWrite(n.owner, n.id.Public(), "story", 2<<20)
	w.must(err)
	n.converge(10 * time.Second)

	o := visit(n.hosts[0])
	var heard []byte
	o.tamper = func(frame []byte) { heard = append(heard, frame...) }
	o.gets(t, story)
	public, owner := n.id.Public(), n.owner.graphs[n.id].Owners()[0]
	for what, id := range map[string][32]byte{"space": n.id, "scope": public, "device": n.owner.id, "person": owner, "head": n.owner.graphs[n.id].Heads()[0]} {
		if bytes.Contains(heard, id[:]) {
			t.Errorf("the answers name the %s", what)
		}
	}
	o.findsAbsent(t, "a private document", private.entry.Resource)
	visit(n.owner).findsAbsent(t, "a public document on a laptop", story.entry.Resource)

	_, err = n.owner.vault.Remove(t.Context(), story.entry.Scope, story.entry.Resource)
	w.must(err)
	n.owner.settle()
	n.converge(5 * time.Second)
	o = visit(n.hosts[0])
	o.findsAbsent(t, "a withdrawn document", story.entry.Resource)
	if edition, err := readpublic.Ask(gate.NewPort(o), story.entry.Resource, story.entry.Version); err != nil || !edition.Deleted {
		t.Errorf("a follower is not told of the withdrawal: %v", err)
	}
}

func TestHostCannotAlterAPublicDocument(t *testing.T) {
	_, n := newNewsroom(t, 1)
	story := n.save(n.owner, n.id.Public(), "story")
	n.converge(5 * time.Second)
	for answer, what := range []string{"manifest", "blob"} {
		o, count := visit(n.hosts[0]), 0
		o.tamper = func(frame []byte) {
			if count++; count > answer {
				frame[len(frame)-5] ^= 1
			}
		}
		if got, err := o.read(story.entry.Resource); !errors.Is(err, document.ErrInvalid) || !bytes.HasPrefix(story.content, got) {
			t.Errorf("an altered %s gave %v", what, err)
		}
	}
}

func TestSetAsideVersionIsNeverPublic(t *testing.T) {
	w, n := newNewsroom(t, 3)
	w.must(n.grant(n.owner, n.ada, n.root, authority.Admin))
	n.converge(5 * time.Second)
	story := n.save(n.ada, n.id.Public(), "story")
	n.converge(5 * time.Second)

	w.net.split(n.ada)
	w.must(n.remove(n.owner, n.ada, n.root))
	w.run(time.Second)
	n.write(n.ada, n.id.Public(), "story")
	fresh := n.write(n.ada, n.id.Public(), "another")
	w.net.heal()
	w.within(20*time.Second, "a host has both late versions", func() bool { return n.status(n.hosts[0]).SetAside == 2 })

	o := visit(n.hosts[0])
	o.gets(t, story)
	o.findsAbsent(t, "a document that is all set aside", fresh.entry.Resource)
}

func TestRestartedHostNeverShowsWhatWasReplacedMeanwhile(t *testing.T) {
	w, n := newNewsroom(t, 3)
	n.save(n.owner, n.id.Public(), "story")
	n.converge(5 * time.Second)
	host := n.hosts[0]
	host.crash()
	story := n.save(n.owner, n.id.Public(), "story")
	w.run(2 * time.Second)
	host.start()
	w.within(10*time.Second, "the host answers", func() bool {
		return public.Open(host.node.Window(), story.entry.Resource) != nil
	})
	visit(host).gets(t, story)
}

// servedBy reports whether an outsider can read a public document from a host.
func (wr *write) servedBy(host *peer) bool {
	_, err := visit(host).read(wr.entry.Resource)
	return err == nil
}

func TestFullHostsServeStoriesUntilTheyLackAPublicChange(t *testing.T) {
	withdraw := func(t *testing.T, w *world, author *peer, story *write) {
		_, err := author.vault.Remove(t.Context(), story.entry.Scope, story.entry.Resource)
		w.must(err)
		author.settle()
	}
	for _, change := range []string{"a withdrawal", "a redaction", "a withdrawal that reaches one host", "a withdrawal made offline"} {
		t.Run(change, func(t *testing.T) {
			w, n := newNewsroom(t, 3)
			story := n.save(n.owner, n.id.Public(), "story")
			n.converge(10 * time.Second)
			for _, host := range n.hosts {
				host.node.SetQuota(0, 100_000)
				host.filled = true
			}
			_, err := n.tryWrite(n.owner, n.root, "interview", 200_000)
			w.must(err)
			for _, pause := range []time.Duration{5 * time.Second, 30 * time.Second, 2 * time.Minute} {
				w.run(pause)
				for _, host := range n.hosts {
					if host.node.Freshness(n.id, n.root).State != freshness.Full && pause > time.Minute {
						t.Fatalf("%s is not full", host)
					}
					visit(host).gets(t, story)
				}
			}
			switch change {
			case "a withdrawal":
				withdraw(t, w, n.owner, story)
			case "a withdrawal that reaches one host":
				w.net.link(n.owner, n.hosts[1], false)
				w.net.link(n.owner, n.hosts[2], false)
				withdraw(t, w, n.owner, story)
			case "a redaction":
				n.write(n.owner, n.id.Public(), "story")
			default:
				w.net.split(n.owner)
				w.run(2 * time.Minute)
				withdraw(t, w, n.owner, story)
				w.run(time.Minute)
				w.net.heal()
			}
			for _, pause := range []time.Duration{30 * time.Second, 2 * time.Minute} {
				if w.run(pause); slices.ContainsFunc(n.hosts, story.servedBy) {
					t.Fatalf("the old text is served after a pause of %v", pause)
				}
			}
		})
	}
}
