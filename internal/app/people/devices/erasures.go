package devices

import (
	"context"
	"errors"

	"harborline/internal/app/local/home"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// An erasure that has not been carried out ends with its signer's key. So a device that takes a new key signs those again.
// They are listed in its home, since the store cannot tell them from what a thief ordered with another retired key.

func (s *Service) owedErasures() (home.Table[item.ID, vault.Scope], error) {
	return home.LoadTable[item.ID, vault.Scope](s.Home, "erasures.json")
}

func isPending(p replicate.Progress) bool { return !p.Confirmed && !p.Refused }

// ListPendingErasures comes before this device gives up its key.
func (s *Service) ListPendingErasures() error {
	owed, err := s.owedErasures()
	if err != nil {
		return err
	}
	return owed.Edit(func(list map[item.ID]vault.Scope) error {
		for _, space := range s.Node.Spaces() {
			for _, p := range s.Node.Eraser.Erasures(space) {
				if !isPending(p) || p.Disputed {
					continue
				}
				in := vault.Scope{Space: space, ID: p.Scope}
				if order, err := s.Vault.ErasureItem(in, p.Erasure); err != nil {
					return err
				} else if order.Author == s.Device.ID() {
					list[p.Erasure] = in
				}
			}
		}
		return nil
	})
}

// RepeatErasures signs the erasures that were pending when this device took its key.
func (s *Service) RepeatErasures(ctx context.Context) error {
	owed, err := s.owedErasures()
	if err != nil || len(owed.Get()) == 0 {
		return err
	}
	if err := errors.Join(s.Vault.RepeatErasures(owed.Get()), s.Node.Sync(ctx)); err != nil {
		return err
	}
	return owed.Edit(func(list map[item.ID]vault.Scope) error {
		clear(list)
		return nil
	})
}
