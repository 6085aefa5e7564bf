package invitations

import (
	"time"
)

const (
	// maxInvitations caps those that a device remembers.
	maxInvitations = 4096
	// MaxUnixSeconds is an expiry that JSON can still write.
	MaxUnixSeconds = 1 << 36
	// defaultInvitationLife and maxInvitationLife end within the time for which home peers keep an acceptance.
	defaultInvitationLife = 7 * 24 * time.Hour
	maxInvitationLife     = 30 * 24 * time.Hour
	// acceptanceRepeat keeps someone who asks again and again from filling the inviter's mailbox.
	acceptanceRepeat = 6 * time.Hour
	// promptAnswer is how long after a source's first word it can be let in without a second.
	promptAnswer = 30 * time.Second
	// listWait is how long a withdrawal waits for a home peer to take it.
	listWait = 5 * time.Second
	// invitationMemory is how long after its expiry an invitation is remembered.
	invitationMemory = 60 * 24 * time.Hour
)
