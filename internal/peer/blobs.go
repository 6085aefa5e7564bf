package peer

import (
	"context"
	"errors"

	"harborline/client"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// Sync returns once everything received so far is durable.
func (p *Peer) Sync(ctx context.Context) error { return p.node.Sync(ctx) }

// Blobs lists the blobs that the peer holds, in order.
func (p *Peer) Blobs() (blobs []item.BlobID, err error) {
	err = p.node.Blobs(func(blob item.BlobID) { blobs = append(blobs, blob) })
	return codec.SortIDs(blobs), err
}

// Fetch asks one peer for one blob's ciphertext.
func (p *Peer) Fetch(ctx context.Context, req client.FetchRequest) ([]byte, error) {
	blob, err := parseID[item.BlobID]("blob hash", req.Blob)
	if err != nil {
		return nil, err
	}
	var resource item.ResourceID
	if req.Resource != "" {
		if resource, err = parseID[item.ResourceID]("resource ID", req.Resource); err != nil {
			return nil, err
		}
	}
	devices, err := p.devicesOf(req.From)
	if err != nil {
		return nil, err
	}
	ctx, cancel := p.bound(ctx, askTimeout)
	defer cancel()
	for _, device := range devices {
		var data []byte
		if data, err = p.node.Fetch(ctx, device, resource, blob); err == nil {
			return data, nil
		}
		if errors.Is(err, replicate.ErrNotFound) {
			// The same words for every hash, so that two refusals can be compared.
			return nil, client.Errorf(client.CodeNotFound, "the peer has no such blob for you").
				WithHint("a peer gives this answer both for what it lacks and for what you may not hold")
		}
	}
	return nil, client.Errorf(client.CodeUnavailable, "cannot reach that peer: %v", err).
		WithHint("check that it is running, and that the card is its current one")
}

// devicesOf reads a device ID, or a person whose devices are known.
func (p *Peer) devicesOf(who string) ([]identity.DeviceID, error) {
	card, err := p.resolvePerson(who)
	if err != nil {
		return nil, err
	}
	p.learnAddress(card)
	var devices []identity.DeviceID
	for _, chain := range card.Live() {
		devices = append(devices, chain.Device())
	}
	if len(devices) == 0 { // a bare ID that is no known person's
		devices = append(devices, identity.DeviceID(card.Person))
	}
	return devices, nil
}

// Verify rehashes the store and repairs it from peers.
func (p *Peer) Verify(ctx context.Context) (client.Verified, error) {
	report, err := p.node.Verify(ctx)
	return client.Verified{Checked: report.Items, Blobs: report.Blobs, Damaged: report.Damaged, Repaired: report.Repaired}, err
}
