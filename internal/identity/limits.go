package identity

const (
	// MaxChainLength is the most certificates between a person and a device.
	MaxChainLength = 8
	// MaxPasses is the most spaces that a device can be confined to.
	MaxPasses = 64
	// MaxAgents is the most devices that one retirement notice may name.
	MaxAgents = 32
	// MaxCardDevices is the most devices that may be put on a card.
	MaxCardDevices = 64
	// MaxCardRetirements is the most retirement notices that may be put on a card.
	MaxCardRetirements = 128
	// CardSlack is how many more of each a merged card holds, since devices that are apart may each take the last place.
	CardSlack = 16
	// MaxAddressLength is the longest address on a card, in bytes.
	MaxAddressLength = 300
)

const (
	// cachedChains is the most chains remembered as verified, at 32 bytes each.
	cachedChains = 1024
)
