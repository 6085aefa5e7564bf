package operator

import (
	"cmp"
	"context"
	"errors"

	"harborline/internal/app/local/input"
	"harborline/internal/app/local/unsaved"
	"harborline/internal/app/spaces/dial"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Sync returns once everything received so far is durable.
func (s *Service) Sync(ctx context.Context) error { return s.Node.Sync(ctx) }

// Blobs lists the blobs that the peer holds, in order.
func (s *Service) Blobs() (blobs []item.BlobID, err error) {
	err = s.Node.Reader.Blobs(func(blob item.BlobID) { blobs = append(blobs, blob) })
	return codec.SortIDs(blobs), err
}

// Fetch asks one peer for one blob's ciphertext.
func (s *Service) Fetch(ctx context.Context, req schema.FetchRequest) ([]byte, error) {
	blob, err := input.ParseID[item.BlobID]("blob hash", req.Blob)
	if err != nil {
		return nil, err
	}
	var resource item.ResourceID
	if req.Resource != "" {
		if resource, err = input.ParseID[item.ResourceID]("resource ID", req.Resource); err != nil {
			return nil, err
		}
	}
	devices, err := s.devicesOf(req.From)
	if err != nil {
		return nil, err
	}
	ctx, cancel := s.Life.Bound(ctx, dial.AskTimeout)
	defer cancel()
	for _, device := range devices {
		var data []byte
		if data, err = s.Node.Fetch(ctx, device, resource, blob); err == nil {
			return data, nil
		}
		if errors.Is(err, replicate.ErrNotFound) {
			// The same words for every hash, so that two refusals can be compared.
			return nil, schema.Errorf(schema.CodeNotFound, "the peer has no such blob for you").
				WithHint("a peer gives this answer both for what it lacks and for what you may not hold")
		}
	}
	return nil, schema.Errorf(schema.CodeUnavailable, "cannot reach that peer: %v", err).
		WithHint("check that it is running, and that the card is its current one")
}

// devicesOf reads a device ID, or a person whose devices are known.
func (s *Service) devicesOf(who string) ([]identity.DeviceID, error) {
	card, err := s.Contacts.Resolve(who)
	if err != nil {
		return nil, err
	}
	s.Reach.LearnAddress(card)
	var devices []identity.DeviceID
	for _, chain := range card.Live() {
		devices = append(devices, chain.Device())
	}
	if len(devices) == 0 { // a bare ID that is no known person's
		devices = append(devices, identity.DeviceID(card.Person))
	}
	return devices, nil
}

// Verify rehashes the store and repairs it from peers. It fails if unsaved work is damaged, which no peer can repair.
func (s *Service) Verify(ctx context.Context) (schema.Verified, error) {
	report, err := s.Node.Verify(ctx)
	err = cmp.Or(err, unsaved.In(s.Home).Damaged())
	return schema.Verified{Checked: report.Items, Blobs: report.Blobs, Damaged: report.Damaged, Repaired: report.Repaired}, err
}
