package joining

import (
	"time"
)

const (
	// maxPendingNotices and maxNoticesPerSender cap what strangers can make a device store. The rest wait in the mailbox.
	maxPendingNotices   = 256
	maxNoticesPerSender = 16
	// hostsHeadStart is how long a join asks only the hosts, before it turns to the link's maker as well.
	hostsHeadStart = 2 * time.Second
)
