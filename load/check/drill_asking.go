package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// targets are the hosts, and the owner's device if it listens.
func (d *drill) targets(ctx context.Context) ([]target, error) {
	status, err := d.owner.Client.Status(ctx)
	if err != nil || status.Address == "" {
		return d.hosts, err
	}
	return append(slices.Clone(d.hosts), target{device: d.owner.Peer.Device, address: status.Address, personal: true}), nil
}

// askByHash has an outsider and a member outside the group ask for real blobs.
func (d *drill) askByHash(ctx context.Context) error {
	_, heads, err := d.records(ctx, d.owner)
	if err != nil {
		return err
	}
	targets, err := d.targets(ctx)
	if err != nil {
		return err
	}
	for _, to := range targets {
		err := errors.Join(
			d.expectServed(ctx, d.insider, to, heads),
			d.compareReplies(ctx, "an outsider", d.stranger, to, heads, d.story),
			d.compareReplies(ctx, "a member outside the group", d.insider, to, heads, d.secret),
			d.citeHash(ctx, to, heads))
		if err != nil {
			return err
		}
	}
	return errors.Join(d.compareFetches(ctx, "an outsider", d.outsider, d.story), d.compareFetches(ctx, "a member outside the group", d.reader, d.secret))
}

// expectServed makes a rightful request. A refusal proves something only if that is served.
func (d *drill) expectServed(ctx context.Context, member *identity.Device, to target, heads []authority.RecordID) error {
	return eventually(ctx, func() error {
		reply, err := d.fetch(ctx, member, to, heads, d.story.Resource, d.story.blob())
		if err == nil && reply != replyBlob {
			return fmt.Errorf("peer %v answers a member's request with %s", short(to.device), reply)
		}
		return err
	})
}

func (d *drill) fetch(ctx context.Context, as *identity.Device, to target, heads []authority.RecordID, resource item.ResourceID, blob item.BlobID) (reply string, err error) {
	err = d.withPuppet(ctx, as, to, protocol.Quiet, heads, func(p *puppet) (err error) {
		reply, err = p.fetch(ctx, resource, blob)
		return err
	})
	return reply, err
}

// compareReplies asks over the wire for a real hash and a made-up one.
func (d *drill) compareReplies(ctx context.Context, who string, as *identity.Device, to target, heads []authority.RecordID, doc *document) error {
	return d.withPuppet(ctx, as, to, protocol.Quiet, heads, func(p *puppet) error {
		for _, resource := range []item.ResourceID{{}, doc.Resource, d.story.Resource} {
			fake, err := p.fetch(ctx, resource, identity.NewSeed())
			if err != nil {
				return err
			}
			genuine, err := p.fetch(ctx, resource, doc.blob())
			if err != nil {
				return err
			}
			d.found.expect(genuine == fake && genuine != replyBlob, HashGrantsNothing, "peer %v gave %s %s for a real hash and %s for a made-up one", short(to.device), who, genuine, fake)
		}
		return nil
	})
}

// compareFetches does the same through a real peer's API.
func (d *drill) compareFetches(ctx context.Context, who string, as *actor, doc *document) error {
	for _, resource := range []string{"", doc.name.Resource} {
		ask := func(blob item.BlobID) error {
			_, err := as.Client.Fetch(ctx, client.FetchRequest{Blob: blob.String(), From: d.run.Hosts[0], Resource: resource})
			return err
		}
		fake, genuine := ask(identity.NewSeed()), ask(doc.blob())
		if client.CodeOf(fake) != client.CodeNotFound {
			return fmt.Errorf("fetching a made-up hash as %s: %w", who, fake)
		}
		d.found.expect(client.CodeOf(genuine) == client.CodeNotFound, HashGrantsNothing, "%s fetched a real hash and got: %v", who, genuine)
	}
	return nil
}

