package gateway

import "time"

// What strangers can cost.
const (
	maxConns       = 512
	maxHeaderBytes = 8 << 10
	// requestWait bounds the arrival of a request, and the idle time between two.
	requestWait = 10 * time.Second
	// writeWait is how long a reader has to take each 32 KiB.
	writeWait = 30 * time.Second

	// Each address, or IPv6 /64, gets so many requests a second, in a burst, and at a time.
	requestsPerSecond = 20
	requestBurst      = 100
	maxDownloads      = 32
	// maxVisitors bounds the addresses that are remembered.
	maxVisitors = 8192
)

// How much of a document decides how it is shown.
const (
	sniffBytes    = 512       // whether it is text
	encodingBytes = 256 << 10 // whether that text is UTF-8
)
