package peer

import (
	"harborline/client"
	"harborline/internal/identity"
)

// SafetyCode returns the code that this person shares with another.
func (p *Peer) SafetyCode(who string) (client.SafetyCode, error) {
	card, err := p.resolvePerson(who)
	if err != nil {
		return client.SafetyCode{}, err
	}
	if card.Person == p.device.Person() {
		return client.SafetyCode{}, client.Errorf(client.CodeInvalid, "a safety code is shared by two people").WithHint("name the other one")
	}
	return client.SafetyCode{Person: card.Person.String(), Code: identity.SafetyCode(p.device.Person(), card.Person)}, nil
}
