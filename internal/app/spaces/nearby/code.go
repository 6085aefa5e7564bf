package nearby

import (
	"context"
	"slices"
	"time"

	"harborline/internal/app/local/links"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/schema"
)

const codePrefix = "hlnear1"

// code says where a device listens. It lets nobody in, and the start of the device's key is enough for a colleague.
type code struct {
	Device    [8]byte  `cbor:"1,keyasint"`
	Addresses []string `cbor:"2,keyasint"`
}

// Code returns what a colleague enters to find this device where beacons do not pass.
func (s *Service) Code(ctx context.Context) (schema.NearbyCode, error) {
	if err := s.checkTakesPart(); err != nil {
		return schema.NearbyCode{}, err
	}
	s.Moved.Ring()
	if err := await.Sleep(ctx, moveWait); err != nil {
		return schema.NearbyCode{}, err
	}
	own := s.Self.Device.ID()
	return schema.NearbyCode{Code: codec.Armor(codePrefix, codec.Marshal(code{[8]byte(own[:]), s.Self.OwnAddresses()}))}, nil
}

// Connect checks that a colleague's device answers where its code says, and has this one call it there from now on.
func (s *Service) Connect(ctx context.Context, req schema.NearbyCode) (schema.Nearby, error) {
	if err := s.checkTakesPart(); err != nil {
		return schema.Nearby{}, err
	}
	var c code
	raw, err := codec.Find(codePrefix, req.Code[:min(len(req.Code), maxCode)])
	if err != nil || codec.Unmarshal(raw, &c) != nil || len(c.Addresses) == 0 || len(c.Addresses) > links.MaxAddresses || !links.AllDialable(c.Addresses) {
		return schema.Nearby{}, schema.Errorf(schema.CodeInvalid, "that is not a whole code from a colleague's screen").WithHint("it starts with %s; check each letter", codePrefix)
	}
	device, known := s.colleagueOf(c)
	if !known {
		return schema.Nearby{}, schema.Errorf(schema.CodeForbidden, "that code is not of another device that shares a space with this one").WithHint("a code lets nobody in; for that, send an invitation")
	}
	if !s.answers(ctx, device, c.Addresses) {
		return schema.Nearby{}, schema.Errorf(schema.CodeUnavailable, "that device does not answer").
			WithHint("put both on one network, such as a phone's hotspot, and make a new code; a guest network may keep devices apart")
	}
	s.note(device, func(seen sighting) sighting {
		return sighting{addresses: c.Addresses, sent: seen.sent, heard: time.Now()}
	})
	return s.Status(), nil
}

func (s *Service) colleagueOf(c code) (identity.DeviceID, bool) {
	for _, space := range s.Node.Spaces() {
		var members []identity.DeviceID
		_ = s.Node.Graph(space, func(g *authority.Graph) { members = slices.Clone(g.Members()) }) // A space that has gone has none.
		for _, device := range members {
			if [8]byte(device[:]) == c.Device && s.isColleagueIn(space, device) {
				return device, true
			}
		}
	}
	return identity.DeviceID{}, false
}

func (s *Service) answers(ctx context.Context, device identity.DeviceID, addresses []string) bool {
	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	answered := make(chan bool, len(addresses))
	for _, address := range addresses {
		go func() {
			knock, address := links.SplitKnock(address, device)
			port, err := s.Dialer.Direct(ctx, address, knock, device)
			if err == nil {
				port.Close()
			}
			answered <- err == nil
		}()
	}
	for range addresses {
		if <-answered {
			return true
		}
	}
	return false
}