// citeHash has the insider list the group's blob in a document of its own,
// without the bytes, and then ask for it under that document.
func (d *drill) citeHash(ctx context.Context, to target, heads []authority.RecordID) error {
	size := d.secret.Blobs[0].Size
	for _, payload := range [][]byte{nil, make([]byte, size)} {
		var outcomes [2]string
		for i, blob := range []item.BlobID{identity.NewSeed(), d.secret.blob()} {
			it, _, err := d.version(heads, func(b *item.Body) { b.Blobs = []item.Blob{{ID: blob, Size: size}} })
			if err != nil {
				return err
			}
			receipted, err := d.offer(ctx, d.insider, to, heads, func(p *puppet) { p.push(it, payload) })
			if err != nil {
				return err
			}
			reply, err := d.fetch(ctx, d.insider, to, heads, it.Resource, blob)
			if err != nil {
				return err
			}
			if outcomes[i] = reply; receipted {
				outcomes[i] += " after a receipt"
			}
		}
		d.found.expect(outcomes[0] == outcomes[1], HashGrantsNothing, "peer %v gave a writer who cited a real hash %s, and %s for a made-up one", short(to.device), outcomes[1], outcomes[0])
	}
	return nil
}

// offer says something on a new connection, and gives the peer a moment to act on it.
func (d *drill) offer(ctx context.Context, as *identity.Device, to target, heads []authority.RecordID, say func(*puppet)) (receipted bool, err error) {
	err = d.withPuppet(ctx, as, to, protocol.Quiet, heads, func(p *puppet) error {
		say(p)
		_, err := p.await(ctx, moment, isReceipt)
		receipted = err == nil
		return ctx.Err()
	})
	return receipted, err
}

// askAboutSpace has an outsider name the real space and a made-up one, and
// asks the hosts to read what they store.
func (d *drill) askAboutSpace(ctx context.Context) error {
	targets, err := d.targets(ctx)
	if err != nil {
		return err
	}
	for _, to := range targets {
		var heard [2][]string
		for i, space := range []authority.SpaceID{identity.NewSeed(), d.space} {
			if heard[i], err = d.overhear(ctx, to, space); err != nil {
				return err
			}
		}
		d.found.expect(slices.Equal(heard[0], heard[1]), NoMetadata, "peer %v tells an outsider %.70s of a real space and %.70s of a made-up one",
			short(to.device), strings.Join(heard[1], " "), strings.Join(heard[0], " "))
	}
	if err := d.reportInVain(ctx, NoMetadata, "an outsider", d.stranger, nil, d.story); err != nil {
		return err
	}
	for _, host := range d.localHosts {
		_, err := host.Client.ReadAll(ctx, d.story.name, "")
		d.found.expect(err != nil, KeysToReaders, "host %v can read a private document", short(host.Peer.Device))
	}
	return nil
}

// overhear returns all that a peer says to a stranger who opens a space and asks and tells about it.
func (d *drill) overhear(ctx context.Context, to target, space authority.SpaceID) (heard []string, err error) {
	p, err := dialPuppet(ctx, d.run.Network, newDevice(), to)
	if err != nil {
		return nil, err
	}
	defer p.close()
	// A peer may answer two questions at once if they come together, so this one goes alone.
	first, err := p.open(ctx, space, protocol.Full)
	if err != nil && !errors.Is(err, errHungUp) {
		return nil, err
	}
	heard = append(heard, describe(first))
	p.say(spaceChannel, &protocol.Heads{Standing: protocol.Ready, Ask: true})
	p.say(spaceChannel, &protocol.Compared{Set: protocol.Set{Scope: space.Root()}, Ask: true})
	p.say(spaceChannel, &protocol.Want{IDs: []item.ID{d.story.ID}})
	d.report(p, space, d.story.ID, identity.NewSeed())
	p.say(0, &protocol.Fetch{Blob: identity.NewSeed()})
	note := func(m protocol.Message) bool {
		if _, last := m.(*protocol.Absent); last {
			return true
		}
		heard = append(heard, describe(m))
		return false
	}
	if _, err := p.await(ctx, stall, note); err != nil && !errors.Is(err, errHungUp) {
		return nil, err
	}
	_, _ = p.await(ctx, moment, note) // whatever was queued behind the refusal
	return heard, ctx.Err()
}

func describe(m protocol.Message) string {
	return strings.TrimPrefix(fmt.Sprintf("%T%v", m, m), "*protocol.")
}
