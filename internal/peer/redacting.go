package peer

import "harborline/internal/app/documents/redacting"

// aliasesRedacting returns the redacting service of each of this person's aliases.
func (p *Peer) aliasesRedacting() (services []*redacting.Service) {
	for _, q := range p.everyday().Aliases.running() {
		services = append(services, q.Redacting)
	}
	return services
}
