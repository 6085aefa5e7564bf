// Package protocol defines the messages that peers exchange and their encoding.
// It has no state and does no I/O. docs/reference/protocol.md describes the conversation.
package protocol

import (
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// Channel numbers one space on one connection. The side that dialled picks the
// numbers. Channel 0 is the connection itself.
type Channel uint32

// Message is one frame's meaning. Only this package defines messages.
type Message interface {
	// encode appends the fields to b. A long tail is returned apart, uncopied.
	encode(b []byte) (head []byte, tail [][]byte)
	tag() tag
}

// Mode is how much of a space flows on a channel.
type Mode uint8

// The modes. Authority records flow in all of them.
const (
	// Quiet carries content only on request.
	Quiet Mode = iota
	// Standby adds hints of new items, to the side that opened the channel.
	Standby
	// Full pushes new items both ways and reconciles.
	Full
	// Feed pushes live versions from a host to a relay, or from either to a reader. With a host it is Standby too.
	Feed
)

// Standing is what a peer says about its own copy of a space.
type Standing uint32

// The bits of a Standing.
const (
	// Ready means that the peer sends content to the receiver, and compares with it.
	Ready Standing = 1 << iota
	// Witness means that it is Intact, and as a host has proven since its start that it has forgotten no cut.
	Witness
	// NoRoom means that its disk or quota is full.
	NoRoom
	// Declined means that its operator does not host this space.
	Declined
	// Emptied means that it was removed and holds no content any more.
	Emptied
	// Removed means that it is no longer a member, and hears no news of the space.
	Removed
	// CatchingUp means that it has been away, and is still fetching what it missed.
	CatchingUp
	// Saving means that it is a host that takes writes, as it does without a lease too.
	Saving
	// Current means that it is a host in step with enough of the others to have what a majority has.
	Current
	// Lagging means that it would be Current, but that new items reach it or the receiver late.
	Lagging
	// Intact means that its records were not wiped or restored since it last caught up, for all that its disk shows.
	Intact
	// Narrow means that it is a host with a slow uplink, and should be a primary only for want of another.
	Narrow
	// Light means that it is a device that holds only some blobs, and asks for those that it wants.
	Light
	// Overloaded means that it is a host with more of the space's writes than it can pass on, so the receiver should hold its own.
	// From a device it means that versions which the receiver has named are long in coming.
	Overloaded
	// Roomy means that it is a device with room for gigabytes more than it knows of, so blobs that it has not asked for do it no harm.
	Roomy
	// RecordsLate means that most hosts may have had a record for a while that this peer has not sent the receiver.
	RecordsLate
	// Lapsed means that it has had a long lease, which by its own clock has run out.
	Lapsed
	// Choosing means that it is a host that has given its word in an election, and lacks the result.
	Choosing
	// Parting means that it is a host that is about to stop, and will be no witness until it has started again.
	Parting
	// Waiting means that it is a host that waits for one that has parted. Its records prove no host meanwhile.
	Waiting
	// Excusing means that it is Waiting, and has all that the other had.
	Excusing
	// Borrows means that it is a device that uses the channel only for the blobs of a backlog, and Lends that it would send some.
	Borrows
	Lends
	// OwnsAlone means that it is an owner's device, and that the other owner is a standby, which runs only during a takeover.
	OwnsAlone
	// Heir means that it is a host whose last process left it a proof, which does not count yet.
	Heir
	// Bequeathing means that it is a host that is about to stop, and has a last lease for the owners' devices.
	Bequeathing
	// Parked goes with Declined, and means that the space has started rules which its release does not know.
	Parked
	// DateAlleged means that it sends the receiver no content, since some member's clock is past the receiver's last day.
	DateAlleged
	// Spare means that it is a host that hears all the others in time and feeds no device, so hints to it may wait for a Progress.
	Spare
	// StandsBy means that it is a host that hints to some device, and so has a use for a Reached.
	StandsBy
)

// Summary is a digest of a space's heads and of every scope that two peers share.
type Summary [16]byte

// Hello is the first message of the side that dialled. It proves whose device this is.
type Hello struct {
	// Spare is skipped. Stored bundles have anything there.
	Spare uint16
	Chain []byte
}

// Beat shows that an otherwise silent connection is alive.
type Beat struct{}

// Ping asks for a Pong.
type Ping struct{}

// Pong answers a Ping.
type Pong struct{}

// Open starts a channel. The answer is Same or Heads.
type Open struct {
	Space    authority.SpaceID
	Mode     Mode
	Standing Standing
	// Summary is zero if the opener has nothing to compare.
	Summary Summary
}

// Same answers an Open whose summary matched: there is nothing to exchange.
type Same struct{ Standing Standing }

// Heads announces the sender's records. With no heads it is also the answer
// to a stranger, and the answer about an unknown space.
type Heads struct {
	Standing Standing
	// Ask requests the receiver's Heads in return.
	Ask   bool
	Heads []authority.RecordID
	// Landmarks are ever older records, which bound what the receiver must send
	// when it lacks some of the heads.
	Landmarks []authority.RecordID
	// BeforeGrants is set if the sender's records end in a long run of grants. These are its heads without that run.
	BeforeGrants []authority.RecordID
}

// Update reports a new Standing.
type Update struct{ Standing Standing }

// SetMode changes a channel's mode. Only its opener sends it.
type SetMode struct{ Mode Mode }

// Close ends a channel. Only its opener sends it.
type Close struct{}

// Records carries authority records, each after its past. It decodes as RawRecords.
type Records struct{ List []*authority.Record }

// RawRecords is a Records message as received: nothing in it is verified.
type RawRecords struct{ List [][]byte }

// ItemFlags say why an item was sent.
type ItemFlags uint8

// The bits of ItemFlags.
const (
	// Live marks a new write passing through, as opposed to stored content.
	Live ItemFlags = 1 << iota
	// Bulk marks what may wait behind live writes.
	Bulk
	// Repair marks what a comparison found missing, which others may well have.
	Repair
	// WantReceipt asks for a Receipt.
	WantReceipt
	// Copy marks a write that its author sends to every host, so that none need pass it to the others.
	Copy
	// Bare marks an item that comes without its blobs. The receiver asks for those with WantBlobs.
	Bare
	// Ahead marks an item of a [Preview], which comes before those that it needs and is not stored.
	Ahead
	// Recent marks stored content that came to its sender as a new write a moment ago.
	Recent
)

// Item carries an item and its blobs. As decoded, neither is verified.
type Item struct {
	Flags   ItemFlags
	Item    *item.Item
	Payload []byte
}

// Set names one reconciled set: a scope's envelopes, or all its other items.
type Set struct {
	Scope     authority.ScopeID
	Envelopes bool
}

// Compare is one step of package digest's exchange.
type Compare struct {
	Set Set
	// Instead is set on a first step if the sender has left the receiver's own first step unanswered.
	Instead bool
	Doubts  Doubts
	Data    []byte
}

// Doubts says how often each end of a channel had had cause to compare again when an exchange began. Every step repeats it,
// so that an exchange which ends late is not taken for a later one. A first step cannot know the receiver's count.
type Doubts struct{ Sender, Receiver uint32 }

// Reply returns the counts as the receiver sends them back.
func (d Doubts) Reply() Doubts { return Doubts{Sender: d.Receiver, Receiver: d.Sender} }

// Compared ends an exchange. It follows every item that the sender found missing.
type Compared struct {
	Set Set
	// Ask requests the receiver's items and its own Compared.
	Ask bool
	// Outdated is set if the sender may have kept items back since the exchange began, so that it proves nothing.
	Outdated bool
	Doubts   Doubts
}

// Hint names new items that the receiver should get from elsewhere. With no IDs
// it says only that there are some.
type Hint struct {
	Scope authority.ScopeID
	IDs   []item.ID
}

// Want asks for items that the receiver itself has named.
type Want struct {
	// MayBeBare is set if a busy host may send them without their blobs.
	MayBeBare bool
	IDs       []item.ID
}

// Confirm asks for a Receipt for items. The receiver wants those that it lacks.
type Confirm struct {
	Scope authority.ScopeID
	// Relay asks the receiver to find out who else has them.
	Relay bool
	// Unhurried means that nobody is waiting, so the receipt is worth no fsync or packet of its own.
	Unhurried bool
	IDs       []item.ID
}

// Copies says where else an item is durable.
type Copies uint8

// The bits of Copies.
const (
	// Twice means on a second live holder too, or that there is no second.
	Twice Copies = 1 << iota
	// OnHosts means on every host of the space.
	OnHosts
	// OnMost means on a majority of them.
	OnMost
	// Gone means that it, or what it needs, has been erased, and a peer that is handing it over need not keep it. That is no receipt.
	Gone
	// Short means that it may need erased blobs, and a peer that is handing it over should offer all of its document. Nor is that a receipt.
	Short
)

// Receipt says that items, and all that is needed to read them, are durable on the sender.
type Receipt struct {
	Copies Copies
	IDs    []item.ID
}

// WantKeys asks for envelopes of some epochs for one device.
type WantKeys struct {
	Scope  authority.ScopeID
	Device identity.DeviceID
	// Again means that an earlier question did not help. Useless means that the stored envelopes may not, or in a first question, those that are coming.
	Again, Useless bool
	Epochs         []item.ID
}

// Urgent reports whether a write is waiting for the key.
func (m *WantKeys) Urgent() bool { return m.Useless && !m.Again }

// Desperate reports whether the envelopes that exist have not helped.
func (m *WantKeys) Desperate() bool { return m.Useless && m.Again }

// Fetch asks for one blob. A zero Resource means any that the asker may hold.
type Fetch struct {
	Request  uint32
	Resource item.ResourceID
	Blob     item.BlobID
}

// Blob answers a Fetch with a blob, and the item that accounts for it.
type Blob struct {
	Request uint32
	Item    *item.Item
	Data    []byte
}

// Absent answers a Fetch or a ReadPublic for what is missing, orphaned or forbidden.
type Absent struct{ Request uint32 }
