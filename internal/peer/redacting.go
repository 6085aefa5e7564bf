package peer

import "harborline/internal/app/documents/redacting"

// identitiesRedacting returns the redacting service of each of this person's identities.
func (p *Peer) identitiesRedacting() (services []*redacting.Service) {
	for _, q := range p.everyday().Identities() {
		services = append(services, q.Redacting)
	}
	return services
}
