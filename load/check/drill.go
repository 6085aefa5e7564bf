package check

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// A workload holds only honest peers, and may hold no fault. The drill supplies
// what it lacks: in a space of its own, on the run's own peers, it asks for
// what must be refused and offers what must be ignored. Those peers are still
// being recorded, so the histories judge the drill as well.
type drill struct {
	run     *Run
	machine *machine
	journal *Journal
	found   tally

	// The reader is in the space but not in its group. The editor is in both,
	// until revoked. The outsider is in neither, until the last scene.
	owner, editor, reader, outsider *actor
	// Puppets' keys. The insider writes in the space, and the editor invited the invitee.
	insider, invitee, stranger *identity.Device
	hosts                      []target
	localHosts                 []*actor

	space                     authority.SpaceID
	group                     string
	insiderGrant, readerGrant authority.RecordID
	story, secret, draft      *document // by the owner, by the owner in the group, and by the editor
}

type actor struct {
	Peer
	client.Identity
}

type document struct {
	*content
	name client.Doc
	text []byte
}

func (d *document) blob() item.BlobID { return d.Blobs[0].ID }

// scene is one part of the drill. If it cannot be played, its checks lack data.
type scene struct {
	name   string
	play   func(context.Context) error
	serves []ID
}

func playDrill(ctx context.Context, run *Run, m *machine) tally {
	d := &drill{run: run, machine: m, found: tally{}}
	if stride := (run.Machines + maxDrills - 1) / maxDrills; stride > 1 && run.Machine%stride != 0 {
		return d.found
	}
	scenes := []scene{
		{"asking by hash", d.askByHash, []ID{HashGrantsNothing}},
		{"asking about the space", d.askAboutSpace, []ID{NoMetadata, KeysToReaders}},
		{"trying side doors", d.trySideDoors, []ID{NoSideDoor}},
		{"forging", d.forge, []ID{FullCascade, EntitledAuthors}},
		{"revoking under a backlog", d.revokeUnderBacklog, []ID{NothingAfterRevocation, HashGrantsNothing, NoBackdating, RemovalEndsNews}},
		{"revoking the editor", d.revokeEditor, []ID{FullCascade, NoNewEnemy, NoBackdating, HashGrantsNothing}},
		{"shuffling records", d.shuffleRecords, []ID{SameAnswers}},
		{"losing hosts", d.loseHosts, []ID{NoCentre}},
		{"outlasting a lease", d.outlastLease, []ID{BoundedExposure}},
	}
	var err error
	if d.journal, err = OpenJournal(run.Dir); err == nil {
		defer d.journal.Close()
		err = d.setUp(ctx)
	}
	if errors.Is(err, errSmallCast) && !run.alone() {
		return d.found // other machines have devices
	}
	for _, s := range scenes {
		if err != nil {
			d.found.gap(fmt.Errorf("setting up the drill: %w", err), s.serves...)
			continue
		}
		ctx, cancel := context.WithTimeout(ctx, 2*Patience)
		if err := s.play(ctx); err != nil {
			d.found.gap(fmt.Errorf("%s: %w", s.name, err), s.serves...)
		}
		cancel()
	}
	return d.found
}

var errSmallCast = errors.New("it needs a community peer, and connected devices of four people on one machine")

func (d *drill) cast(ctx context.Context) error {
	for _, text := range d.run.Hosts[:min(3, len(d.run.Hosts))] {
		card, err := identity.ParseCard(text)
		if err != nil || len(card.Devices) == 0 {
			return errors.Join(err, errors.New("a host's card is unusable"))
		}
		d.hosts = append(d.hosts, target{device: card.Devices[0].Device(), address: card.Address})
	}
	var people []*actor
	for _, p := range slices.Backward(d.run.Peers) {
		host := slices.ContainsFunc(d.hosts, func(t target) bool { return t.device == p.Device })
		if p.Client == nil || !host && (p.Community || len(people) == 4) {
			continue
		}
		id, err := p.Client.Identity(ctx)
		if err != nil {
			return err
		}
		if host {
			d.localHosts = append(d.localHosts, &actor{p, id})
		} else if !slices.ContainsFunc(people, func(a *actor) bool { return a.Person == id.Person }) {
			people = append(people, &actor{p, id})
		}
	}
	if len(people) < 4 || len(d.hosts) == 0 {
		return errSmallCast
	}
	d.owner, d.editor, d.reader, d.outsider = people[0], people[1], people[2], people[3]
	d.insider, d.invitee, d.stranger = newDevice(), newDevice(), newDevice()
	return nil
}

