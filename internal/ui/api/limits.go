package api

import "time"

const (
	// maxJSONBody caps a JSON request. The largest are those that carry cards.
	maxJSONBody = 4 << 20
	// maxFrameLine caps a JSON line of a framed body. The largest lists a commit's pieces.
	maxFrameLine = 4 << 20
	// largeContent is the size past which a document is worth decrypting on several cores.
	largeContent = 512 << 10
	// sendBuffer is how much of an answer may wait in the socket.
	sendBuffer = 1 << 20
	// headerTimeout is how long a caller may take over a request's header.
	headerTimeout = 10 * time.Second
	// monitorTimeout bounds a whole exchange on the TCP address, where callers are strangers.
	monitorTimeout = 30 * time.Second
	// maxMonitorConns caps the connections to that address.
	maxMonitorConns = 32
	// shutdownGrace is how long requests get to finish once they have been cancelled.
	shutdownGrace = 2 * time.Second
)
