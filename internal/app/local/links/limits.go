package links

const (
	// MaxLinkHosts caps the hosts in a link.
	MaxLinkHosts = 16
	// MaxAddresses caps the addresses that a device announces.
	MaxAddresses = 4
	// MaxTicketSeeds caps the community peers in an invitation, so that its QR code fits a terminal. It is one more than a space
	// has hosts in a small network, where the same few peers are the first choice for both. So a source's link outlasts those hosts.
	MaxTicketSeeds = 4
)