func newDevice() *identity.Device { return identity.NewDevice(identity.NewRecovery()) }

func (d *drill) setUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 6*stall)
	defer cancel()
	if err := d.cast(ctx); err != nil {
		return err
	}
	made, err := d.owner.Client.CreateSpace(ctx, client.SpaceRequest{Name: Marker + "-drill-" + rand.Text(), Hosts: d.run.Hosts[:len(d.hosts)]})
	if err != nil {
		return err
	}
	if d.space, err = authority.ParseSpaceID(made.Space); err != nil {
		return err
	}
	group, err := d.owner.Client.CreateGroup(ctx, made.Space+"/"+Marker)
	if err != nil {
		return err
	}
	d.group = group.Scope
	if d.insiderGrant, err = d.grant(ctx, d.owner, d.insider.Card().String(), made.Space, client.Write, nil); err != nil {
		return err
	}
	if d.readerGrant, err = d.grant(ctx, d.owner, d.reader.Card, made.Space, client.Read, d.reader); err != nil {
		return err
	}
	for _, scope := range []string{made.Space, d.group} {
		if _, err = d.grant(ctx, d.owner, d.editor.Card, scope, client.Write, d.editor); err != nil {
			return err
		}
	}
	if _, err = d.grant(ctx, d.editor, d.invitee.Card().String(), made.Space, client.Read, nil); err != nil {
		return err
	}
	if d.story, err = d.write(ctx, d.owner, made.Space, client.Replicated, d.reader, d.editor); err != nil {
		return err
	}
	if d.secret, err = d.write(ctx, d.owner, d.group, client.Replicated, d.editor); err != nil {
		return err
	}
	d.draft, err = d.write(ctx, d.editor, made.Space, client.Replicated, d.owner, d.reader)
	return err
}

// grant gives access that may be shared, and has a real peer follow it.
func (d *drill) grant(ctx context.Context, by *actor, card, scope string, level client.Level, follower *actor) (authority.RecordID, error) {
	granted, err := by.Client.Grant(ctx, client.GrantRequest{Who: card, Scope: scope, Level: level, CanShare: true, Quiet: true})
	if err == nil && follower != nil {
		_, err = follower.Client.Join(ctx, granted.Link)
	}
	if err != nil {
		return authority.RecordID{}, fmt.Errorf("granting %s: %w", level, err)
	}
	return authority.ParseRecordID(granted.Grant)
}

func (d *drill) revoke(ctx context.Context, person string) error {
	done, err := d.owner.Client.Revoke(ctx, client.RevokeRequest{Who: person, Scope: d.space.String()})
	if err != nil {
		return err
	}
	id, err := authority.ParseRecordID(done.Record)
	d.journal.Revoked(d.owner.Peer.Device, id, true)
	return err
}

// write makes a small document, and waits until the readers can read it.
func (d *drill) write(ctx context.Context, by *actor, scope string, wait client.State, readers ...*actor) (*document, error) {
	doc, err := d.put(ctx, by, client.Doc{Scope: scope, Path: Marker + rand.Text()}, 1000, wait)
	if err != nil {
		return nil, err
	}
	for _, reader := range readers {
		if err := eventually(ctx, func() error { return d.reads(ctx, reader, doc) }); err != nil {
			return nil, fmt.Errorf("delivering a write to %v: %w", short(reader.Peer.Device), err)
		}
	}
	return doc, nil
}

