package guests

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"harborline/internal/app/guard/door"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/base/codec"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// Only admins read a guest's copy. So before any other device lets a text go to new readers, it asks theirs to take in what the guest has written.

const (
	// askedTopic, with a group's ID, holds a random number for a device's latest request.
	askedTopic = "share-asked/"
	// answeredTopic, with a group's ID, holds an [answer].
	answeredTopic = "share-answered/"
)

// answer is an admin's word that a document has all that its guest had written.
type answer struct {
	// To are the requests that had come before that device heard from the hosts.
	To [][32]byte `cbor:"1,keyasint,omitempty"`
	// Ended is set if the share had ended by then, so that nobody need ask again.
	Ended bool `cbor:"2,keyasint,omitempty"`
	// Heads are the document's afterwards.
	Heads []item.ID `cbor:"3,keyasint,omitempty"`
}

// AskAdmins makes such a request for each of a document's shares that needs one. The result reports whether all have been met.
func (s *Service) AskAdmins(doc vault.Doc) (met func() bool, _ error) {
	var asked []link
	for _, l := range s.linksOf(locate.Document(doc)) {
		if s.mayTend(l.team) || !s.guestCouldWrite(l) || s.hasNoCopy(l) || s.isAnswered(l, nil) {
			continue
		}
		request := identity.NewSeed()
		if _, err := s.Vault.SetNote(l.team, askedTopic+l.group.ID.String(), request[:]); err != nil {
			return nil, err
		}
		asked = append(asked, l)
	}
	return func() bool {
		return !slices.ContainsFunc(asked, func(l link) bool { // A later request of this device's does as well.
			return !s.isAnswered(l, new(s.requests(l)[s.Device.ID()]))
		})
	}, nil
}

func (s *Service) requests(l link) map[identity.DeviceID][32]byte {
	requests := map[identity.DeviceID][32]byte{}
	notes, _ := s.Vault.Notes(l.team, askedTopic+l.group.ID.String()) // one that cannot be read goes unanswered
	for _, n := range notes {
		if len(n.Value) == 32 {
			requests[n.Author] = [32]byte(n.Value)
		}
	}
	return requests
}

// isAnswered reports whether this device has an answer, and its versions, for a request or else for all time.
func (s *Service) isAnswered(l link, request *[32]byte) bool {
	isAwaited := func(version item.ID) bool {
		fate, _ := s.Node.Eraser.Fate(l.team.Space, l.team.ID, l.Resource, version)
		return fate == replicate.Untouched && len(s.Node.Reader.Revisions(l.team.Space, l.Resource, version)) == 0
	}
	return slices.ContainsFunc(catalog.ShareNotes[answer](s.Catalog, l.team, answeredTopic, l.group.ID), func(a answer) bool {
		return (a.Ended && len(s.grantsOf(l)) == 0 || request != nil && slices.Contains(a.To, *request)) && !slices.ContainsFunc(a.Heads, isAwaited)
	})
}

// answerRequests meets those about a share that no admin has met, and says once that it has ended.
func (s *Service) answerRequests(ctx context.Context, l link) error {
	if !s.mayTend(l.team) || !s.guestCouldWrite(l) || s.hasNoCopy(l) {
		return nil
	}
	a := answer{Ended: len(s.grantsOf(l)) == 0}
	due := a.Ended && !s.isAnswered(l, nil)
	for _, request := range s.requests(l) {
		if s.isAnswered(l, &request) { // Its device may not have read that yet.
			a.To = append(a.To, request)
		} else {
			a.To, due = slices.Insert(a.To, 0, request), true
		}
	}
	if !due {
		return nil
	}
	ctx = door.Begin(ctx, historyWait)
	if cmp.Or(s.Door.Hear(ctx, l.group), s.Door.Hear(ctx, l.team)) != nil {
		return errNotCurrent
	} else if err := s.TakeIn(ctx, l.original()); err != nil && !errors.Is(err, vault.ErrNotFound) {
		return err
	}
	heads := s.settler().Heads(l.team, l.Resource)
	a.To, a.Heads = a.To[:min(len(a.To), maxAnswered)], heads[:min(len(heads), maxAnswered)]
	_, err := s.Vault.SetNote(l.team, answeredTopic+l.group.ID.String(), codec.Marshal(a))
	return err
}
