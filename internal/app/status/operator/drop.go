package operator

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/home"
	"harborline/internal/app/local/input"
	"harborline/internal/app/local/links"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/schema"
)

func (s *Service) needCommunity() error {
	if s.Home.Settings.Get().Community {
		return nil
	}
	return schema.Errorf(schema.CodeInvalid, "only a community peer hosts spaces").WithHint("`harborline status` shows what this device stores")
}

// Hosted returns the spaces by size.
func (s *Service) Hosted() (out schema.Hosted, _ error) {
	settings := s.Home.Settings.Get()
	out.Dropped = slices.Clone(settings.Dropped)
	dropped := settings.DroppedIDs()
	for _, status := range s.Node.Status() {
		if status.Membership != authority.Member && status.Bytes == 0 {
			continue
		}
		space := schema.HostedSpace{Space: status.Space.String(), Bytes: status.Bytes, Dropped: dropped[status.Space]}
		if s.Node.Graph(status.Space, func(g *authority.Graph) { space.Owners = apitypes.IDs(g.Owners()) }) == nil {
			out.Spaces = append(out.Spaces, space)
		}
	}
	slices.SortFunc(out.Spaces, func(a, b schema.HostedSpace) int {
		return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(a.Space, b.Space))
	})
	return out, s.needCommunity()
}

// toDrop reads a whole ID, a page's link, or the start of an ID that this peer knows.
func (s *Service) toDrop(text string) ([32]byte, error) {
	text = strings.TrimSpace(text)
	if link, err := links.ParsePublic(text); err == nil {
		return link.Resource, nil
	}
	text = strings.ToLower(text[strings.LastIndexByte(text, '/')+1:]) // A gateway's address ends with the ID.
	if id, err := authority.ParseSpaceID(text); err == nil {
		return id, nil
	}
	known := s.Node.Spaces()
	for id := range s.Home.Settings.Get().DroppedIDs() {
		known = append(known, id)
	}
	switch found := codec.SortIDs(input.WithPrefix(known, text)); len(found) {
	case 0:
		return [32]byte{}, schema.Errorf(schema.CodeNotFound, "%q is no space that is hosted here, and no public page's ID or link", input.Clip(text)).
			WithHint("`harborline hosted` lists the spaces")
	case 1:
		return found[0], nil
	default:
		return [32]byte{}, input.Ambiguous("spaces", text, found)
	}
}

// Drop is in force once it is on the disk. A space is then resigned from, so that it goes once its other hosts can do without this one.
func (s *Service) Drop(ctx context.Context, req schema.DropRequest) (schema.Dropped, error) {
	if err := cmp.Or(s.needCommunity(), input.CheckWaiting(req.Waiting)); err != nil {
		return schema.Dropped{}, err
	}
	id, err := s.toDrop(req.What)
	if err != nil {
		return schema.Dropped{}, err
	}
	status, held := s.Node.SpaceStatus(id)
	held = held || slices.Contains(s.Home.Settings.Get().Hosted, id) // One that was lost with the store may never come back.
	out := schema.Dropped{ID: codec.FormatID(id), Space: held}
	if dropped := s.Home.Settings.Get().DroppedIDs()[id]; req.Undo && !dropped {
		return schema.Dropped{}, schema.Errorf(schema.CodeNotFound, "that has not been dropped").WithHint("`harborline hosted` lists what has")
	} else if !held && !dropped && !s.Node.HasPublic(id) && !s.Home.Settings.Get().GatewayForAll {
		return schema.Dropped{}, schema.Errorf(schema.CodeNotFound, "this peer has no space and no public page with that ID").WithHint("check the link, or look in `harborline hosted`")
	}
	if err := s.markDropped(out.ID, !req.Undo); err != nil || req.Undo || status.Membership != authority.Member {
		return out, err
	}
	_, err = s.Hosting.Remove(ctx, schema.HostRequest{Space: out.ID, Host: s.Hosting.Device.ID().String(), Waiting: req.Waiting})
	if err != nil {
		err = schema.Errorf(schema.CodeTimeout, "it takes no more writes here and its pages are not served, but the space cannot do without this copy yet").
			WithHint("its other hosts or its owner have to find it another; run this again later (%s)", apitypes.Error(err).Message)
	}
	return out, err
}

func (s *Service) markDropped(id string, dropped bool) error {
	s.dropping.Lock()
	defer s.dropping.Unlock()
	err := s.Home.Settings.Update(func(settings home.Settings) (home.Settings, error) {
		if settings.Dropped = slices.DeleteFunc(slices.Clone(settings.Dropped), func(other string) bool { return other == id }); dropped {
			settings.Dropped = append(settings.Dropped, id)
		}
		return settings, nil
	})
	s.Node.SetDropped(s.Home.Settings.Get().DroppedIDs())
	return err
}
