package ration

import "time"

const (
	// In each recordRationEvery, a space takes memberRecordBytes of new records from a person
	// who is no admin or host, and outsiderRecordBytes from all who are not members together.
	memberRecordBytes   = 16 << 20
	outsiderRecordBytes = 4 << 20
	recordRationEvery   = 24 * time.Hour
	// maxHandOverBytes bounds what one person may send of a space's scopes that they are no
	// longer in, and maxAllHandOverBytes what all such people may.
	maxHandOverBytes    = 256 << 20
	maxAllHandOverBytes = 1 << 30
)
