// Package model is the checker's own reading of the rules. It was written from
// the text of the rules and imports nothing from the product.
//
// It is built differently from the product on purpose. Whether one cut kills
// one grant depends only on those two records and their pasts, so a Space
// works that out once for every record that any peer held. A peer's state is
// then just a View: the subset that it holds. A grant is live in a view if the
// view holds it and none of its killers. Nothing depends on arrival order, and
// hundreds of peers share the work on a large graph.
package model

import "time"

// ID is a record, scope, person or device.
type ID = [32]byte

// Level is an amount of access. Each level includes those below it.
type Level uint8

// The levels.
const (
	None Level = iota
	Hold
	Read
	Comment
	Write
	Admin
)

func (l Level) String() string {
	return [...]string{"none", "hold", "read", "comment", "write", "admin"}[l]
}

// Kind is the type of a record.
type Kind uint8

// The kinds of record. Revoke, Remove, Retire and Succession are the cuts.
const (
	Genesis Kind = iota + 1
	Device
	Group
	Grant
	Revoke
	Remove
	Retire
	Setting
	Horizon
	Succession
	Policy
	Roster
	Follow
)

// Record is what a record says. Signatures are the caller's business.
type Record struct {
	ID   ID
	Kind Kind
	// Past is every record that it names.
	Past []ID
	// Signer is the genesis or device record of the device that signed it.
	Signer ID
	// Key is the key that signed it, or zero for a device record or a relayed retire.
	Key ID
	// Owners is set on a genesis or a succession, with any Trustees and how many of them it takes.
	Owners, Trustees []ID
	Need             int
	// Term is the same for successions that differ only in their Approvers. A genesis has one too.
	Term               ID
	Follows, Approvers []ID
	// Promotes is set on a succession that names a rule set.
	Promotes bool
	// Person is whose device a genesis, device or retire record is about, the
	// audience of a grant to a person, or whom a remove cuts.
	Person ID
	// Chain lists device keys from the person down to the device that a
	// genesis, device or retire record is about.
	Chain []ID
	// Scope is a group's parent, or where a grant or a remove applies.
	Scope ID
	// ToScope is the audience of a grant to a scope.
	ToScope  ID
	Level    Level
	CanShare bool
	// Relay and Learner mark a hold grant that makes no host.
	Relay, Learner bool
	// Hosts are the devices that approve a grant or a revoke by the hosts.
	Hosts []ID
	// Listed are the hosts of a roster, and Electors the hosts that signed it. It is the roster Term, has a Number, and comes After another.
	Listed, Electors []ID
	Number           uint64
	After            ID
	// Replaceable are the grants that a policy lists. Its number of hosts is in Need.
	Replaceable []ID
	// Via is the signer's own grant, or zero.
	Via ID
	// Target is the grant that a revoke cuts or that a device record names.
	Target    ID
	Keep      []ID
	Overrides []ID
	// ListsGrants lets a grant have grants among its Overrides, and Successor makes a revoke a replacement.
	ListsGrants bool
	Successor   ID
	// OverridesPast exempts a grant from every remove in its past.
	OverridesPast bool
	// MemberList is the list that a follow record names, or that a suspension is from.
	MemberList ID
	// Suspension is the number of the one that a remove brings in, and Lifts that of the last which a grant is exempt from.
	Suspension, Lifts uint64
	// Team marks a grant.
	Team ID
	// Lease is the length that a setting gives the lease. None is over a century.
	Lease time.Duration
}

// IsCut reports whether the record takes access away.
func (r *Record) IsCut() bool { return r.Kind >= Revoke && r.Kind <= Retire || r.Kind == Succession }
