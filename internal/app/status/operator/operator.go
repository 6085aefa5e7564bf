// Package operator has what an operator does to a peer: its settings, its hosting policy and the care of its
// store.
package operator

import (
	"context"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/budget"
	"harborline/internal/app/local/contacts"
	"harborline/internal/app/local/home"
	"harborline/internal/app/local/input"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/local/links"
	"harborline/internal/app/local/upkeep"
	"harborline/internal/app/spaces/dial"
	"harborline/internal/app/spaces/hosting"
	"harborline/internal/app/spaces/neighbours"
	"harborline/internal/base/await"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Service changes a peer's settings and checks its store.
type Service struct {
	Home   *home.Home
	Node   *replicate.Node
	Upkeep *upkeep.Queue
	Budget *budget.Keeper

	Life       *lifetime.Lifetime
	Contacts   *contacts.Book
	Reach      *dial.Service
	Neighbours *neighbours.Service
	Hosting    *hosting.Service

	// dropping keeps the node in step with what the settings say is dropped.
	dropping await.Mutex
}

// Settings returns the choices that can change while the peer runs.
func (s *Service) Settings() schema.Settings {
	settings := s.Home.Settings.Get().Settings
	settings.Policy.HostFor = append([]string{}, settings.Policy.HostFor...)
	settings.Policy.Refuse = append([]string{}, settings.Policy.Refuse...)
	return settings
}

// SetSettings replaces them. A policy governs new spaces and new writes, and a refusal also ends public copies. Only hosting for nobody moves spaces away.
func (s *Service) SetSettings(ctx context.Context, settings schema.Settings) (schema.Settings, error) {
	var err error
	if settings.PhoneApp, err = links.ParsePhoneApp(settings.PhoneApp); err != nil {
		return schema.Settings{}, err
	}
	policy := &settings.Policy
	provider, err := mesh.ParseProvider(policy.Provider)
	if err != nil {
		return schema.Settings{}, schema.Errorf(schema.CodeInvalid, "%v", err).WithHint("spell it as the other operators do in `harborline network list`")
	}
	if policy.Provider = string(provider); policy.Quota < 0 || policy.SpaceQuota < 0 {
		return schema.Settings{}, schema.Errorf(schema.CodeInvalid, "a quota cannot be negative").WithHint("use 0 for no quota")
	}
	if policy.Name, err = cleanLabel("name", policy.Name, mesh.MaxOperatorName); err != nil {
		return schema.Settings{}, err
	}
	if policy.Contact, err = cleanLabel("contact", policy.Contact, mesh.MaxOperatorContact); err != nil {
		return schema.Settings{}, err
	}
	if settings.NeighbourRate < 0 {
		return schema.Settings{}, schema.Errorf(schema.CodeInvalid, "a rate cannot be negative").WithHint("use 0 for the default")
	}
	if settings.Budget < 0 {
		return schema.Settings{}, schema.Errorf(schema.CodeInvalid, "a budget cannot be negative").WithHint("use 0 for no budget")
	}
	if settings.Budget > 0 && s.Home.Settings.Get().Community {
		return schema.Settings{}, schema.Errorf(schema.CodeInvalid, "a community peer holds its spaces whole, so it takes no budget").
			WithHint("cap what it stores with `harborline settings --quota SIZE`")
	}
	for _, people := range []*[]string{&policy.HostFor, &policy.Refuse} {
		ids, err := input.ResolveAll(*people, func(who string) (identity.PersonID, error) {
			card, err := s.Contacts.Resolve(who)
			return card.Person, err
		})
		if err != nil {
			return schema.Settings{}, err
		}
		*people = apitypes.IDs(codec.SortIDs(ids))
	}
	if err := NoteHosted(s.Home.Settings, s.Node); err != nil {
		return schema.Settings{}, err
	}
	if err := s.Home.Settings.Update(func(s home.Settings) (home.Settings, error) {
		s.Settings = settings
		return s, nil
	}); err != nil {
		return schema.Settings{}, err
	}
	stored := s.Settings()
	s.Node.SetQuota(stored.Policy.Quota, stored.Policy.SpaceQuota)
	s.Node.SetRefused(Refused(stored.Policy))
	s.Budget.Update()
	s.Neighbours.Update(ctx)
	s.Upkeep.Ring() // waiting notices may need no consent now
	return stored, nil
}