func (d *drill) put(ctx context.Context, by *actor, name client.Doc, size int, wait client.State) (*document, error) {
	text, started := append([]byte(Marker), noise(size)...), time.Now()
	limit := stall
	if size >= backlog { // other machines' drills send theirs to the same hosts
		limit = 3 * stall
	}
	written, err := by.Client.Put(ctx, name, bytes.NewReader(text), client.WriteOptions{Wait: wait, Timeout: limit})
	if err != nil {
		return nil, fmt.Errorf("writing on %v: %w", short(by.Peer.Device), err)
	}
	version, err := item.ParseID(written.Version)
	if err != nil {
		return nil, err
	}
	d.journal.Wrote(Write{
		Author: by.Peer.Device, Space: d.space, Doc: name.String(), Version: version,
		Sum: sha256.Sum256(text), Started: started, Saved: written.State.Reached(client.Saved),
	})
	if err := d.machine.read(); err != nil {
		return nil, err
	}
	c := d.machine.items[keyOf(version)]
	if c == nil || size < item.TargetPayload && len(c.Blobs) == 0 {
		return nil, errors.New("a write is missing from its author's history")
	}
	return &document{c, client.Doc{Scope: name.Scope, Resource: written.Resource}, text}, nil
}

// reads reports an error unless the document's current text is doc.
func (d *drill) reads(ctx context.Context, reader *actor, doc *document) error {
	text, err := reader.Client.ReadAll(ctx, doc.name, "")
	if err == nil && !bytes.Equal(text, doc.text) {
		return errors.New("it reads another text")
	}
	return err
}

// records returns a peer's records of the space, and its heads.
func (d *drill) records(ctx context.Context, from *actor) (records []*authority.Record, heads []authority.RecordID, err error) {
	var text strings.Builder
	if err := from.Client.ExportRecords(ctx, d.space.String(), &text); err != nil {
		return nil, nil, err
	}
	named := map[authority.RecordID]bool{}
	for line := range strings.FieldsSeq(text.String()) {
		raw, err := base64.StdEncoding.DecodeString(line)
		if err != nil {
			return nil, nil, err
		}
		r, err := authority.ParseTrusted(raw)
		if err != nil {
			return nil, nil, err
		}
		records = append(records, r)
		for _, id := range r.Past() {
			named[id] = true
		}
	}
	for _, r := range records {
		if !named[r.ID()] {
			heads = append(heads, r.ID())
		}
	}
	return records, codec.SortIDs(heads), nil
}

// withPuppet connects to a peer, opens the space with the given heads, and acts.
func (d *drill) withPuppet(ctx context.Context, as *identity.Device, to target, mode protocol.Mode, heads []authority.RecordID, act func(*puppet) error) error {
	p, err := dialPuppet(ctx, d.run.Network, as, to)
	if err != nil {
		return err
	}
	defer p.close()
	if err := p.join(ctx, d.space, mode, heads); err != nil && !errors.Is(err, errHungUp) {
		return err
	}
	return act(p)
}

// version signs a new document of the insider's in the space, after edit has had its way with it.
func (d *drill) version(heads []authority.RecordID, edit func(*item.Body)) (*item.Item, []byte, error) {
	payload := noise(600)
	body := item.Body{
		Stamp: item.Stamp{Space: d.space, Scope: d.space.Root(), Heads: heads, Grants: []authority.RecordID{d.insiderGrant}},
		Kind:  item.Version, Epoch: d.story.Epoch, Nonce: identity.NewSeed(), Sealed: noise(80),
		Blobs: []item.Blob{{ID: item.HashBlob(payload[:300]), Size: 300}, {ID: item.HashBlob(payload[300:]), Size: 300}},
	}
	if edit != nil {
		edit(&body)
	}
	it, err := item.Sign(d.insider, body)
	return it, payload, err
}

// witnesses are the peers of this machine that hold the space throughout.
func (d *drill) witnesses() []*actor { return append([]*actor{d.owner, d.reader}, d.localHosts...) }

func (a *actor) holds(ctx context.Context, blob item.BlobID) (bool, error) {
	blobs, err := listBlobs(ctx, a.Client)
	_, ok := slices.BinarySearch(blobs, keyOf(blob))
	return ok, err
}

func noise(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}

// eventually retries until try succeeds or the network counts as stalled.
func eventually(ctx context.Context, try func() error) error {
	for deadline := time.Now().Add(stall); ; {
		err := try()
		if err == nil || time.Now().After(deadline) || await.Sleep(ctx, 20*time.Millisecond) != nil {
			return err
		}
	}
}
