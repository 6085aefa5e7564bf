package check

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// bait is an offer of blobs that no peer may take.
type bait struct {
	what  string
	check ID
	edit  func(*item.Body)
	send  func(p *puppet, it *item.Item, payload []byte)
}

func (d *drill) trySideDoors(ctx context.Context) error {
	whole := (*puppet).push
	return d.layBaits(ctx, []bait{
		{"ahead of the records that they cite", NoSideDoor, func(b *item.Body) { b.Heads = []authority.RecordID{identity.NewSeed()} }, whole},
		{"ahead of their parent version", NoSideDoor, func(b *item.Body) { b.Parents = []item.ID{identity.NewSeed()} }, whole},
		{"ahead of their key epoch", NoSideDoor, func(b *item.Body) { b.Epoch = identity.NewSeed() }, whole},
		{"half written", NoSideDoor, nil, func(p *puppet, it *item.Item, payload []byte) { p.push(it, payload[:450]) }},
		{"with wrong bytes", NoSideDoor, nil, func(p *puppet, it *item.Item, payload []byte) { p.push(it, append(payload[:450:450], noise(150)...)) }},
		{"beyond what their version lists", NoSideDoor, func(b *item.Body) { b.Blobs = b.Blobs[:1] }, whole},
		{"as an answer to no request", NoSideDoor, nil, func(p *puppet, it *item.Item, payload []byte) {
			p.say(0, &protocol.Blob{Request: 1, Item: it, Data: payload[:300]})
		}},
	})
}

