package officetext

import "time"

const (
	// maxXML caps what is unpacked from a file, and maxText the words that come of it.
	maxXML    = 32 << 20
	maxText   = 8 << 20
	maxTime   = 20 * time.Second
	maxMemory = 512 << 20
)
