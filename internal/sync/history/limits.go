package history

import "harborline/internal/sync/pace"

// What another peer can make this one keep.
const (
	// maxOverheadBytes bounds each of one author's epochs, notes and vouches in one space. It bounds its envelopes too, or in a
	// large space envelopeBytesPerMember does. Past so many of its erasures or reports, it bounds how far those may exceed a quota.
	maxOverheadBytes       = 256 << 20
	envelopeBytesPerMember = 256 << 10
	// noteBytesPerVersion is how much more room notes get for each version, since inventories list them: twice a listing.
	noteBytesPerVersion = 128
)

// Catching up.
const (
	// MaxSorted is the most items that a comparison names and puts in order of need. The rest are found by scanning.
	MaxSorted = 16384
)

// Carriers and their readers.
const (
	// carriedItems is how many of a scope's latest items go to readers by their relays.
	carriedItems = 4096
)

// Erasing.
const (
	// maxReportingDevices is the largest space in which devices report what they have erased. Hosts always do.
	maxReportingDevices = 1024
)

// What the store keeps.
const (
	// maxDatedReceipts bounds those that a space keeps, and pruneReceiptsEvery is how many it takes before it drops the spent ones.
	maxDatedReceipts   = 4096
	pruneReceiptsEvery = 256
)

// Archiving.
const (
	// archiveBatch is how many items go to the archive at a time. A node with fewer old versions has none.
	archiveBatch = 8192
	// deviceArchiveBatch takes less memory, and more writing. hostArrears is how many batches of history a host takes ahead of its archive.
	deviceArchiveBatch = 4096
	hostArrears        = 4
	// startArrears is how many batches a start reads ahead of its archive.
	startArrears = 32
	// recentShare sets how many of a scope's latest items stay in memory, as a fraction of a batch: 32 on a host.
	recentShare = 256
	// maxListed is how many records of a history stay loaded once it has been listed. It covers the API's longest page.
	maxListed = 5 * pace.ArchivePage
	// loadedShards is how many maps share the archived entries that are in use.
	loadedShards = 64
	// maxRunItem is the largest item, with its blobs, that the archiver reads together with its neighbours.
	maxRunItem = 8 << 10
	// ghostsPerItem is how many ghosts count as one item of a batch.
	ghostsPerItem = 2
	// tombsPerPage is how many archived orders are looked at under the lock at a time, and maxOpenTombs how many stay read.
	tombsPerPage = 32
	maxOpenTombs = 4
	// maxPlacements bounds the versions of one document whose places are kept with its tombs.
	maxPlacements = 16
	// maxRemembered is how many searches of the archive are remembered.
	maxRemembered = 64
)
