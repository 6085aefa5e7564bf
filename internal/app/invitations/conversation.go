package invitations

import (
	"cmp"
	"context"
	"slices"
	"time"

	"harborline/internal/app/links"
	"harborline/internal/app/ownlist"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/schema"
)

// Conversation decides where a source's visit leads, and returns what to give [Service.Join].
//
// The reporter's link picks the conversation, and the code only proves who the source is.
// A code that has a conversation begins no other, since two reporters could then tell that they
// have the same source. Without a link, the code must have exactly one.
func (s *Service) Conversation(ctx context.Context, link string, timeout time.Duration) (string, error) {
	listRead := s.Self.Registered.Load()
	listed := s.listedSpaces()
	if !listRead && (s.cameWithCode() || link == "" && len(listed) == 0) {
		return "", schema.Errorf(schema.CodeUnavailable, "no community peer has answered")
	} else if link == "" {
		return onlyConversation(listed)
	}
	t, err := ParseTicket(link)
	if err != nil {
		return "", err
	}
	i, _ := s.Table.Lookup(t.Secret.id())
	admitted := i.State == schema.InvitationAdmitted
	for _, l := range listed {
		if admitted && l.Space == i.Space || !admitted && l.Owner != nil && *l.Owner == t.Person { // An alias has one space.
			return l.String(), nil
		}
	}
	switch {
	case admitted || !s.cameWithCode():
		return link, nil
	case len(listed) == 0:
		return link, s.SendAcceptance(t, false)
	default:
		return s.traceLink(ctx, t, listed, timeout)
	}
}

func (s *Service) cameWithCode() bool { return s.Self.Forgetful && !s.Self.Fleeting }

func (s *Service) listedSpaces() (listed []links.Link) {
	for key, value := range s.Mesh.List() {
		if _, isSpace := ownlist.ListedSpace(key); isSpace {
			if link, err := links.Unmarshal(value); err == nil {
				listed = append(listed, link)
			}
		}
	}
	return listed
}

func onlyConversation(listed []links.Link) (string, error) {
	switch len(listed) {
	case 0:
		return "", schema.Errorf(schema.CodeNotFound, "this network has no trace of that code").
			WithHint("check the words and their order; if the reporter has yet to let you in, give their link as well")
	case 1:
		return listed[0].String(), nil
	default:
		return "", schema.Errorf(schema.CodeInvalid, "this code has been used with more than one link").
			WithHint("give the link of the reporter whom you mean")
	}
}

// traceLink is for a link whose maker owns none of a code's listed spaces. It never uses the link up.
// The maker may have let the code in without its list hearing of that, or may have left the space to an heir.
func (s *Service) traceLink(ctx context.Context, t ticket, listed []links.Link, timeout time.Duration) (string, error) {
	var i Invitation
	answered := func() bool {
		i, _ = s.Table.Lookup(t.Secret.id())
		return i.Heard || i.State != schema.InvitationWaiting
	}
	s.Life.Poll(ctx, timeout, answered)
	var unknown error
	if !answered() || i.State == schema.InvitationFailed {
		for _, l := range listed {
			_, err := s.Joining.JoinSpace(ctx, l, schema.JoinRequest{Timeout: schema.Duration(timeout)}, false)
			if s.hasOwned(t.Person, l.Space) {
				return l.String(), nil
			} else if schema.CodeOf(err) == schema.CodeUnavailable {
				unknown = cmp.Or(s.Joining.AbandonJoin(l.Space), err)
			}
		}
	}
	switch {
	case i.State == schema.InvitationAdmitted:
		return t.String(), nil
	case unknown != nil:
		return "", unknown
	default:
		return "", schema.Errorf(schema.CodeForbidden, "this code belongs to a conversation that began with another link, so nothing was sent").
			WithHint("if this link is new, start afresh with it, without a code; for the earlier conversation, give its own link")
	}
}

// hasOwned reports whether a person founded a space, or owns it now.
func (s *Service) hasOwned(person identity.PersonID, space authority.SpaceID) (has bool) {
	_ = s.Node.Graph(space, func(g *authority.Graph) {
		has = g.Len() > 0 && g.At(0).Chain().Person() == person || slices.Contains(g.Owners(), person)
	})
	return has
}
