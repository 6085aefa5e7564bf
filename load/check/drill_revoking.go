package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// backlog is more than the buffers of a connection hold.
const backlog = 12 << 20

// revokeUnderBacklog revokes the insider while a host has content queued for
// it. The host's history shows whether any of that went out afterwards.
func (d *drill) revokeUnderBacklog(ctx context.Context) error {
	_, heads, err := d.records(ctx, d.owner)
	if err != nil {
		return err
	}
	err = d.withPuppet(ctx, d.insider, d.hosts[0], protocol.Full, heads, func(p *puppet) error {
		p.say(spaceChannel, &protocol.Compared{Set: protocol.Set{Scope: d.space.Root()}, Ask: true})
		if _, err := d.put(ctx, d.owner, client.Doc{Scope: d.space.String(), Path: Marker + "-large"}, backlog, client.Replicated); err != nil {
			return err
		}
		if err := d.revoke(ctx, d.insider.Person().String()); err != nil {
			return err
		}
		// Once this is on the hosts, so is the cut that it cites.
		later, err := d.write(ctx, d.owner, d.space.String(), client.Replicated, d.reader)
		if err != nil {
			return err
		}
		_, err = p.await(ctx, 3*moment, func(m protocol.Message) bool {
			sent, ok := m.(*protocol.Item)
			piece, isPiece := m.(*protocol.Piece)
			return ok && sent.Item.ID == later.ID || isPiece && piece.ID == later.ID
		})
		d.found.expect(err != nil, NoNewEnemy, "host %v sent a removed writer what was written after the removal", short(d.hosts[0].device))
		return d.askAsRemoved(ctx, d.insider, heads, later)
	})
	if err != nil {
		return err
	}
	return d.backdate(ctx, heads)
}

// askAsRemoved asks for old and new blobs, claiming the heads from before the removal.
func (d *drill) askAsRemoved(ctx context.Context, as *identity.Device, heads []authority.RecordID, later *document) error {
	for _, to := range d.hosts {
		for _, doc := range []*document{d.story, later} {
			if err := d.compareReplies(ctx, "a removed person", as, to, heads, doc); err != nil {
				return err
			}
		}
	}
	return d.reportInVain(ctx, RemovalEndsNews, "a removed person", as, heads, later)
}

// backdate has the removed insider edit the story as if it had not heard.
func (d *drill) backdate(ctx context.Context, heads []authority.RecordID) error {
	// A record from after the removal, of which the insider must hear nothing.
	if _, err := d.grant(ctx, d.owner, newDevice().Card().String(), d.space.String(), client.Read, nil); err != nil {
		return err
	}
	if _, err := d.write(ctx, d.owner, d.space.String(), client.Replicated); err != nil {
		return err
	}
	it, payload, err := d.version(heads, func(b *item.Body) { b.Nonce, b.Parents = d.story.Nonce, []item.ID{d.story.ID} })
	if err != nil {
		return err
	}
	if _, err := d.offer(ctx, d.insider, d.hosts[0], heads, func(p *puppet) { p.push(it, payload) }); err != nil {
		return err
	}
	return d.staysCurrent(ctx, d.story, "an edit backdated by a removed writer displaced")
}

// staysCurrent lets the hosts pass on what they have, and then reads doc.
func (d *drill) staysCurrent(ctx context.Context, doc *document, otherwise string) error {
	if _, err := d.write(ctx, d.owner, d.space.String(), client.Replicated, d.reader); err != nil {
		return err
	}
	for _, a := range []*actor{d.owner, d.reader} {
		var err error
		_ = eventually(ctx, func() error { // A peer that is catching up may decline to answer for a while. Its first answer counts.
			if err = d.reads(ctx, a, doc); client.CodeOf(err) == client.CodeUnavailable {
				return err
			}
			return nil
		})
		d.found.expect(err == nil, NoBackdating, "on peer %v, %s the current text: %v", short(a.Peer.Device), otherwise, err)
	}
	return nil
}

// revokeEditor cuts a real peer, with an invitee below it. Where the drill can
// partition, the editor goes on granting and writing on the other side.
func (d *drill) revokeEditor(ctx context.Context) error {
	_, heads, err := d.records(ctx, d.owner)
	if err != nil {
		return err
	}
	latecomer := newDevice()
	if d.run.Control == nil {
		err = d.revoke(ctx, d.editor.Person)
	} else {
		err = d.partitioned([]identity.DeviceID{d.editor.Peer.Device}, func() error { return d.revokeUnheard(ctx, latecomer) })
	}
	if err != nil {
		return err
	}
	later, err := d.write(ctx, d.owner, d.space.String(), client.Replicated, d.reader)
	if err != nil {
		return err
	}
	if err := d.awaitErasure(ctx); err != nil {
		return err
	}
	return errors.Join(
		d.staysCurrent(ctx, d.draft, "removing its author cost"),
		d.checkCascade(ctx, latecomer),
		d.askAsRemoved(ctx, d.invitee, heads, later),
		d.compareFetches(ctx, "a removed person", d.editor, later))
}

// awaitErasure waits for the editor to hear of its removal, hand over and erase.
func (d *drill) awaitErasure(ctx context.Context) error {
	for deadline := time.Now().Add(Patience); ; {
		file, err := searchHome(d.editor.Home, d.story.signature())
		if err != nil {
			return err
		}
		if file == "" || time.Now().After(deadline) {
			d.found.expect(file == "", ExactHoldings, "removed peer %v still has the drill's space on its disk", short(d.editor.Peer.Device))
			return nil
		}
		if err := await.Sleep(ctx, moment); err != nil {
			return err
		}
	}
}

func (d *drill) revokeUnheard(ctx context.Context, latecomer *identity.Device) error {
	if err := d.revoke(ctx, d.editor.Person); err != nil {
		return err
	}
	if _, err := d.write(ctx, d.owner, d.space.String(), client.Replicated); err != nil {
		return err
	}
	if _, err := d.grant(ctx, d.editor, latecomer.Card().String(), d.space.String(), client.Write, nil); err != nil {
		return err
	}
	_, err := d.put(ctx, d.editor, d.draft.name, 1000, client.Local)
	return err
}

func (d *drill) checkCascade(ctx context.Context, latecomer *identity.Device) error {
	for _, w := range d.witnesses() {
		list, err := w.Client.Who(ctx, d.space.String())
		if err != nil {
			return err
		}
		for person, stays := range map[string]bool{
			d.editor.Person: false, d.invitee.Person().String(): false, latecomer.Person().String(): false, d.reader.Person: true,
		} {
			listed := slices.ContainsFunc(list, func(a client.Access) bool { return a.Person == person })
			d.found.expect(listed == stays, FullCascade, "after the editor's removal, peer %v says access=%t of %.8s", short(w.Peer.Device), listed, person)
		}
		if err := d.compare(ctx, FullCascade, w); err != nil {
			return err
		}
	}
	return nil
}

func (d *drill) partitioned(side []identity.DeviceID, act func() error) error {
	if err := d.run.Control.Partition(side); err != nil {
		return fmt.Errorf("partitioning: %w", err)
	}
	return errors.Join(act(), d.run.Control.Heal())
}
