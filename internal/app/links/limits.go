package links

const (
	// MaxLinkHosts caps the hosts in a link.
	MaxLinkHosts = 16
	// MaxAddresses caps the addresses that a device announces.
	MaxAddresses = 4
	// MaxTicketSeeds caps the community peers in an invitation, so that its QR code fits a terminal.
	MaxTicketSeeds = 3
)
