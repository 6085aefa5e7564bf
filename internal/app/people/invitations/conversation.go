package invitations

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"harborline/internal/app/local/links"
	"harborline/internal/app/local/ownlist"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/schema"
)

// firstLinkEntry is the entry of a source's list that has the link for which their code was made.
const firstLinkEntry = "first-link"

// ErrUnknownCode says that a code has no list, and that the link's maker has yet to say whether they let it in.
var ErrUnknownCode = errors.New("nobody is known to have been let in with this code")

// Conversation decides where a source's visit leads, and returns what to give [Service.Join].
//
// The reporter's link picks the conversation, and the code only proves who the source is.
// A code can use up only a link of the alias that it was made for. Otherwise two reporters could tell
// that they have the same source, and a slip in the words would lock the right ones out.
func (s *Service) Conversation(ctx context.Context, link string, timeout time.Duration) (string, error) {
	listRead := s.Self.Registered.Load()
	listed := s.listedSpaces()
	first, err := ParseTicket(string(s.Mesh.List()[firstLinkEntry]))
	bound := err == nil
	switch {
	case !listRead && (s.cameWithCode() || link == "" && len(listed) == 0):
		return "", schema.Errorf(schema.CodeUnavailable, "no community peer has answered")
	case link == "" && bound && len(listed) == 0:
		link = first.String()
	case link == "":
		return onlyConversation(listed)
	}
	t, err := ParseTicket(link)
	if err != nil {
		return "", err
	}
	i, _ := s.Table.Lookup(t.Secret.id())
	admitted := i.State == schema.InvitationAdmitted
	at := slices.IndexFunc(listed, func(l links.Link) bool {
		return admitted && l.Space == i.Space || !admitted && l.Owner != nil && *l.Owner == t.Person // An alias has one space.
	})
	if at < 0 && !admitted && bound && first.Person != t.Person {
		return "", errOtherConversation()
	}
	if s.cameWithCode() {
		accepts := bound && len(listed) == 0
		if err := s.SendAcceptance(t, !accepts); err != nil {
			return "", err
		}
	}
	switch {
	case at >= 0:
		return listed[at].String(), nil
	case admitted || !s.cameWithCode():
		return link, nil
	case len(listed) > 0:
		return s.traceLink(ctx, t, listed, timeout)
	case bound:
		return link, nil
	default:
		return s.traceCode(ctx, t, timeout)
	}
}

func errOtherConversation() error {
	return schema.Errorf(schema.CodeForbidden, "this code belongs to a conversation that began with another link, so nothing was sent").
		WithHint("if this link is new, start afresh with it, without a code; for the earlier conversation, give its own link")
}

func errNoTrace() *schema.Error {
	return schema.Errorf(schema.CodeNotFound, "this network has no trace of that code")
}

// answerTo returns an invitation, and whether its maker has answered an enquiry.
func (s *Service) answerTo(t ticket) (_ Invitation, answered bool) {
	i, _ := s.Table.Lookup(t.Secret.id())
	return i, i.Heard || i.State != schema.InvitationWaiting
}

func (s *Service) awaitAnswer(ctx context.Context, t ticket, timeout time.Duration) (_ Invitation, answered bool) {
	s.Life.Poll(ctx, timeout, func() bool {
		_, answered := s.answerTo(t)
		return answered
	})
	return s.answerTo(t)
}

// traceCode is for a code with no list. It may be mistyped, or have been let in before its list was stored. It never uses the link up.
func (s *Service) traceCode(ctx context.Context, t ticket, timeout time.Duration) (string, error) {
	switch i, answered := s.awaitAnswer(ctx, t, timeout); {
	case !answered:
		return "", ErrUnknownCode
	case i.State == schema.InvitationAdmitted:
		return t.String(), nil
	case i.State == schema.InvitationWaiting:
		return "", errNoTrace().WithHint("check the words and their order, or start afresh without a code: the link is still good")
	default:
		return "", Refusal(i.State, i.Expires)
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
		return "", errNoTrace().WithHint("check the words and their order; if the reporter has yet to let you in, give their link as well")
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
	var unknown error
	if i, answered := s.awaitAnswer(ctx, t, timeout); !answered || i.State == schema.InvitationFailed {
		for _, l := range listed {
			_, err := s.Joining.JoinSpace(ctx, l, schema.JoinRequest{Timeout: schema.Duration(timeout)}, false)
			if s.hasOwned(t.Person, l.Space) {
				return l.String(), nil
			} else if schema.CodeOf(err) == schema.CodeUnavailable {
				unknown = cmp.Or(s.Joining.AbandonJoin(l.Space), err)
			}
		}
	}
	switch i, _ := s.answerTo(t); {
	case i.State == schema.InvitationAdmitted:
		return t.String(), nil
	case unknown != nil:
		return "", unknown
	default:
		return "", errOtherConversation()
	}
}

// hasOwned reports whether a person founded a space, or owns it now.
func (s *Service) hasOwned(person identity.PersonID, space authority.SpaceID) (has bool) {
	_ = s.Node.Graph(space, func(g *authority.Graph) {
		has = g.Len() > 0 && g.At(0).Chain().Person() == person || slices.Contains(g.Owners(), person)
	})
	return has
}
