package carry

import "harborline/internal/sync/protocol"

// Last is [Rest] for a peer that passes another's live version on.
func Last(whole *protocol.Item, from int) *protocol.Piece {
	rest := Rest(whole, from)
	rest.Flags = protocol.Live
	return rest
}
