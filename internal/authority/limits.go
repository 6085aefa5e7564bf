package authority

// These limits are part of the rule set: a record beyond one is malformed on
// every peer.
const (
	// maxListedOverrides is the most removes that a new grant lists. Past it, one flag stands for them.
	maxListedOverrides = 8
	// MaxRecordSize is the longest encoded record, which leaves room for a
	// list of about 65,000 IDs.
	MaxRecordSize = 2 << 20
	// MaxOwners is the most owners of a space.
	MaxOwners = 64
	// MaxTrustees is the most trustees of a space.
	MaxTrustees = 16
	// MaxCandidates is the most devices that a policy names.
	MaxCandidates = 256
	// MaxHosts is the most devices that a roster names.
	MaxHosts = 256
	// maxApprovals is the most approvals in a record.
	maxApprovals = 256
	// MaxGroupDepth is how far below the space a group may be.
	MaxGroupDepth = 32
	// MaxAncestors is the longest via chain above a grant.
	MaxAncestors = 1024
)

// These limits affect only cost and presentation.
const (
	// maxSeen is the most heads that a builder cites. Records made in a row
	// take in the rest.
	maxSeen = 8192
	// maxMotionSize leaves room for that many heads in a motion.
	maxMotionSize = (maxSeen + 32) * idSize
	// maxListedGrants is the most earlier grants that new terms list.
	maxListedGrants = 64
	// maxSpans is the most runs of positions stored for one record's past.
	maxSpans = 16
	// remeasureEvery is how often a record that descends from a scattered past
	// has its own past measured, in case the branches have merged.
	remeasureEvery = 32
	// nodesPerPage is how many records' nodes are allocated together.
	nodesPerPage = 1024
	// badgeScopes is the most scopes with live grants that fit a badge.
	badgeScopes = 8
	// maxRecentHeads is the longest list of heads whose past is remembered.
	maxRecentHeads = 16
	// maxSuspectGrants is the most grants that MaySilence looks at.
	maxSuspectGrants = 512
	// MaxRoutes is the most routes, or ended grants, in one explanation.
	MaxRoutes = 16
)