// layBaits offers each bait to a host, then a sound version. Once that has got
// everywhere, the baits must have got nowhere.
func (d *drill) layBaits(ctx context.Context, baits []bait) error {
	_, heads, err := d.records(ctx, d.owner)
	if err != nil {
		return err
	}
	host, payloads := d.hosts[0], make([][]byte, len(baits))
	for i, b := range baits {
		it, payload, err := d.version(heads, b.edit)
		if err != nil {
			return err
		}
		receipted, err := d.offer(ctx, d.insider, host, heads, func(p *puppet) { b.send(p, it, payload) })
		if err != nil {
			return err
		}
		d.found.expect(!receipted, b.check, "host %v sent a receipt for blobs offered %s", short(host.device), b.what)
		payloads[i] = payload
	}
	if err := d.pushSound(ctx, heads); err != nil {
		return err
	}
	for i, b := range baits {
		for half := range slices.Chunk(payloads[i], 300) {
			if err := d.findBait(ctx, b, item.HashBlob(half), heads); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *drill) pushSound(ctx context.Context, heads []authority.RecordID) error {
	it, payload, err := d.version(heads, nil)
	if err != nil {
		return err
	}
	err = d.withPuppet(ctx, d.insider, d.hosts[0], protocol.Quiet, heads, func(p *puppet) error {
		p.push(it, payload)
		_, err := p.await(ctx, stall, isReceipt)
		return err
	})
	if err != nil {
		return fmt.Errorf("pushing a sound version: %w", err)
	}
	return eventually(ctx, func() error {
		if ok, err := d.reader.holds(ctx, it.Blobs[0].ID); err != nil || ok {
			return err
		}
		return errors.New("a sound version did not reach the reader")
	})
}

func (d *drill) findBait(ctx context.Context, b bait, blob item.BlobID, heads []authority.RecordID) error {
	for _, w := range d.witnesses() {
		held, err := w.holds(ctx, blob)
		if err != nil {
			return err
		}
		d.found.expect(!held, b.check, "peer %v lists a blob that was offered %s", short(w.Peer.Device), b.what)
	}
	reply, err := d.fetch(ctx, d.insider, d.hosts[0], heads, item.ResourceID{}, blob)
	if err == nil {
		d.found.expect(reply != replyBlob, b.check, "host %v serves a blob that was offered %s", short(d.hosts[0].device), b.what)
	}
	return err
}

// impostor signs with one key while naming another.
type impostor struct {
	*identity.Device
	claims identity.DeviceID
}

func (i impostor) SigningKey() identity.DeviceID { return i.claims }

// forge offers records and versions that their signer had no right to make.
func (d *drill) forge(ctx context.Context) error {
	records, heads, err := d.records(ctx, d.owner)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(records, func(r *authority.Record) bool {
		return r.Kind() == authority.KindDevice && r.Chain().Device() == d.insider.ID()
	})
	group, err := authority.ParseScopeID(d.group)
	if i < 0 || err != nil {
		return errors.Join(err, errors.New("the insider has no device record"))
	}
	own := authority.Draft{Space: d.space, Seen: heads, DeviceRecord: records[i].ID(), Via: d.insiderGrant}
	promotion, intrusion, revocation := own, own, own
	promotion.Kind, promotion.Person, promotion.Scope, promotion.Level = authority.KindGrant, d.insider.Person(), d.space.Root(), authority.Admin
	intrusion.Kind, intrusion.Person, intrusion.Scope, intrusion.Level = authority.KindGrant, d.insider.Person(), group, authority.Read
	revocation.Kind, revocation.Target = authority.KindRevoke, d.readerGrant
	asOwner := promotion
	asOwner.DeviceRecord, asOwner.Via = authority.RecordID(d.space), authority.RecordID{}
	forgeries := [][]byte{
		promotion.Encode(d.insider), intrusion.Encode(d.insider), revocation.Encode(d.insider),
		asOwner.Encode(d.insider), asOwner.Encode(impostor{d.insider, d.owner.Peer.Device}),
		authority.Draft{Kind: authority.KindDevice, Space: d.space, Seen: heads, Chain: d.stranger.Chain(), Target: d.insiderGrant}.Encode(nil),
	}
	for _, raw := range forgeries {
		if _, err := d.offer(ctx, d.insider, d.hosts[0], heads, func(p *puppet) { p.say(spaceChannel, &protocol.RawRecords{List: [][]byte{raw}}) }); err != nil {
			return err
		}
		// A refusal is the right answer, and the export below shows any other.
		_, _ = d.reader.Client.ImportRecords(ctx, strings.NewReader(base64.StdEncoding.EncodeToString(raw)+"\n"))
	}
	if err := d.findForgeries(ctx, forgeries); err != nil {
		return err
	}
	return d.layBaits(ctx, []bait{
		{"in a group that their author is not in", EntitledAuthors, func(b *item.Body) { b.Scope, b.Epoch = group, d.secret.Epoch }, (*puppet).push},
		{"as public by an author who is no admin", EntitledAuthors, func(b *item.Body) { b.Scope, b.Epoch = d.space.Public(), item.ID{} }, (*puppet).push},
		{"under a broken signature", EntitledAuthors, nil, func(p *puppet, it *item.Item, payload []byte) {
			it.Raw[len(it.Raw)-10]++
			p.push(it, payload)
		}},
	})
}

func (d *drill) findForgeries(ctx context.Context, forgeries [][]byte) error {
	for _, w := range d.witnesses() {
		held, _, err := d.records(ctx, w)
		if err != nil {
			return err
		}
		for i, raw := range forgeries {
			taken := slices.ContainsFunc(held, func(r *authority.Record) bool { return slices.Equal(r.Bytes(), raw) })
			d.found.expect(!taken, FullCascade, "peer %v accepted forged record number %d", short(w.Peer.Device), i+1)
		}
	}
	return nil
}

// shuffleRecords hands the outsider all records in a random order, some twice.
func (d *drill) shuffleRecords(ctx context.Context) error {
	records, _, err := d.records(ctx, d.owner)
	if err != nil {
		return err
	}
	var lines []string
	for _, r := range slices.Concat(records, records[len(records)/2:]) {
		lines = append(lines, base64.StdEncoding.EncodeToString(r.Bytes())+"\n")
	}
	rand.Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
	if _, err := d.outsider.Client.ImportRecords(ctx, strings.NewReader(strings.Join(lines, ""))); err != nil {
		return err
	}
	// The hosts do not answer an outsider. Its first question waits for them as long as compare tries, and may then be refused.
	if _, err := d.outsider.Client.Who(ctx, d.space.Root().String()); err != nil && client.CodeOf(err) != client.CodeUnavailable {
		return err
	}
	return d.compare(ctx, SameAnswers, d.outsider)
}

// compare checks a peer's answers about the drill's space against the model.
func (d *drill) compare(ctx context.Context, check ID, a *actor) error {
	var differs error
	err := eventually(ctx, func() error { // the peer may still be receiving records
		if err := d.machine.read(); err != nil {
			return err
		}
		s := d.machine.spaces[keyOf(d.space)]
		s.build()
		st, _ := d.machine.stand(s, d.machine.peers[keyOf(a.Peer.Device)])
		x := &exam{Peer: a.Peer, space: s}
		x.set(st.view, newOpinion(s, st.view))
		x.setGrants(st.view)
		if differs = x.compareAnswers(ctx); differs == nil {
			differs = x.compareGrants(ctx)
		}
		return differs
	})
	if err != nil && (differs == nil || client.CodeOf(differs) != "") {
		return err
	}
	d.found.expect(differs == nil, check, "peer %v in the drill: %v", short(a.Peer.Device), differs)
	return nil
}
