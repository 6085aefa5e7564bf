package teams

import (
	"cmp"
	"context"
	"slices"
	"time"

	"harborline/internal/app/local/input"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/note"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/schema"
)

const cardPrefix = "hlteam1"

// card is all that it takes to let a team in. Like a person's, it is not signed, and has to come by a way that is trusted.
type card struct {
	_       struct{} `cbor:",toarray"`
	Team    authority.TeamID
	Name    string
	Expires int64 // Unix seconds
	Leads   []lead
	Hosts   []note.TeamHost
}

type lead struct {
	_     struct{} `cbor:",toarray"`
	Place [32]byte
	Card  identity.Card
}

func (c card) String() string { return codec.Armor(cardPrefix, codec.Marshal(c)) }

// cardOf puts this person first. Its date changes only once a day, so that a page need not be drawn again.
func (s *Service) cardOf(team authority.SpaceID) card {
	c := card{Team: team.Team(), Name: s.name(team), Expires: time.Now().Add(cardLife).Truncate(24 * time.Hour).Add(24 * time.Hour).Unix()}
	places := slices.DeleteFunc(s.places(team), func(p authority.Place) bool {
		if p.ID == s.Device.Person() { // An owner's place has no number.
			return s.IsSuspended()
		}
		return !p.Lead || p.Lifts < s.Suspensions(p.Person)
	})
	_ = s.Node.Graph(team, func(g *authority.Graph) { // An unknown space has no places.
		for _, key := range g.Hosts() {
			c.Hosts = append(c.Hosts, note.TeamHost{Key: key})
		}
		for _, place := range places {
			one, at := lead{Place: place.ID, Card: identity.Card{Person: place.Person}.Merge(identity.Card{Person: place.Person, Devices: g.Devices(place.Person)})}, len(c.Leads)
			if place.Person == s.Device.Person() {
				at = 0
			}
			c.Leads = slices.Insert(c.Leads, at, one)
		}
	})
	for i := range c.Hosts {
		c.Hosts[i].Address, _ = s.Mesh.Address(c.Hosts[i].Key) // The reader may know one that this device does not.
	}
	c.Leads = c.Leads[:min(len(c.Leads), maxCardLeads)]
	return c
}

func parseCard(text string) (c card, _ error) {
	raw, err := codec.Find(cardPrefix, text)
	if err = cmp.Or(err, codec.Unmarshal(raw, &c)); err != nil || len(c.Leads) > maxCardLeads || len(c.Hosts) > maxCardHosts || c.Team == (authority.TeamID{}) {
		return c, schema.Errorf(schema.CodeInvalid, "the team's card is not valid").WithHint("copy all of it again; it starts with %s", cardPrefix)
	}
	c.Name = input.NameOrNothing(c.Name)
	return c, nil
}

// withLeadsLeft drops the leads who have left since a card was made.
func (s *Service) withLeadsLeft(ctx context.Context, c card) (card, error) {
	if len(c.Hosts) == 0 {
		return c, schema.Errorf(schema.CodeInvalid, "nothing was done: the team had no hosts when its card was made, so nobody can say who leads it now").
			WithHint("ask a lead for a new card once the team's space has a host, or have them put you in the team")
	}
	var places [][32]byte
	for _, l := range c.Leads {
		places = append(places, l.Place)
	}
	ended, err := s.askHosts(ctx, c.Team, c.Hosts, places)
	if c.Leads = slices.DeleteFunc(c.Leads, func(l lead) bool { return slices.Contains(ended, l.Place) }); len(c.Leads) == 0 {
		return c, schema.Errorf(schema.CodeInvalid, "nobody on the team's card leads it any more").WithHint("ask a lead for a new one")
	}
	return c, err
}

// askHosts returns those of some places in a team that have ended. A confirmed removal is on most of the hosts, so most have to answer.
func (s *Service) askHosts(ctx context.Context, team authority.TeamID, hosts []note.TeamHost, places [][32]byte) (ended [][32]byte, _ error) {
	var seeds []mesh.Seed
	for _, h := range hosts {
		seeds = append(seeds, mesh.Seed{Key: h.Key, Address: h.Address})
	}
	for some := range slices.Chunk(places, maxCardLeads) {
		for giveUp := time.Now().Add(hostsPatience); ; {
			named, answered := s.Mesh.AskAboutPlaces(ctx, seeds, team, some)
			if ended = append(ended, named...); 2*answered > len(hosts) {
				break
			} else if time.Now().After(giveUp) || await.Sleep(ctx, hostsPause) != nil {
				return ended, schema.Errorf(schema.CodeUnavailable, "nothing was done: only %d of the team's %d hosts said who leads it now", answered, len(hosts)).
					WithHint("try again later, or ask a lead for a new card")
			}
		}
	}
	return ended, nil
}

// EndedPlaces is a host's answer to someone who has a team's card. A host that may be behind, as after a restore, gives none.
func (s *Service) EndedPlaces(team [32]byte, places [][32]byte) (ended [][32]byte, hosted bool) {
	for _, space := range s.Node.Spaces() {
		if space.Team() != team || s.Catalog.Deleted(catalog.RootOf(space)) || !s.Node.RecordFreshness(space).State.Current() {
			continue
		}
		_ = s.Node.Graph(space, func(g *authority.Graph) { // One that has just gone is not hosted.
			hosted = g.IsHost(s.Device.ID())
			ended = slices.DeleteFunc(slices.Clone(places), func(place [32]byte) bool { return !g.PlaceHasEnded(place) })
		})
	}
	return ended, hosted
}
